package latchkey.drill.history;

/** One request to one server. Its later times are stored as differences, which are short. */
public interface Timed {
  int server();

  /** When the request should have left. A wait counts from here. */
  long dueUs();

  /** From due until just before the first byte left. */
  int heldUs();

  /** From sent until just after the answer came or the client gave up. */
  int tookUs();

  Answer answer();

  /** The code of the server's stated reason, or its message if that has no code. Often empty. */
  String reason();

  /** Whether the server said that it could not judge the request. That shows nothing of a mark. */
  default boolean isUnsure() {
    return switch (reason()) {
      case "stale", "no_lease", "no_store", "no_audit", "overloaded", "internal" -> true;
      default -> false;
    };
  }

  default long sentUs() {
    return dueUs() + heldUs();
  }

  default long answeredUs() {
    return sentUs() + tookUs();
  }
}
