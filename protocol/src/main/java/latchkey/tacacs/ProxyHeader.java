package latchkey.tacacs;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What a load balancer sends ahead of a device's bytes (HAProxy's PROXY protocol §2.2, version 2).
 *
 * @param source the device, or null if the balancer speaks for itself, as in a health check
 */
public record ProxyHeader(@Nullable InetAddress source) {
  private static final byte[] SIGNATURE = HexFormat.of().parseHex("0d0a0d0a000d0a515549540a");
  private static final int FIXED_BYTES = 16;
  private static final int MAX_BYTES = 4096;
  private static final int LOCAL = 0x20;
  private static final int PROXY = 0x21;
  private static final int TCP_IPV4 = 0x11;
  private static final int TCP_IPV6 = 0x21;

  /** Whether a stream that starts with this byte is PROXY v2. No TACACS+ packet starts so. */
  static boolean startsWith(byte first) {
    return first == SIGNATURE[0];
  }

  /** The header for a TCP connection. The destination is left as zeros. */
  public static byte[] encode(InetSocketAddress source) {
    byte[] address = source.getAddress().getAddress();
    int length = 2 * (address.length + Short.BYTES);
    return ByteBuffer.allocate(FIXED_BYTES + length)
        .put(SIGNATURE)
        .put((byte) PROXY)
        .put((byte) (address.length == 4 ? TCP_IPV4 : TCP_IPV6))
        .putShort((short) length)
        .put(address)
        .put(new byte[address.length])
        .putShort((short) source.getPort())
        .array();
  }

  /** Takes the header from the buffer, or takes nothing and returns null while it is incomplete. */
  public static @Nullable ProxyHeader read(ByteBuffer in) throws MalformedPacketException {
    if (in.remaining() < FIXED_BYTES) {
      return null;
    }
    int start = in.position();
    int command = in.get(start + SIGNATURE.length);
    if (!in.slice(start, SIGNATURE.length).equals(ByteBuffer.wrap(SIGNATURE))
        || (command != LOCAL && command != PROXY)) {
      throw new MalformedPacketException("not a PROXY v2 header");
    }
    int family = in.get(start + SIGNATURE.length + 1);
    int length = Short.toUnsignedInt(in.getShort(start + SIGNATURE.length + 2));
    if (FIXED_BYTES + length > MAX_BYTES) {
      throw new MalformedPacketException("a PROXY header is larger than " + MAX_BYTES + " bytes");
    }
    if (in.remaining() < FIXED_BYTES + length) {
      return null;
    }
    ByteBuffer addresses = in.slice(start + FIXED_BYTES, length);
    in.position(start + FIXED_BYTES + length);
    return new ProxyHeader(command == LOCAL ? null : source(family, addresses));
  }

  private static InetAddress source(int family, ByteBuffer addresses)
      throws MalformedPacketException {
    var address = new byte[family == TCP_IPV4 ? 4 : 16];
    if ((family != TCP_IPV4 && family != TCP_IPV6)
        || addresses.remaining() < 2 * (address.length + Short.BYTES)) {
      throw new MalformedPacketException("a PROXY header names no TCP source");
    }
    addresses.get(address);
    try {
      return InetAddress.getByAddress(address);
    } catch (UnknownHostException e) {
      throw new AssertionError("4 or 16 bytes are always an address", e);
    }
  }
}
