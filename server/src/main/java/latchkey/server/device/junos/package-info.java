/** Turns a role's ordered rules into the unordered patterns that Junos applies by itself. */
@NullMarked
package latchkey.server.device.junos;

import org.jspecify.annotations.NullMarked;
