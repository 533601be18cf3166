/** Judges every answer in a drill's history, sharing no decision with the broker. */
@NullMarked
package latchkey.drill.check;

import org.jspecify.annotations.NullMarked;
