/** How a server's events become audit records: masked, numbered, and handed over in batches. */
@NullMarked
package latchkey.server.audit;

import org.jspecify.annotations.NullMarked;
