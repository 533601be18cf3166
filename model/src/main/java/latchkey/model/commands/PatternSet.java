package latchkey.model.commands;

import static latchkey.model.commands.Re2Program.NO_LETTER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import latchkey.model.commands.Automaton.Position;
import latchkey.model.commands.Automaton.State;
import latchkey.model.commands.Automaton.Tables;
import latchkey.model.commands.Re2Program.Kind;
import latchkey.model.commands.Re2Program.Step;
import latchkey.runtime.Cache;
import org.jspecify.annotations.Nullable;

/**
 * Numbered patterns that are all matched in one pass over a text. Safe to share between threads.
 *
 * <p>A state is the set of steps that the text so far leads to. States are made as texts need them,
 * and kept, so that a letter usually costs one look-up however many patterns there are. A text is
 * charged the work of making its states whether they were kept or not, so every server gives the
 * same answer.
 */
public final class PatternSet {
  public static final int NONE = Integer.MAX_VALUE;
  public static final int TOO_COSTLY = -1;

  /** The work that is left, in steps. */
  public static final class Budget {
    private long left;

    public Budget(long work) {
      left = work;
    }

    public void setTo(long work) {
      left = work;
    }

    public void raiseTo(long work) {
      left = Math.max(left, work);
    }
  }

  private static final int ASCII = 128;

  /** One set may keep so much, so that a costly one leaves the process's budget to the others. */
  private static final long KEPT_BYTES = 1 << 20;

  private static final long KEPT_BYTES_PER_STEP = 64;

  private final Step[] steps;

  /** The number of the pattern that each step belongs to, by the index of its first step. */
  private final NavigableMap<Integer, Integer> numbers = new TreeMap<>();

  /** Without any, the letter before a state makes no difference to it. */
  private final boolean hasConditions;

  private final Position start;
  private final Cache<Automaton> kept = new Cache<>(this::newAutomaton);

  public PatternSet(SortedMap<Integer, CommandPattern> patterns) {
    var all = new ArrayList<Step>();
    var starts = new BitSet();
    patterns.forEach(
        (number, pattern) -> {
          int base = all.size();
          numbers.put(base, number);
          starts.set(base + pattern.program().start());
          for (Step step : pattern.program().steps()) {
            int argument =
                switch (step.kind()) {
                  case FORK -> base + step.argument();
                  case MATCH -> number;
                  default -> step.argument();
                };
            all.add(new Step(step.kind(), base + step.next(), argument, step.instruction()));
          }
        });
    steps = all.toArray(Step[]::new);
    hasConditions = all.stream().anyMatch(step -> step.kind() == Kind.CONDITION);
    start = new Position(starts.stream().toArray(), NO_LETTER);
  }

  /** The lowest number of a pattern that matches the whole text, or one of the two constants. */
  public int firstMatch(CharSequence text, Budget budget) {
    return run(text, budget, null);
  }

  /** The same for the patterns among these. */
  public int firstMatch(CharSequence text, IntPredicate among, Budget budget) {
    return run(
        text, budget, state -> Arrays.stream(state.matches()).filter(among).min().orElse(NONE));
  }

  /** The same for the patterns among these that this start of a text does not rule out. */
  public int firstThatMayMatch(CharSequence start, IntPredicate among, Budget budget) {
    return run(
        start,
        budget,
        state ->
            Arrays.stream(state.position().steps())
                .map(step -> numbers.floorEntry(step).getValue())
                .filter(among)
                .min()
                .orElse(NONE));
  }

  /**
   * @param atTheEnd null for the first match
   */
  private int run(CharSequence text, Budget budget, @Nullable ToIntFunction<State> atTheEnd) {
    Automaton known = kept.get();
    Tables tables = known.tables();
    int state = Automaton.FIRST;
    for (int at = 0, length = text.length(); ; ) {
      long head = tables.head(state);
      if (Automaton.workOf(head) == 0) {
        return NONE;
      }
      budget.left -= Automaton.workOf(head);
      if (budget.left < 0) {
        return TOO_COSTLY;
      }
      if (at == length) {
        int first = Automaton.firstMatchOf(head);
        return atTheEnd != null
            ? atTheEnd.applyAsInt(tables.states()[state])
            : first < 0 ? NONE : first;
      }
      int letter = Character.codePointAt(text, at);
      at += Character.charCount(letter);
      int next = tables.after(state, head, letter);
      if (next == Automaton.UNKNOWN) {
        next = known.afterOtherLetter(state, letter);
        if (next == Automaton.UNKNOWN) {
          State from = tables.states()[state];
          known = withRoom();
          next = follow(known, from, letter);
        }
        tables = known.tables();
      }
      state = next;
    }
  }

  /** When the kept states take too much room, all are dropped. */
  private Automaton withRoom() {
    Automaton known = kept.get();
    if (known.size() < Automaton.MOST_STATES
        && kept.bytes() < KEPT_BYTES + KEPT_BYTES_PER_STEP * steps.length) {
      return known;
    }
    kept.clear();
    return kept.get();
  }

  private Automaton newAutomaton() {
    return new Automaton(stateAt(start), bytes -> kept.grewBy(bytes));
  }

  /** The state that it leaves may be from an automaton that has been dropped since. */
  private int follow(Automaton known, State from, int letter) {
    int[] reached = reach(from.position(), letter).after(letter, steps);
    int last = known.add(from);
    var position = new Position(reached, hasConditions ? standInFor(letter) : NO_LETTER);
    int next = known.numberOf(position);
    if (next == Automaton.UNKNOWN) {
      next = known.add(stateAt(position));
    }
    known.link(last, letter, next);
    return next;
  }

  private State stateAt(Position position) {
    // Whatever comes next, no more steps are visited than if every condition held.
    int work = position.steps().length + Reach.from(position.steps(), steps, -1).size();
    return new State(position, work, reach(position, NO_LETTER).matches(steps));
  }

  /** Every step that can be reached from here without reading the letter that comes next. */
  private Reach reach(Position position, int nextLetter) {
    int conditions = Re2Program.conditionsBetween(position.lastLetter(), nextLetter);
    return Reach.from(position.steps(), steps, conditions);
  }

  /** A letter that meets the same conditions, so that few states differ by it alone. */
  private static int standInFor(int letter) {
    boolean inWord = letter == '_' || (letter < ASCII && Character.isLetterOrDigit(letter));
    return inWord ? 'a' : letter == '\n' ? letter : ' ';
  }
}
