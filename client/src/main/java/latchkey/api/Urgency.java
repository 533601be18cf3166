package latchkey.api;

import java.util.Set;

/** The requests that must get through to a server which is turning new connections away. */
public final class Urgency {
  /** A client offers this by ALPN, beside HTTP/1.1, on a connection for such requests. */
  public static final String PROTOCOL = "latchkey-urgent";

  public static final Set<String> PATHS = Set.of("/v1/marks", "/v1/local-marks", "/readyz");

  private Urgency() {}
}
