/** The one Raft group that orders every change: its state machine, its member and its client. */
@NullMarked
package latchkey.directory;

import org.jspecify.annotations.NullMarked;
