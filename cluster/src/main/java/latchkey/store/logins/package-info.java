/**
 * A shard's logins, by the line that commands will name. A command passes only if its line has a
 * live login, so whatever is forgotten here is denied. See docs/internals/shells.md.
 */
@NullMarked
package latchkey.store.logins;

import org.jspecify.annotations.NullMarked;
