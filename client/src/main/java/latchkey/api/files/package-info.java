/** Reads the YAML and CSV files that describe principals, inventory and policy. */
@NullMarked
package latchkey.api.files;

import org.jspecify.annotations.NullMarked;
