/** The demo: one story, told on a lab, with every answer checked. */
@NullMarked
package latchkey.lab.demo;

import org.jspecify.annotations.NullMarked;
