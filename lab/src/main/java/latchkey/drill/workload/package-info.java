/** The load and faults that a workload file asks for. */
@NullMarked
package latchkey.drill.workload;

import org.jspecify.annotations.NullMarked;
