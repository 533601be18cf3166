/** A member's files: its log, snapshot, term and vote, and its promise record in memory. */
@NullMarked
package latchkey.consensus.disk;

import org.jspecify.annotations.NullMarked;
