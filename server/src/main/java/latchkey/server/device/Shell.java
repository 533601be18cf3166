package latchkey.server.device;

import latchkey.server.Recorder;
import latchkey.server.decide.Asker;
import latchkey.server.decide.LineCache;
import org.jspecify.annotations.Nullable;

/**
 * What the requests of one caller on one device have in common, so that the next need not work it
 * out or look it up. It decides nothing. Any thread may use it.
 */
final class Shell extends LineCache.Bookmark implements Recorder.SharedFields {
  final TacacsDevice device;
  final Asker asker;

  /** The bytes that name the caller in a request, and the hash of those and the device. */
  final byte[] key;

  final int hash;

  private volatile byte @Nullable [] written;

  Shell(TacacsDevice device, Asker asker, byte[] key, int hash) {
    this.device = device;
    this.asker = asker;
    this.key = key;
    this.hash = hash;
  }

  /** Some platforms word the user's address differently in a record. */
  Asker inRecords() {
    String from = device.profile.wording().addressInRecord(asker.remoteAddress());
    return from.equals(asker.remoteAddress())
        ? asker
        : device.asker(asker.user(), asker.port(), from, false);
  }

  @Override
  public void writeTo(Recorder recorder) {
    Asker named = inRecords();
    named.describe(named.user(), recorder::field);
    recorder.word("protocol", named.protocol());
  }

  @Override
  public byte @Nullable [] written() {
    return written;
  }

  @Override
  public void keep(byte[] text) {
    written = text;
  }
}
