/**
 * Sockets and epoll straight on Linux's system calls, cheap enough for a connection per request.
 */
@NullMarked
package latchkey.linux;

import org.jspecify.annotations.NullMarked;
