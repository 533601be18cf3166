package latchkey.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DownloadTest {
  private static final String NEAR = "near";
  private static final String FAR = "far";

  private final Mirror mirror = new Mirror();
  private final List<String> asked = new ArrayList<>();
  private CompletableFuture<Page> pending = new CompletableFuture<>();
  private final Download download = new Download(mirror, this::fetch, this::accept, NEAR);

  @Test
  void theNearSourceGivesWhatItHasThoughAFarOneOfferedFirst() {
    download.offer(FAR, 4);
    download.offer(NEAR, 3);
    for (int i = 0; i < 4; i++) {
      answerWithOneDelta();
    }

    assertThat(asked).containsExactly(FAR, NEAR, NEAR, FAR);
    assertThat(mirror.index()).isEqualTo(4);
    assertThat(download.isRunning()).isFalse();
  }

  @Test
  void aNearSourceThatFailsOrFallsSilentIsLeftUntilItOffersAgain() {
    download.offer(NEAR, 9);
    pending.completeExceptionally(new IllegalStateException("down"));
    download.offer(FAR, 9);
    download.offer(NEAR, 9);
    answerWithOneDelta();
    download.abandon(NEAR);
    download.offer(FAR, 9);

    assertThat(asked).containsExactly(NEAR, FAR, NEAR, FAR);
  }

  @Test
  void anImageMovesToTheNearSourceOnceThatIsAsNewAndStaysThere() {
    byte[] part = new Image(View.EMPTY).part(0).bytes();
    download.offer(FAR, 50);
    download.offer(NEAR, 40);
    pending.complete(new Page.Part(50, 0, 9, part));
    download.offer(NEAR, 50);
    pending.complete(new Page.Part(50, 1, 9, part));
    pending.complete(new Page.Part(51, 0, 9, part));

    assertThat(asked).containsExactly(FAR, FAR, NEAR, NEAR);
  }

  @Test
  void aFarSourceOvertakesANearOneOnlyForWhatThatLacks() {
    download.offer(NEAR, 1);
    download.overtake(FAR, 1, false);
    assertThat(asked).containsExactly(NEAR);

    download.overtake(FAR, 2, false);
    download.overtake(FAR, 3, false);
    answerWithOneDelta();

    assertThat(asked).containsExactly(NEAR, FAR);
    assertThat(mirror.index()).isEqualTo(1);
  }

  private void answerWithOneDelta() {
    pending.complete(Sample.page(mirror.index() + 1, new Delta.Marked(List.of())));
  }

  private CompletableFuture<Page> fetch(String source, Want want) {
    asked.add(source);
    pending = new CompletableFuture<>();
    return pending;
  }

  private CompletableFuture<?> accept(Page page) {
    mirror.accept(page);
    return completedFuture(page);
  }
}
