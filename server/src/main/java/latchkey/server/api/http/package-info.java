/** A small HTTPS server that bounds what any client can cost it, and knows nothing of tokens. */
@NullMarked
package latchkey.server.api.http;

import org.jspecify.annotations.NullMarked;
