/**
 * Event loops and sockets straight on Linux's system calls, cheap enough for a connection per
 * request.
 */
@NullMarked
package latchkey.drill.load.net;

import org.jspecify.annotations.NullMarked;
