/** The three real processes: their logic, wired to sockets, disks and clocks. */
@NullMarked
package latchkey.node;

import org.jspecify.annotations.NullMarked;
