/** The topology file, and the keys and configuration that are made from it for each process. */
@NullMarked
package latchkey.config;

import org.jspecify.annotations.NullMarked;
