package latchkey.wire;

import java.util.Arrays;

/** A sealed type is the number of its case, and then that case. */
final class ChoiceShape implements Shape {
  private final Class<?> type;
  private final Class<?>[] cases;
  private final Shape[] shapes;
  private final int[] levels;

  ChoiceShape(Class<?> type) {
    this.type = type;
    cases = type.getPermittedSubclasses();
    shapes = Arrays.stream(cases).map(Shape::of).toArray(Shape[]::new);
    levels = Arrays.stream(cases).mapToInt(Level::of).toArray();
  }

  @Override
  public void write(Sink sink, Object value) {
    int tag = 0;
    while (!cases[tag].isInstance(value)) {
      tag++;
    }
    if (levels[tag] > sink.level) {
      throw new AboveLevelException(cases[tag].getSimpleName(), levels[tag], sink.level);
    }
    sink.number(tag);
    shapes[tag].write(sink, value);
  }

  @Override
  public Object read(Source source) {
    return shapes[source.tag(levels)].read(source);
  }

  @Override
  public Object zero() {
    throw new IllegalStateException(type + " has no zero; a new component must be an Optional");
  }
}
