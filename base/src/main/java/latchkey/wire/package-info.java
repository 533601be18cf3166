/** The binary form of records, for links, logs and snapshots. */
@NullMarked
package latchkey.wire;

import org.jspecify.annotations.NullMarked;
