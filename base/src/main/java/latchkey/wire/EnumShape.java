package latchkey.wire;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;

/** An enum's constant is its place in the source. */
@SuppressWarnings("EnumOrdinal") // The tests of formats pin the order.
final class EnumShape implements Shape {
  private static final int NONE = -1;

  private final Object[] constants;
  private final int[] levels;
  private final int[] standIns;

  EnumShape(Class<?> type) {
    constants = type.getEnumConstants();
    List<String> names = Arrays.stream(constants).map(each -> ((Enum<?>) each).name()).toList();
    levels = new int[constants.length];
    standIns = new int[constants.length];
    for (Field field : type.getDeclaredFields()) {
      if (field.isEnumConstant()) {
        int tag = names.indexOf(field.getName());
        Since since = field.getAnnotation(Since.class);
        levels[tag] = Level.of(field);
        standIns[tag] = since == null ? NONE : names.subList(0, tag).indexOf(since.standIn());
      }
    }
  }

  @Override
  public void write(Sink sink, Object value) {
    var constant = (Enum<?>) value;
    int tag = constant.ordinal();
    while (levels[tag] > sink.level) {
      if (standIns[tag] == NONE) {
        throw new AboveLevelException(constant.name(), levels[tag], sink.level);
      }
      tag = standIns[tag];
    }
    sink.number(tag);
  }

  @Override
  public Object read(Source source) {
    return constants[source.tag(levels)];
  }

  @Override
  public Object zero() {
    return constants[0];
  }
}
