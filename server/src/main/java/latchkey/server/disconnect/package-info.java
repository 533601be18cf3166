/** Asks devices to end the shells of revoked RADIUS logins (RFC 5176). */
@NullMarked
package latchkey.server.disconnect;

import org.jspecify.annotations.NullMarked;
