/** A region's shards: tokens, receipts and logins, and the witness that follows the directory. */
@NullMarked
package latchkey.store;

import org.jspecify.annotations.NullMarked;
