package latchkey.server;

import latchkey.model.commands.Grammar;
import org.jspecify.annotations.Nullable;

/**
 * Writes one thread's audit records, one at a time, and allocates nothing for a usual one. Call
 * {@link #begin}, give the fields in order, and then end the record. Empty values are left out.
 *
 * <p>Values are masked on the calling thread. A record of over about 1 KB would hold up that
 * thread's other work, so give it to {@link Audit#record} instead.
 */
public interface Recorder {
  /** Hears what became of a record. */
  interface Waiter {
    /**
     * Called exactly once, within seconds, by the executor that the recorder was opened with.
     *
     * @param kept whether two machines have synced the record (P13). If not, it may be missing
     */
    void settled(long tag, boolean kept);
  }

  /**
   * Fields that many records have alike. They are masked and encoded once, so none is a command.
   */
  interface SharedFields {
    void writeTo(Recorder recorder);

    /** What a recorder of any thread has given to {@link #keep}, or null. */
    byte @Nullable [] written();

    void keep(byte[] text);
  }

  /** Starts a record. Give its field {@code device} before any that holds a command. */
  void begin(String event);

  /** The same, for a caller that knows the grammar of the device's commands. */
  void begin(String event, Grammar grammar);

  /** Adds a constant of this program, such as an outcome, which needs no masking. */
  void word(String name, String word);

  /** Adds untrusted text. */
  void field(String name, String value);

  /** Adds bytes as a device sent them, whether or not they are UTF-8. */
  void field(String name, byte[] bytes, int from, int to);

  /** For a record that began with its grammar, and has a field already. */
  default void fields(SharedFields shared) {
    shared.writeTo(this);
  }

  /** Ends the record. False if the log refuses it, and the waiter is then never called. */
  boolean end(Waiter waiter, long tag);

  /** Ends a record that nobody waits for. It may reach the disks a moment later. */
  void endUnawaited();
}
