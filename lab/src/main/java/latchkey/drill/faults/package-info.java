/** Causes a workload's faults in a lab, or reads when others caused them. */
@NullMarked
package latchkey.drill.faults;

import org.jspecify.annotations.NullMarked;
