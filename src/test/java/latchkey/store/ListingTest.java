package latchkey.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.feed.Delta;
import latchkey.model.Line;
import latchkey.model.LineKind;
import latchkey.model.Mark;
import latchkey.model.Minted;
import latchkey.model.SignIn;
import latchkey.model.Subject;
import org.junit.jupiter.api.Test;

class ListingTest {
  private static final long LIFETIME_MS = 1000;
  private static final LoginQuery ALICE = new LoginQuery("alice", "", false);

  private final StoreState state = new StoreState();
  private long serial;

  @Test
  void aPageScansABoundedNumberOfLoginsAndSaysWhereToGoOn() {
    for (int i = 0; i < 6000; i++) {
      logIn("bob", "router-" + i, LineKind.SHARED, 0);
    }
    Line line = logIn("alice", "router", LineKind.SHARED, 0);

    LoginPage first = page(ALICE, 0);
    LoginPage second = page(ALICE, first.next());

    assertThat(first.logins()).isEmpty();
    assertThat(second.logins()).extracting(it -> it.login().line()).containsExactly(line);
    assertThat(second.next()).isZero();
  }

  @Test
  void aBarThatOutlivesItsLoginsIsStillListed() {
    Line line = logIn("alice", "router", LineKind.SHARED, 0);
    mark(Mark.revoke(Subject.principal("alice")));
    state.lines.noteCommand(line, LIFETIME_MS - 1);
    assertThat(page(ALICE, 0).bars()).isEmpty();

    state.advance(LIFETIME_MS);

    assertThat(page(ALICE, 0)).isEqualTo(new LoginPage(List.of(), List.of(line), 0));
    state.apply(new StoreCommand.Close(line));
    assertThat(page(ALICE, 0).bars()).isEmpty();
  }

  /** A shard passes through such a lock after a heal. To list the login would end a good shell. */
  @Test
  void aLoginFromAfterAnUnlockIsNotUnstoppableUnderTheLock() {
    Line before = logIn("alice", "router-1", LineKind.UNASKED, 0);
    logIn("alice", "router-2", LineKind.UNASKED, 2);
    logIn("alice", "router-3", LineKind.SHARED, 0);

    mark(new Mark(Mark.Kind.LOCK, Subject.principal("alice"), 0));

    assertThat(page(LoginQuery.UNSTOPPABLE, 0).logins())
        .extracting(it -> it.login().line())
        .containsExactly(before);
  }

  private Line logIn(String user, String device, LineKind kind, long epoch) {
    var line = new Line(device, user, "", "", kind);
    serial++;
    var token = new Minted(new SignIn(user, serial, 0, epoch, Long.MAX_VALUE), device, serial, 0);
    state.lines.open(line, token, serial, 0, LIFETIME_MS);
    return line;
  }

  private void mark(Mark mark) {
    var delta = new Delta.Marked(List.of(mark));
    state.mirror.take(state.mirror.next(delta), Delta.CODEC.encode(delta));
  }

  private LoginPage page(LoginQuery query, long after) {
    return Listing.page(state, new StoreRequest.ListLogins(0, query, after, 10), 0);
  }
}
