/** What a drill's clients and devices sent and got, and the files that hold it. */
@NullMarked
package latchkey.drill.history;

import org.jspecify.annotations.NullMarked;
