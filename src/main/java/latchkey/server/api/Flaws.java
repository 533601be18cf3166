package latchkey.server.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import latchkey.api.Problem.Flaw;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.server.api.http.Rejection;
import org.jspecify.annotations.Nullable;

/** Gathers what is wrong with the records of a request, so that one reply can name them all. */
final class Flaws {
  private static final int MOST_LISTED = 100;

  private final List<Flaw> listed = new ArrayList<>();
  private int count;

  /** Gives each record, with its pointer, to a step that may throw {@link Refused}. */
  <T> void each(String list, @Nullable List<T> records, BiConsumer<T, String> step) {
    for (int i = 0; records != null && i < records.size(); i++) {
      String pointer = list + "/" + i;
      try {
        step.accept(Specs.required(records.get(i), "the record"), pointer);
      } catch (Refused flaw) {
        if (count++ < MOST_LISTED) {
          listed.add(new Flaw(pointer, flaw.getMessage()));
        }
      }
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
