package latchkey.lab.demo;

import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import latchkey.runtime.Patience;

/** Times each step of the story, checks its answer, and prints one line for it. */
public final class Narrator {
  /** A client that is told to try again does so for this long. */
  private static final Duration PERSISTENCE = Duration.ofSeconds(30);

  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Answer DONE = new Answer("done", true);

  /** One line of the story. */
  public record Step(
      String chapter, String what, String expected, String answer, long ms, boolean passed) {}

  private final PrintStream out;
  private final List<Step> steps = new ArrayList<>();
  private String chapter = "";

  public Narrator(PrintStream out) {
    this.out = out;
  }

  public List<Step> steps() {
    return List.copyOf(steps);
  }

  void chapter(String title) {
    chapter = title;
    out.printf("%n%s%n", title);
  }

  void act(String what, Runnable action) {
    make(
        what,
        () -> {
          action.run();
          return DONE;
        });
  }

  <T> T make(String what, Supplier<T> maker) {
    long start = System.nanoTime();
    T made = maker.get();
    report(what, DONE, DONE, since(start), true);
    return made;
  }

  /** The first decided answer must be the expected one. */
  void expect(String what, Answer expected, Supplier<Answer> question) {
    long start = System.nanoTime();
    Answer answer = question.get();
    while (!answer.equals(expected)
        && !answer.decided()
        && since(start).compareTo(PERSISTENCE) < 0) {
      Patience.sleep(PAUSE);
      answer = question.get();
    }
    report(what, expected, answer, since(start), answer.equals(expected));
  }

  /** Asks until the answer is the expected one. No question sent after the limit may get a yes. */
  void expectWithin(String what, Duration limit, Answer expected, Supplier<Answer> question) {
    long start = System.nanoTime();
    while (true) {
      Duration askedAt = since(start);
      Answer answer = question.get();
      boolean late = askedAt.compareTo(answer.decided() ? limit : limit.plus(PERSISTENCE)) > 0;
      if (answer.equals(expected) || late) {
        report(what, expected, answer, since(start), answer.equals(expected));
        return;
      }
      Patience.sleep(PAUSE);
    }
  }

  private void report(String what, Answer expected, Answer answer, Duration took, boolean passed) {
    steps.add(new Step(chapter, what, expected.word(), answer.word(), took.toMillis(), passed));
    out.printf(
        "  %-4s %-62s %-21s %,6d ms%n",
        passed ? "ok" : "FAIL", what, answer.word(), took.toMillis());
    if (!passed) {
      throw new IllegalStateException("the answer should have been " + expected.word());
    }
  }

  private static Duration since(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
