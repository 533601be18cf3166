/** RADIUS (RFC 2865, 2866, 3579, 5080, 5176 and 5997): packets, and the server's side of them. */
@NullMarked
package latchkey.radius;

import org.jspecify.annotations.NullMarked;
