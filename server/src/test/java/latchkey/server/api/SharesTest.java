package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharesTest {
  @Test
  void aPrincipalPastItsShareIsRefusedAloneAndOnlyUntilItsWorkEnds() {
    var shares = new Shares(1);
    var slow = new CompletableFuture<String>();
    assertThat(shares.run("job", () -> slow)).isNotDone();

    assertThat(shares.run("job", () -> completedFuture("more"))).isCompletedExceptionally();
    assertThat(shares.run("lead", () -> completedFuture("denied"))).isCompleted();

    slow.completeExceptionally(new IllegalStateException());
    assertThat(shares.run("job", () -> completedFuture("again"))).isCompleted();
  }
}
