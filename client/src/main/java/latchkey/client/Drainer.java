package latchkey.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import latchkey.api.DrainReply;
import latchkey.api.DrainRequest;
import org.jspecify.annotations.Nullable;

/** Orders a drain or an undrain, and watches it. The lab and the commands both use it. */
public final class Drainer {
  private static final Duration GAP = Duration.ofSeconds(1);

  /** A server may be this far behind (P6), and still ask the region that is about to go off. */
  private static final Duration UNTIL_ALL_KNOW = Duration.ofSeconds(2);

  private final Client client;
  private final String credential;
  private final DrainRequest request;
  private final Consumer<String> progress;
  private boolean answered;
  private String said = "";

  /**
   * An index at which the order stood, or 0. It is not sent again, which could undo a later one.
   */
  private long savedAt;

  public Drainer(
      Client client, String credential, DrainRequest request, Consumer<String> progress) {
    this.client = client;
    this.credential = credential;
    this.request = request;
    this.progress = progress;
  }

  /** Returns once every device has moved, and a drained region may be switched off. */
  public DrainReply run(Duration limit) throws InterruptedException {
    long endNs = System.nanoTime() + limit.toNanos();
    while (true) {
      DrainReply reply = answerTo(savedAt == 0 ? client.drain(credential, request) : look());
      if (reply != null && hasFinished(reply)) {
        if (!reply.lost() && !request.to().equals(request.region())) {
          Thread.sleep(UNTIL_ALL_KNOW);
        }
        return reply;
      } else if (System.nanoTime() - endNs >= 0) {
        throw new IllegalStateException(
            (savedAt == 0
                    ? "not begun yet. Run the command again to go on. "
                    : "not finished yet. The cluster goes on by itself. ")
                + said);
      }
      Thread.sleep(GAP);
    }
  }

  /** Servers of 0.5.0 take no version, so it is sent only once one has shown itself behind. */
  private CompletableFuture<DrainReply> look() {
    return client
        .drainOf(credential, request.region())
        .thenCompose(
            reply ->
                reply.version() < savedAt
                    ? client.drainOf(credential, request.region(), savedAt)
                    : CompletableFuture.completedFuture(reply));
  }

  private boolean hasFinished(DrainReply reply) {
    boolean stands =
        reply.to().equals(request.to())
            && reply.waitingFor().isEmpty()
            && (reply.lost() || !Boolean.TRUE.equals(request.lost()));
    if (stands && reply.hasFinished()) {
      return true;
    } else if (!stands && savedAt != 0 && reply.version() > savedAt) {
      throw new IllegalStateException(
          "a later order has taken its place: " + request.region() + " is " + reply.describe());
    }
    savedAt = stands ? Math.max(savedAt, reply.version()) : savedAt;
    if (stands || !reply.waitingFor().isEmpty()) {
      say(reply.describe());
    }
    return false;
  }

  private @Nullable DrainReply answerTo(CompletableFuture<DrainReply> call) {
    try {
      DrainReply reply = call.join();
      answered = true;
      return reply;
    } catch (CompletionException e) {
      RuntimeException failure = Client.unwrap(e);
      if (!answered || !Client.anotherServerMayDo(failure)) {
        throw failure;
      }
      say("not known: " + failure.getMessage());
      return null;
    }
  }

  private void say(String state) {
    String text = request.region() + " is " + state;
    if (!text.equals(said)) {
      said = text;
      progress.accept(text);
    }
  }
}
