package latchkey.export;

import java.io.Closeable;
import java.io.IOException;
import latchkey.audit.Batch;
import latchkey.audit.Ranges;

/**
 * One attempt to deliver to another system. It is closed after its first failure, and whatever it
 * had not confirmed goes to the next. For one thread, which it may block, though not for ever.
 */
interface Sink extends Closeable {
  /** Reads the sink's files afresh, so that renewed credentials need no restart. */
  interface Opener {
    Sink open() throws IOException;
  }

  void send(Batch batch) throws IOException;

  /** The records that have become safe there since the last call. It is called once a round. */
  Ranges confirm() throws IOException;
}
