/** A replicated log for a group of three, with the group's time and each member's floor. */
@NullMarked
package latchkey.consensus;

import org.jspecify.annotations.NullMarked;
