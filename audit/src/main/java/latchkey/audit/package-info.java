/** The audit log across machines: numbered records, two copies of each, repair and search. */
@NullMarked
package latchkey.audit;

import org.jspecify.annotations.NullMarked;
