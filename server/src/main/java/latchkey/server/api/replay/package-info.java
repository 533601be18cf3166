/** Judges recorded commands under the policies before and after a change. */
@NullMarked
package latchkey.server.api.replay;

import org.jspecify.annotations.NullMarked;
