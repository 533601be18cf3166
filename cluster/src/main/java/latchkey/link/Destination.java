package latchkey.link;

import java.util.Objects;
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

  /** Each call needs this. A record's own is slow without the optimizing compiler. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Destination it
        && lane == it.lane
        && processId.equals(it.processId)
        && Objects.equals(carrier, it.carrier);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * processId.hashCode() + lane.hashCode()) + Objects.hashCode(carrier);
  }

  @Override
  public String toString() {
    return processId + " (" + lane + (carrier == null ? "" : ", through " + carrier) + ")";
  }
}
