/** Three regions as separate processes on one machine, and the faults that can be done to them. */
@NullMarked
package latchkey.lab;

import org.jspecify.annotations.NullMarked;
