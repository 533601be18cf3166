/** Collections for a shard's millions of small values. */
@NullMarked
package latchkey.store.tables;

import org.jspecify.annotations.NullMarked;
