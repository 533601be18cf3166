/** What one load process is to do, and where it puts what it saw. */
@NullMarked
package latchkey.drill.load.plan;

import org.jspecify.annotations.NullMarked;
