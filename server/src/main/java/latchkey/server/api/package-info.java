/** The HTTPS API: turns requests into calls on the broker, and its answers into replies. */
@NullMarked
package latchkey.server.api;

import org.jspecify.annotations.NullMarked;
