package latchkey.tacacs;

import java.net.InetAddress;
import java.util.List;
import latchkey.runtime.Pauses;
import org.jspecify.annotations.Nullable;

/** What a TACACS+ listener asks of its owner. Called on I/O threads, so nothing here may block. */
public interface Clients {
  /** The device at this address as it is now. Asked again once that one is not current. */
  @Nullable Client at(InetAddress address);

  /** The keys of records that have left this address. They open a request only to deny it. */
  default List<byte[]> formerKeysAt(InetAddress address) {
    return List.of();
  }

  /** Whether this sender may name the device in a PROXY header. */
  boolean isBalancer(InetAddress sender);

  /** Something was dropped. The text is ours, never the sender's. A sender can cause many calls. */
  void complain(InetAddress sender, String problem);

  /** As {@link Pauses#read}, if the owner decides again after a pause. */
  default Pauses.Reading pauses() {
    return Pauses.Reading.at(Worker.monotonicMs());
  }

  /** Whether the owner is in touch with its cluster, so that its decisions are on their way. */
  default boolean hasALease() {
    return false;
  }
}
