/** Turns a drill's history and the checker's findings into JSON, a page and a summary. */
@NullMarked
package latchkey.drill.report;

import org.jspecify.annotations.NullMarked;
