/** A server's sealed copies of its view, which spare the witness the bulk of a restart. */
@NullMarked
package latchkey.server.snapshot;

import org.jspecify.annotations.NullMarked;
