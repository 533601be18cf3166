package latchkey.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import latchkey.model.Refusal;
import latchkey.model.credentials.SignIn;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.wire.Level;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KnowledgeTest {
  private static final Subject JOB = Subject.principal("job");

  @ParameterizedTest
  @CsvSource({"5,LOCKED,0", "6,,3"})
  void anUnlockThatCameAheadCountsOnlyOnceEveryProcessTakesIt(
      int level, Refusal expected, long epochAhead) {
    var mirror = new Mirror();
    mirror.step(new Delta.Raised(level));
    mirror.step(new Delta.Marked(List.of(new Mark(Mark.Kind.LOCK, JOB, 0))));
    long lock = mirror.index();
    var unlock = Notice.of(lock + 2, List.of(new Mark(Mark.Kind.UNLOCK, JOB, lock)));
    Outlook outlook =
        Outlook.NONE.with(new Page.Ahead(lock, lock + 3, Chain.UNKNOWN, List.of(unlock)), lock);
    var known = new Knowledge(LocalLocks.NONE, outlook, mirror.view());

    var signIn = new SignIn("job", 1, 0, known.epochFor("job"), Long.MAX_VALUE);

    assertThat(known.markOn(signIn)).isEqualTo(expected);
    assertThat(known.againstUse(signIn, 0)).isEqualTo(expected);
    assertThat(known.lockOn("job", "router")).isEqualTo(expected);
    assertThat(signIn.epoch()).isEqualTo(lock + epochAhead);
  }

  /** Each step is a lock or an unlock of the lock before, and those after the bar came ahead. */
  @ParameterizedTest
  @ValueSource(strings = {"|L", "L|", "L|U", "|LU", "L|UL", "LL|U", "L|LU", "LU|L"})
  void aListHasALockExactlyWhileItIsEnforced(String steps) {
    for (Subject subject : List.of(JOB, Subject.device("router"))) {
      var mirror = new Mirror();
      mirror.step(new Delta.Raised(Level.NEWEST));
      var ahead = new ArrayList<Notice>();
      long index = mirror.index();
      for (int at = 0; at < steps.length(); at++) {
        if (steps.charAt(at) == '|') {
          continue;
        }
        Mark mark =
            steps.charAt(at) == 'L'
                ? new Mark(Mark.Kind.LOCK, subject, 0)
                : new Mark(Mark.Kind.UNLOCK, subject, index);
        index++;
        if (at < steps.indexOf('|')) {
          mirror.step(new Delta.Marked(List.of(mark)));
        } else {
          ahead.add(Notice.of(index, List.of(mark)));
        }
      }
      var page = new Page.Ahead(mirror.index(), index + 1, Chain.UNKNOWN, ahead);
      var known =
          new Knowledge(LocalLocks.NONE, Outlook.NONE.with(page, mirror.index()), mirror.view());

      assertThat(known.enforcedMarks().lockOn(subject) != 0)
          .as(subject.id())
          .isEqualTo(known.lockOn("job", "router") != null);
    }
  }
}
