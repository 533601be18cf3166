/** One machine's audit records on its disk: the live file, compressed ones, and their indexes. */
@NullMarked
package latchkey.audit.disk;

import org.jspecify.annotations.NullMarked;
