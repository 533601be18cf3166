package latchkey.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** One member's end of its group's log. Every call, in either direction, is made on the loop. */
public interface ReplicatedLog {
  /** Finds the floor and joins the group, without blocking. */
  void start(Listener listener);

  /**
   * Offers an entry. Entries of one leadership are applied in the order offered.
   *
   * @param onDoubt runs if this member can no longer tell whether the entry will be applied
   */
  void append(byte[] entry, Runnable onDoubt);

  /** The process id of the member that is believed to lead. */
  @Nullable String leader();

  /**
   * What this member is waiting for, in words for an operator. Null once it has applied an entry at
   * or past its floor, and so everything that any earlier run of it had applied.
   */
  @Nullable String waitingFor();

  /** The last entry on this member's disk, whether or not it is known to be committed. */
  default Position end() {
    return Position.START;
  }

  /** See {@link MemberStatus#slowestSyncMs}. */
  default long slowestSyncMs() {
    return 0;
  }

  /** What ails this member at the moment, in words for an operator. */
  default @Nullable String ailment() {
    return null;
  }

  /** What the log drives. */
  interface Listener {
    /** A committed entry, in log order. */
    void apply(Position position, byte[] entry);

    /** With true, every entry of earlier terms has been applied, and this member may append. */
    void leading(boolean leading);

    /** The group's time, or an earlier one while that is unknown. */
    default long nowMs() {
      return 0;
    }

    /** Freezes the state as it is now. The result is written out later, on another thread. */
    Frozen freeze();

    /** Replaces the whole state with one that {@link Frozen#writeTo} wrote. */
    void restore(InputStream in) throws IOException;
  }

  /** A state that no longer changes. */
  interface Frozen {
    void writeTo(OutputStream out) throws IOException;
  }
}
