package latchkey.model.commands;

import com.google.re2j.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import latchkey.model.commands.Re2Program.Kind;
import latchkey.model.commands.Re2Program.Step;
import org.jspecify.annotations.Nullable;

/**
 * One of Latchkey's own patterns, which costs one look-up for each letter and allocates nothing
 * once it is warm. Safe to share between threads.
 *
 * <p>The syntax is RE2's, without anchors. All letters outside ASCII are alike, so a text and its
 * UTF-8 bytes match the same patterns, unless a pattern counts such letters.
 *
 * <p>The pattern is compiled when it is first used, and each state is made when a text first needs
 * it, so a server's start pays for neither. States are never dropped, so users' patterns, which can
 * have any number of them, need a {@link PatternSet}.
 */
public final class FixedPattern {
  private static final int NOT_ASCII = 128;
  private static final int ROW = NOT_ASCII + 1;

  // A state is the place of its row in the table, and then two flags.
  private static final int FLAG_BITS = 2;
  private static final int MATCHES = 1;
  private static final int DEAD = 2;
  private static final int UNKNOWN = 0;
  private static final int START_AT = 0;

  private final String pattern;
  private final @Nullable FixedPattern exception;
  private volatile @Nullable Re2Program program;

  /**
   * The first state, and then for each state a row of those that follow it. It is read without the
   * lock, since every copy that a thread may see has only right entries and unknown ones.
   */
  private int[] table = {UNKNOWN};

  // This object's lock guards these.
  private final Map<BitSet, Integer> states = new HashMap<>();
  private final List<BitSet> stepsByRow = new ArrayList<>();

  private FixedPattern(String pattern, @Nullable FixedPattern exception) {
    this.pattern = pattern;
    this.exception = exception;
  }

  public static FixedPattern of(String pattern) {
    return new FixedPattern(pattern, null);
  }

  /** Matches any text that ends in the pattern, so {@link #startsAt} finds it anywhere. */
  public static FixedPattern anywhere(String pattern) {
    return of("(?s:.*)(?:" + pattern + ")");
  }

  /** The same, but for the texts that this other pattern {@link #matches}. */
  public FixedPattern except(String other) {
    return new FixedPattern(pattern, of(other));
  }

  public String pattern() {
    return pattern;
  }

  public boolean matches(String text) {
    return matches(text, 0, text.length());
  }

  public boolean matches(String text, int from, int to) {
    int state = start();
    for (int at = from; at < to && (state & DEAD) == 0; at++) {
      state = after(state, text.charAt(at));
    }
    return isAMatch(state) && (exception == null || !exception.matches(text, from, to));
  }

  public boolean matches(byte[] utf8, int from, int to) {
    return isAMatch(walk(utf8, from, to, DEAD));
  }

  public boolean starts(byte[] utf8, int from, int to) {
    return isAMatch(walk(utf8, from, to, DEAD | MATCHES));
  }

  /** The state at the text's end, or the first that has one of these flags. */
  private int walk(byte[] utf8, int from, int to, int stopFlags) {
    assert exception == null;
    int state = start();
    for (int at = from; at < to && (state & stopFlags) == 0; at++) {
      state = after(state, utf8[at] & 0xff);
    }
    return state;
  }

  public boolean starts(String text) {
    return startsAt(text, 0, text.length()) >= 0;
  }

  /** The end of the shortest match that starts at {@code from}, or -1. */
  public int startsAt(String text, int from, int to) {
    assert exception == null;
    int state = start();
    int at = from;
    while (at < to && (state & (DEAD | MATCHES)) == 0) {
      state = after(state, text.charAt(at++));
    }
    return isAMatch(state) ? at : -1;
  }

  /** The state before any letter. A state is a number that only its own pattern can read. */
  public int start() {
    int known = table[START_AT];
    return known != UNKNOWN ? known : link(START_AT, firstSteps());
  }

  /** The letter is a {@code char}, or a byte without its sign. */
  public int after(int state, int letter) {
    int at = (state >>> FLAG_BITS) + Math.min(letter, NOT_ASCII);
    int[] known = table;
    int next = at < known.length ? known[at] : UNKNOWN;
    return next != UNKNOWN ? next : link(at, stepsAfter(state, Math.min(letter, NOT_ASCII)));
  }

  /** Whether the pattern matches a text that ends in this state. */
  public static boolean isAMatch(int state) {
    return (state & MATCHES) != 0;
  }

  /** Threads may each compile one, and all are alike. */
  private Re2Program program() {
    Re2Program known = program;
    if (known == null) {
      program = known = Re2Program.of(Pattern.compile(pattern));
    }
    return known;
  }

  private BitSet firstSteps() {
    var reached = new BitSet();
    reach(program().steps(), program().start(), new BitSet(), reached);
    return reached;
  }

  private BitSet stepsAfter(int state, int letter) {
    List<Step> steps = program().steps();
    BitSet from = stepsOf(state);
    var seen = new BitSet();
    var reached = new BitSet();
    for (int at = from.nextSetBit(0); at >= 0; at = from.nextSetBit(at + 1)) {
      Step step = steps.get(at);
      if (step.kind() == Kind.LETTER && step.takes(letter)) {
        reach(steps, step.next(), seen, reached);
      }
    }
    return reached;
  }

  private synchronized BitSet stepsOf(int state) {
    return stepsByRow.get((state >>> FLAG_BITS) / ROW);
  }

  /** Puts the state of these steps at this place of the table, and gives it. */
  private synchronized int link(int at, BitSet steps) {
    int state = states.computeIfAbsent(steps, this::newState);
    table[at] = state;
    return state;
  }

  private int newState(BitSet steps) {
    int rowAt = START_AT + 1 + stepsByRow.size() * ROW;
    stepsByRow.add(steps);
    if (table.length < rowAt + ROW) {
      table = Arrays.copyOf(table, rowAt + rowAt / 2 + ROW);
    }
    List<Step> all = program().steps();
    boolean matches = steps.stream().anyMatch(it -> all.get(it).kind() == Kind.MATCH);
    return rowAt << FLAG_BITS | (matches ? MATCHES : 0) | (steps.isEmpty() ? DEAD : 0);
  }

  /** Adds the steps that read a letter or end a match, and follow this one with no letter. */
  private static void reach(List<Step> steps, int first, BitSet seen, BitSet reached) {
    for (int at = first; !seen.get(at); at = steps.get(at).next()) {
      seen.set(at);
      switch (steps.get(at).kind()) {
        case FORK -> reach(steps, steps.get(at).argument(), seen, reached);
        case SKIP -> {}
        case CONDITION -> throw new IllegalArgumentException("A pattern has an anchor");
        case FAIL -> {
          return;
        }
        case LETTER, MATCH -> {
          reached.set(at);
          return;
        }
      }
    }
  }
}
