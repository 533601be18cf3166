/** Rebuilds a lost directory from a backup, and from whatever else knows of later changes. */
@NullMarked
package latchkey.restore;

import org.jspecify.annotations.NullMarked;
