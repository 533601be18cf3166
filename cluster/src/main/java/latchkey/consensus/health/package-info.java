/** Whether a member is fit to lead, and to whom a leader that is not hands over (P12). */
@NullMarked
package latchkey.consensus.health;

import org.jspecify.annotations.NullMarked;
