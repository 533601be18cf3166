/** Signed checkpoints of each writer's records, and the check of audit files against them. */
@NullMarked
package latchkey.audit.proof;

import org.jspecify.annotations.NullMarked;
