/** The directory's state as others see it, and how it travels: directory, witness, servers. */
@NullMarked
package latchkey.feed;

import org.jspecify.annotations.NullMarked;
