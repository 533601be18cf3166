package latchkey.server.api.http;

import latchkey.linux.Quota;

/**
 * What a client may hold of a server.
 *
 * @param requestMs to finish the TLS handshake, a request's headers, or each megabyte of its body
 * @param idleMs between a reply and the next request
 * @param bodiesBytes for all the large bodies that one path holds at once
 */
public record Limits(Quota connections, long requestMs, long idleMs, long bodiesBytes) {
  /** With an eighth of the heap for bodies. */
  public Limits(Quota connections, long requestMs, long idleMs) {
    this(connections, requestMs, idleMs, Runtime.getRuntime().maxMemory() / 8);
  }

  /** The usual times. */
  public static Limits of(Quota connections) {
    return new Limits(connections, 10_000, 300_000);
  }
}
