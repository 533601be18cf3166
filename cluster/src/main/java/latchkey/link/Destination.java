package latchkey.link;

import org.jspecify.annotations.Nullable;

/**
 * Where one connection leads.
 *
 * @param carrier the member whose {@link Tunnel} it runs through, or null if it is direct
 */
record Destination(String processId, Lane lane, @Nullable String carrier) {
  /** The process at the other end of the socket. */
  String firstHop() {
    return carrier == null ? processId : carrier;
  }

  @Override
  public String toString() {
    return processId + " (" + lane + (carrier == null ? "" : ", through " + carrier) + ")";
  }
}
