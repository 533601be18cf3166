package latchkey.server.api.http;

/**
 * What a client may hold of a server.
 *
 * @param requestMs to finish the TLS handshake, a request's headers, or each megabyte of its body
 * @param idleMs between a reply and the next request
 */
public record Limits(int connections, long requestMs, long idleMs) {
  /** The usual times. */
  public static Limits of(int connections) {
    return new Limits(connections, 10_000, 300_000);
  }
}
