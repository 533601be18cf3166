/** Requests and replies between processes, over mutual TLS. */
@NullMarked
package latchkey.link;

import org.jspecify.annotations.NullMarked;
