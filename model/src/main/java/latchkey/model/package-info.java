/** Principals, devices, policy, tokens and marks: values and their rules. */
@NullMarked
package latchkey.model;

import org.jspecify.annotations.NullMarked;
