/** Simulated engineers, jobs and operators, who use the HTTPS API. */
@NullMarked
package latchkey.drill.load.client;

import org.jspecify.annotations.NullMarked;
