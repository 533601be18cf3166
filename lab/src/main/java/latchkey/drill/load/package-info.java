/** One load process: its share of the devices and clients, from preparation to wind-down. */
@NullMarked
package latchkey.drill.load;

import org.jspecify.annotations.NullMarked;
