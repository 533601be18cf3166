package latchkey.server.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import latchkey.api.Problem.Flaw;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.server.api.http.Rejection;
import org.jspecify.annotations.Nullable;

/** Gathers what is wrong with the records of a request, so that one reply can name them all. */
final class Flaws {
  private static final int MOST_LISTED = 100;

  /** A flaw in a part of a record. */
  static final class Inside extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String path;
    private final Refused flaw;

    private Inside(String path, Refused flaw) {
      super(flaw.getMessage(), null, false, false);
      this.path = path;
      this.flaw = flaw;
    }
  }

  private final List<Flaw> listed = new ArrayList<>();
  private int count;

  /** Gives each record, with its pointer, to a step that may throw {@link Refused}. */
  <T> void each(String list, @Nullable List<T> records, BiConsumer<T, String> step) {
    for (int i = 0; records != null && i < records.size(); i++) {
      String pointer = list + "/" + i;
      try {
        step.accept(Specs.required(records.get(i), "the record"), pointer);
      } catch (Refused flaw) {
        add(pointer, flaw);
      } catch (Inside inside) {
        add(pointer + inside.path, inside.flaw);
      }
    }
  }

  /** Reads a part of a record, so that a flaw in it gets a pointer of its own. */
  static <T> T at(String step, Supplier<T> read) {
    try {
      return read.get();
    } catch (Refused flaw) {
      throw new Inside("/" + step, flaw);
    } catch (Inside inside) {
      throw new Inside("/" + step + inside.path, inside.flaw);
    }
  }

  /** The same for each item of a list, which may be left out. */
  static <S, T> List<T> items(String field, @Nullable List<S> given, Function<S, T> read) {
    List<S> items = at(field, () -> Specs.listed(given, field));
    return IntStream.range(0, items.size())
        .mapToObj(i -> at(field + "/" + i, () -> read.apply(items.get(i))))
        .toList();
  }

  private void add(String pointer, Refused flaw) {
    if (count++ < MOST_LISTED) {
      listed.add(new Flaw(pointer, flaw.getMessage()));
    }
  }

  void rejectIfAny() {
    if (count > 0) {
      String detail = count == 1 ? listed.getFirst().detail() : count + " records are not valid.";
      throw new Rejection(
          400, Refusal.INVALID.code(), detail + " Nothing was changed.", null, listed);
    }
  }
}
