/** Runs a workload and its faults against a cluster, and has the history checked. */
@NullMarked
package latchkey.drill;

import org.jspecify.annotations.NullMarked;
