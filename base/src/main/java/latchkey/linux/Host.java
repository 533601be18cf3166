package latchkey.linux;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/**
 * An IP address as two numbers, with IPv4 mapped into IPv6. {@link Sockets#peer} uses one again and
 * again, so that an address can be looked up with no new object.
 */
public final class Host {
  private static final long IPV4_MAPPED = 0xffffL << Integer.SIZE;
  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private long high;
  private long low;

  Host() {}

  public static Host of(InetAddress address) {
    byte[] bytes = address.getAddress();
    return new Host().read(ByteBuffer.wrap(bytes), 0, bytes.length > Integer.BYTES);
  }

  Host read(ByteBuffer in, int at, boolean ipv6) {
    high = ipv6 ? in.getLong(at) : 0;
    low = ipv6 ? in.getLong(at + Long.BYTES) : IPV4_MAPPED | Integer.toUnsignedLong(in.getInt(at));
    return this;
  }

  public long high() {
    return high;
  }

  public long low() {
    return low;
  }

  /** A mapped address comes out as IPv4. */
  public InetAddress address() {
    try {
      return InetAddress.getByAddress(
          ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    } catch (UnknownHostException e) {
      throw new AssertionError("16 bytes are always an address", e);
    }
  }

  /** Its low bits depend on all of the address, so that neighbours do not cluster in a table. */
  public static int hashOf(long high, long low) {
    long mixed = (high * MIXER + low) * MIXER;
    return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * MIXER) >>> Integer.SIZE);
  }
}
