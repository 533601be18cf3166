package latchkey.client;

import java.net.URI;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries one HTTP request to one server, once. It never retries. */
public interface Transport {
  /** Fails with {@link NoAnswerException} if no response comes in the request's time. */
  CompletableFuture<Response> send(URI server, Request request);

  /**
   * A POST if it has a body, and otherwise a GET.
   *
   * @param begunNanos the {@link System#nanoTime} from which its age counts, if it tells one
   */
  record Request(
      String path,
      @Nullable String credential,
      byte @Nullable [] body,
      Duration timeout,
      OptionalLong begunNanos) {
    public Request(
        String path, @Nullable String credential, byte @Nullable [] body, Duration timeout) {
      this(path, credential, body, timeout, OptionalLong.of(System.nanoTime()));
    }

    Request begunAt(OptionalLong nanos) {
      return new Request(path, credential, body, timeout, nanos);
    }

    @Override
    public String toString() {
      return "Request[" + path + "]";
    }
  }

  /** Any response, whatever its status. {@code retryAfterS} is 0 unless it asks for a wait. */
  record Response(int status, byte[] body, int retryAfterS) {
    public Response(int status, byte[] body) {
      this(status, body, 0);
    }
  }
}
