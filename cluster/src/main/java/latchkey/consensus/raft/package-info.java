/** The replicated log on SOFAJRaft, with our own link, files and timers plugged in. */
@NullMarked
package latchkey.consensus.raft;

import org.jspecify.annotations.NullMarked;
