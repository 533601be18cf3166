/** The network between a lab's regions: a relay that delays traffic, or drops it silently. */
@NullMarked
package latchkey.lab.wan;

import org.jspecify.annotations.NullMarked;
