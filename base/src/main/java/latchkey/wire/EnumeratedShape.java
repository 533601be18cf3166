package latchkey.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** See {@link Enumerated}. */
final class EnumeratedShape implements Shape {
  private final Class<?> type;
  private final List<Object> constants = new ArrayList<>();
  private final Shape others;
  private final int[] levels;

  EnumeratedShape(Class<?> type) {
    this.type = type;
    Enumerated enumerated = type.getAnnotation(Enumerated.class);
    for (String name : enumerated.constants()) {
      try {
        constants.add(type.getField(name).get(null));
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(type + " has no constant " + name, e);
      }
    }
    others = RecordShape.of(type);
    levels = new int[constants.size() + 1];
    Arrays.fill(levels, Level.FIRST);
    levels[constants.size()] = enumerated.othersSince();
  }

  @Override
  public void write(Sink sink, Object value) {
    int tag = constants.indexOf(value);
    if (tag >= 0) {
      sink.number(tag);
    } else if (levels[constants.size()] > sink.level) {
      throw new AboveLevelException(type.getSimpleName(), levels[constants.size()], sink.level);
    } else {
      sink.number(constants.size());
      others.write(sink, value);
    }
  }

  @Override
  public Object read(Source source) {
    int tag = source.tag(levels);
    if (tag < constants.size()) {
      return constants.get(tag);
    }
    Object value = others.read(source);
    if (constants.contains(value)) {
      throw new MalformedException("a constant of " + type.getSimpleName() + " is written out");
    }
    return value;
  }

  @Override
  public Object zero() {
    return constants.getFirst();
  }
}
