package latchkey.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A record that has taken the place of an enum. Its constants are written as the enum's were. Any
 * other value is the next number and then its components, and cannot be written below its level.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Enumerated {
  /** The names of its public constants, in the enum's order. */
  String[] constants();

  /** The {@link Level} that brought other values. */
  int othersSince();
}
