package latchkey.directory;

import static java.util.Collections.nCopies;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import latchkey.model.Decision;
import latchkey.model.Digest;
import latchkey.model.credentials.SignIn;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.runtime.StillLoop;
import org.junit.jupiter.api.Test;

class MarkWindowTest {
  private final StillLoop loop = new StillLoop(0);
  private int level = 6;
  private final MarkWindow window = new MarkWindow(loop, () -> level);
  private long index;

  @Test
  void aBatchWaitsUntilACrowdHasTheLast() {
    hear("west", 0, 300);
    hear("east", 0, 2);
    assertThat(save(1)).isCompleted();
    var second = save(2);

    hear("east", 1, 2);
    assertThat(second).isNotDone();
    hear("west", 1, 300);
    assertThat(second).isCompletedWithValue(new Saved(2));
  }

  @Test
  void aFewServersMayLackThreeBatches() {
    hear("west", 0, 2);

    assertThat(save(1)).isCompleted();
    assertThat(save(2)).isCompleted();
    assertThat(save(3)).isCompleted();
    assertThat(save(4)).isNotDone();
  }

  @Test
  void soMayACrowdWhoseLeasesDoNotWaitForThem() {
    level = 7;
    hear("west", 0, 300);

    assertThat(save(1)).isCompleted();
    assertThat(save(2)).isCompleted();
    assertThat(save(3)).isCompleted();
    assertThat(save(4)).isNotDone();
  }

  @Test
  void aSmallRequestPassesTheBatchesThatWait() {
    hear("west", 0, 300);
    save(1);

    assertThat(save(2)).isNotDone();
    assertThat(save(3, 499)).isCompleted();
  }

  @Test
  void aRegionThatIsCutOffHoldsNothingBack() {
    hear("west", 0, 300);
    save(1);
    loop.skip(2000);

    assertThat(save(2)).isCompleted();
  }

  @Test
  void oneThatTakesNothingLetsOneWaitingBatchPass() {
    hear("west", 0, 300);
    save(1);
    var second = save(2);
    loop.skip(3000);
    hear("west", 0, 300);

    loop.runNewestTimer();

    assertThat(second).isCompleted();
  }

  private void hear(String region, long served, int servers) {
    window.heard(region, new Uptake(index, 0, served, servers, index, false));
  }

  private CompletableFuture<Decision> save(int request) {
    return save(request, 5000);
  }

  private CompletableFuture<Decision> save(int request, int count) {
    Digest id = Digest.of("request " + request);
    var origin = new Proposal.Origin(new SignIn("admin", 1, 1, 1, Long.MAX_VALUE), id, id);
    var marks = nCopies(count, Mark.revoke(Subject.principal("alice")));
    return window.inTurn(
        new Proposal.WriteMarks(origin, marks), () -> completedFuture(new Saved(++index)));
  }
}
