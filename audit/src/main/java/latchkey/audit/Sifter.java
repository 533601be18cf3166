package latchkey.audit;

import java.util.List;
import latchkey.model.commands.SearchPattern;
import latchkey.model.commands.SearchSieve;
import org.jspecify.annotations.Nullable;

/**
 * Spares a search the stored lines that cannot have its command or its outcome. It lets some others
 * through, so whoever shows the records still has to filter them. For one thread.
 */
public final class Sifter {
  /** Stands for every outcome that is a failure. */
  public static final String NOT_OK = "not_ok";

  /** Says whether a reader may be shown less of a stored command than is stored. */
  public interface Masking {
    /** Never wrong, but then no search is spared any command. */
    Masking UNKNOWN = (_, _, _) -> true;

    boolean mayChange(byte[] command, int from, int to);

    /** Answers that were stored under the same edition still hold. None do under 0. */
    default int edition() {
      return 0;
    }
  }

  private static final List<String> NO_FAILURES = List.of("", "ok", "asked");
  private static final String COMMAND = ",\"command\":\"";
  private static final String OUTCOME = ",\"outcome\":\"";

  private final @Nullable SearchSieve sieve;
  private final String outcome;
  private final Masking masking;

  public Sifter(Search search, Masking masking) {
    sieve = search.command().isEmpty() ? null : new SearchPattern(search.command()).sieve();
    outcome = search.outcome();
    this.masking = masking;
  }

  /** Whether a record with this outcome, which is empty if it has none, has the wanted one. */
  public static boolean isOutcome(String found, String wanted) {
    return wanted.equals(NOT_OK) ? !NO_FAILURES.contains(found) : wanted.equals(found);
  }

  public Masking masking() {
    return masking;
  }

  public boolean hasOutcome() {
    return !outcome.isEmpty();
  }

  public boolean passesOutcome(String found) {
    return outcome.isEmpty() || isOutcome(found, outcome);
  }

  public boolean hasPattern() {
    return sieve != null;
  }

  /** Whether the pattern may be in this command as it is stored. */
  public boolean mayMatch(byte[] command, int from, int to) {
    return sieve == null || sieve.mayBeIn(command, from, to);
  }

  /** Text that every line has which can pass. */
  public String clue() {
    return !outcome.isEmpty() ? OUTCOME : sieve != null ? COMMAND : "{";
  }

  /** Judges one line of some stored ones, which are given both as bytes and as text. */
  public boolean passes(byte[] lines, String text, int start, int end) {
    return (outcome.isEmpty() || hasOutcome(text, start, end))
        && (sieve == null || hasCommand(sieve, lines, text, start, end));
  }

  private boolean hasOutcome(String text, int start, int end) {
    int at = text.indexOf(OUTCOME, start, end);
    int from = at + OUTCOME.length();
    return at >= 0 && isOutcome(text.substring(from, Stored.endOfValue(text, from, end)), outcome);
  }

  /**
   * A command with a secret that is masked only on its way out passes whatever the pattern is.
   * Otherwise the place at which a page ends could show whether a guess at that secret was right.
   */
  private boolean hasCommand(SearchSieve sieve, byte[] lines, String text, int start, int end) {
    int at = text.indexOf(COMMAND, start, end);
    if (at < 0) {
      return false;
    }
    int from = at + COMMAND.length();
    int to = Stored.endOfValue(text, from, end);
    return sieve.mayBeIn(lines, from, to) || masking.mayChange(lines, from, to);
  }
}
