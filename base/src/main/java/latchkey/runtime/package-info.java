/** What logic is given in place of threads and clocks, so that a simulation can stand in. */
@NullMarked
package latchkey.runtime;

import org.jspecify.annotations.NullMarked;
