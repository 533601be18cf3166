/** Simulated devices: sessions that speak TACACS+ and RADIUS as each platform does. */
@NullMarked
package latchkey.drill.load.device;

import org.jspecify.annotations.NullMarked;
