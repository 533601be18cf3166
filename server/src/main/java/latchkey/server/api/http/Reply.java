package latchkey.server.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;

/** A response. {@code retryAfterS} is 0 unless the caller is to wait before it asks again. */
public record Reply(
    int status, String contentType, byte[] body, int retryAfterS, Map<String, String> headers) {
  public Reply(int status, String contentType, byte[] body, int retryAfterS) {
    this(status, contentType, body, retryAfterS, Map.of());
  }

  Reply with(Map<String, String> headers) {
    return new Reply(status, contentType, body, retryAfterS, headers);
  }

  public static Reply json(byte[] body) {
    return new Reply(200, "application/json", body, 0);
  }

  public static Reply text(String body) {
    return new Reply(200, "text/plain; version=0.0.4; charset=utf-8", body.getBytes(UTF_8), 0);
  }
}
