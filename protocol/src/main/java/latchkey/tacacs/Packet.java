package latchkey.tacacs;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A packet as it travels: a header, and an obfuscated body at this place in an array. */
public record Packet(Header header, byte[] array, int offset, int length) {
  /** The largest packet, header included, as RFC 8907 §4.1 recommends. */
  public static final int MAX_BYTES = 65_536;

  private static final int LENGTH_OFFSET = 8;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  public Packet(Header header, byte[] obfuscated) {
    this(header, obfuscated, 0, obfuscated.length);
  }

  public static Packet seal(Header header, Body body, byte[] key) {
    return new Packet(header, Obfuscation.apply(header, key, body.encode()));
  }

  /**
   * Takes one packet from the buffer, or takes nothing and returns null while it is incomplete.
   *
   * @throws MalformedPacketException if this is not TACACS+, or the packet would be too large
   */
  public static @Nullable Packet read(ByteBuffer in) throws MalformedPacketException {
    Packet lent = borrow(in);
    return lent == null ? null : new Packet(lent.header, lent.obfuscated());
  }

  /** As {@link #read}, but the packet is good only until the buffer's bytes change. */
  static @Nullable Packet borrow(ByteBuffer in) throws MalformedPacketException {
    if (in.hasRemaining() && (in.get(in.position()) & 0xf0) != Header.VERSION_DEFAULT) {
      throw new MalformedPacketException("not a TACACS+ packet");
    }
    if (in.remaining() < Header.BYTES) {
      return null;
    }
    int length = in.getInt(in.position() + LENGTH_OFFSET);
    if (length < 0 || length > MAX_BYTES - Header.BYTES) {
      throw new MalformedPacketException("a packet is larger than " + MAX_BYTES + " bytes");
    }
    if (in.remaining() < Header.BYTES + length) {
      return null;
    }
    var header =
        new Header(in.get() & 0xff, in.get() & 0xff, in.get() & 0xff, in.get() & 0xff, in.getInt());
    int start = in.position() + Integer.BYTES;
    in.position(start + length);
    if (in.hasArray()) {
      return new Packet(header, in.array(), in.arrayOffset() + start, length);
    }
    var body = new byte[length];
    in.get(start, body);
    return new Packet(header, body);
  }

  /** A copy of the body. */
  public byte[] obfuscated() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  /**
   * The body that the header announces.
   *
   * @throws MalformedPacketException if its lengths do not add up, which means a wrong key (§4.5)
   */
  public Body open(byte[] key) throws MalformedPacketException {
    var in = FieldReader.open(this, key);
    boolean request = header.fromClient();
    Body body =
        switch (header.type()) {
          case Header.AUTHENTICATION -> {
            if (header.sequence() == 1) {
              yield AuthenticationStart.read(in);
            }
            yield request ? AuthenticationContinue.read(in) : AuthenticationReply.read(in);
          }
          case Header.AUTHORIZATION ->
              request ? AuthorizationRequest.read(in) : AuthorizationReply.read(in);
          case Header.ACCOUNTING -> request ? AccountingRequest.read(in) : AccountingReply.read(in);
          default -> throw new MalformedPacketException("unknown packet type");
        };
    in.expectEnd();
    return body;
  }

  public byte[] toBytes() {
    var bytes = new byte[Header.BYTES + length];
    bytes[0] = (byte) header.version();
    bytes[1] = (byte) header.type();
    bytes[2] = (byte) header.sequence();
    bytes[3] = (byte) header.flags();
    INTS.set(bytes, Integer.BYTES, header.sessionId());
    INTS.set(bytes, LENGTH_OFFSET, length);
    System.arraycopy(array, offset, bytes, Header.BYTES, length);
    return bytes;
  }
}
