package latchkey.store.witness;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import latchkey.directory.Applied;

/** The directory members' answers to one round, however they came, and what they prove. */
final class RoundAnswers {
  private final Divergence divergence;
  private final long indexWhenAsked;
  private final Map<String, Applied> answered = new LinkedHashMap<>();

  /** Those among them that would have shown a divergence. */
  private final Set<String> checked = new HashSet<>();

  private long highest;
  private boolean contradicted;

  RoundAnswers(Divergence divergence, long indexWhenAsked) {
    this.divergence = divergence;
    this.indexWhenAsked = indexWhenAsked;
  }

  /** Gives whether it counts. One from another history does not. */
  boolean add(String member, Applied applied) {
    if (divergence.isShownBy(applied)) {
      contradicted = true;
      return false;
    }
    highest = Math.max(highest, applied.index());
    answered.put(member, applied);
    if (divergence.isRuledOutBy(applied, indexWhenAsked)) {
      checked.add(member);
    }
    return true;
  }

  boolean hasMajority() {
    return answered.size() >= 2;
  }

  /** Whether a mirror that reaches {@link #highestIndex} has every mark from before the round. */
  boolean areEnough() {
    return isCheckedByAMajority() || (hasMajority() && !castDoubt() && !divergence.isSuspected());
  }

  /** On the mirror's history. One member may merely lag, so it takes two against a third. */
  boolean castDoubt() {
    return !isCheckedByAMajority()
        && (contradicted
            || answered.size() - checked.size() >= 2
            || Divergence.isAmong(answered.values()));
  }

  boolean anyContradicts() {
    return contradicted;
  }

  long highestIndex() {
    return highest;
  }

  /** The highest index that two of them have reached. */
  long indexOfTwo() {
    assert hasMajority();
    return answered.values().stream()
        .map(Applied::index)
        .sorted()
        .skip(answered.size() - 2L)
        .findFirst()
        .orElseThrow();
  }

  /** The first to have answered with this index or more, other than the given member. */
  Optional<String> firstAt(long index, String except) {
    return answered.entrySet().stream()
        .filter(it -> it.getValue().index() >= index && !it.getKey().equals(except))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private boolean isCheckedByAMajority() {
    return checked.size() >= 2;
  }
}
