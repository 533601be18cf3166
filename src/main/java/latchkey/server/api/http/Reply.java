package latchkey.server.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A response. */
public record Reply(int status, String contentType, byte[] body) {
  public static Reply json(byte[] body) {
    return new Reply(200, "application/json", body);
  }

  public static Reply text(String body) {
    return new Reply(200, "text/plain; version=0.0.4; charset=utf-8", body.getBytes(UTF_8));
  }
}
