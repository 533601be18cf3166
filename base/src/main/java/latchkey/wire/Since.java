package latchkey.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The {@link Level} that brought a record's component, a sealed type's case or an enum's constant.
 * Each goes after all those of lower levels.
 *
 * <p>Below that level a component is left out, and reads as its zero: 0, false, an empty text,
 * list, array or optional, an enum's first constant, or a record of zeros. A case or a constant
 * cannot be written there at all, unless it is a constant with a stand-in.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();

  /** The name of an older constant of the same enum, which lower levels get in this one's place. */
  String standIn() default "";
}
