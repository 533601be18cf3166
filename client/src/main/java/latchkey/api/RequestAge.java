package latchkey.api;

/** How a request that has waited at its sender, or at another server, says so. */
public final class RequestAge {
  /** The milliseconds since the sender began on the request. */
  public static final String HEADER = "Latchkey-Age-Ms";

  private RequestAge() {}
}
