/** Turns devices' requests into broker calls, and the answers into what each platform expects. */
@NullMarked
package latchkey.server.device;

import org.jspecify.annotations.NullMarked;
