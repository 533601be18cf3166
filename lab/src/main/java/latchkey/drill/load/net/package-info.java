/** The event loops and outgoing sockets of simulated devices. */
@NullMarked
package latchkey.drill.load.net;

import org.jspecify.annotations.NullMarked;
