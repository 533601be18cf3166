/** A page of records by column: a third of the size of its lines, and searched without them. */
@NullMarked
package latchkey.audit.columns;

import org.jspecify.annotations.NullMarked;
