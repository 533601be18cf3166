/** The Java client of the HTTPS API. */
@NullMarked
package latchkey.client;

import org.jspecify.annotations.NullMarked;
