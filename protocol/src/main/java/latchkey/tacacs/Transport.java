package latchkey.tacacs;

import java.util.concurrent.Executor;

/** What a {@link Connection} needs of its socket. Tasks run on the thread that feeds it bytes. */
public interface Transport extends Executor {
  /** Sends these bytes after all earlier ones. Does nothing once closed. */
  void send(byte[] bytes);

  /** Closes the socket, without waiting for a peer that does not read. May be called again. */
  void close();

  long monotonicMs();

  /** Those of the thread that runs the tasks, by {@link #monotonicMs}. */
  Deadlines deadlines();

  /** How long the newest bytes waited at this machine before they were read, if that is long. */
  long waitedMs();

  /** When the socket was last found empty before the bytes that are being decided, or long ago. */
  long emptyAtMs();

  /** Whether the device has closed its end, which one that still waits for a reply may also do. */
  boolean hasPeerClosed();
}
