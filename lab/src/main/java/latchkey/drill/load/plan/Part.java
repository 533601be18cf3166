package latchkey.drill.load.plan;

/** One of several load processes, numbered from 1. */
public record Part(int number, int count) {
  public Part {
    if (number < 1 || number > count) {
      throw new IllegalArgumentException("a part is numbered from 1 to the number of parts");
    }
  }

  /** Reads {@code I/N}. */
  public static Part parse(String text) {
    if (!text.matches("[0-9]{1,4}/[0-9]{1,4}")) {
      throw new IllegalArgumentException("a part is written like 2/5, not '" + text + "'");
    }
    int slash = text.indexOf('/');
    return new Part(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  /** Whether the item at this position falls to this part. Each falls to exactly one. */
  public boolean owns(int position) {
    return position % count == number - 1;
  }

  /** How many of these items fall to this part. */
  public int shareOf(int items) {
    return (items + count - number) / count;
  }

  /** One of the parts, numbered from 0, into which this one divides. */
  public Part slice(int slice, int slices) {
    return new Part(number + slice * count, count * slices);
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }
}
