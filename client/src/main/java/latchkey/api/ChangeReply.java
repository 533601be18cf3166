package latchkey.api;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to marks, or to changes of the estate.
 *
 * @param index where in the directory it took effect, if saved
 * @param diff for changes of the estate, what differs
 * @param detail why it was refused, or is unknown
 * @param region the one that enforces a local lock
 * @param members the ids of the subjects in the groups that were named
 * @param replay for a dry run that asked for one
 */
public record ChangeReply(
    Outcome outcome,
    @Nullable Long index,
    @Nullable Diff diff,
    @Nullable String detail,
    @Nullable String region,
    @Nullable List<String> members,
    @Nullable Replay replay) {
  public ChangeReply {
    requireNonNull(outcome);
  }

  public ChangeReply(
      Outcome outcome,
      @Nullable Long index,
      @Nullable Diff diff,
      @Nullable String detail,
      @Nullable String region,
      @Nullable List<String> members) {
    this(outcome, index, diff, detail, region, members, null);
  }

  public ChangeReply with(Replay found) {
    return new ChangeReply(outcome, index, diff, detail, region, members, found);
  }

  public ChangeReply(
      Outcome outcome, @Nullable Long index, @Nullable Diff diff, @Nullable String detail) {
    this(outcome, index, diff, detail, null, null);
  }
}
