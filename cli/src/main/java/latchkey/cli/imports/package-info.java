/**
 * Translates the configurations of tac_plus and Cisco ISE. What cannot be translated exactly is
 * listed, and is written so that it permits less.
 */
@NullMarked
package latchkey.cli.imports;

import org.jspecify.annotations.NullMarked;
