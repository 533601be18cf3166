/** TACACS+ (RFC 8907): packets in both directions, and the server's side of an exchange. */
@NullMarked
package latchkey.tacacs;

import org.jspecify.annotations.NullMarked;
