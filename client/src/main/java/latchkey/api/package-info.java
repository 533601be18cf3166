/** The JSON shapes of the HTTPS API, shared by the server and its clients. */
@NullMarked
package latchkey.api;

import org.jspecify.annotations.NullMarked;
