/** What a member must have before it votes or answers again, free of sockets, files and Raft. */
@NullMarked
package latchkey.consensus.floor;

import org.jspecify.annotations.NullMarked;
