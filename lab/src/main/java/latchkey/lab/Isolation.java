package latchkey.lab;

import java.util.stream.Stream;

/**
 * Silent loss between one process and some others.
 *
 * @param oneWay whether only what the process sends is lost
 */
public record Isolation(From from, boolean oneWay) {
  /** The other side. */
  public enum From {
    SERVERS,
    /** The other members of a member's group, or the other servers for a server. */
    PEERS,
    ALL;

    public static From named(String name) {
      return Stream.of(values())
          .filter(from -> from.name().equalsIgnoreCase(name))
          .findFirst()
          .orElseThrow(() -> new IllegalArgumentException("isolate from servers, peers or all"));
    }

    boolean includes(String isolated, String other) {
      return switch (this) {
        case SERVERS -> kinOf(other).equals("server");
        case PEERS -> kinOf(other).equals(kinOf(isolated));
        case ALL -> true;
      };
    }

    /** The ids are like west-server-0, west-directory and west-store-0-1. */
    private static String kinOf(String id) {
      String role = id.split("-", -1)[1];
      return role.equals("store") ? id.substring(0, id.lastIndexOf('-')) : role;
    }
  }
}
