package latchkey.link;

/** Who a process is, as its certificate says. */
public record Identity(String id, Kind kind, String region) {
  /** The role that limits what a process may ask for. */
  public enum Kind {
    DIRECTORY,
    STORE,
    SERVER
  }
}
