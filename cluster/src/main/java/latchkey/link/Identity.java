package latchkey.link;

import latchkey.wire.Level;

/**
 * Who a process is, as its certificate says.
 *
 * @param level the newest feature level that both it and this process support
 */
public record Identity(String id, Kind kind, String region, int level) {
  public Identity(String id, Kind kind, String region) {
    this(id, kind, region, Level.NEWEST);
  }

  /** The role that limits what a process may ask for. */
  public enum Kind {
    DIRECTORY,
    STORE,
    SERVER
  }
}
