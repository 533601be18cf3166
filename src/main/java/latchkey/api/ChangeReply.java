package latchkey.api;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * The answer to marks, or to changes of the estate.
 *
 * @param index where in the directory it took effect, if saved
 * @param diff for changes of the estate, what differs
 * @param detail why it was refused, or is unknown
 */
public record ChangeReply(
    Outcome outcome, @Nullable Long index, @Nullable Diff diff, @Nullable String detail) {
  public ChangeReply {
    requireNonNull(outcome);
  }
}
