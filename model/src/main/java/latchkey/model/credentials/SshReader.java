package latchkey.model.credentials;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import latchkey.wire.MalformedException;

/** Reads SSH's data types (RFC 4251, section 5). Bad input throws {@link MalformedException}. */
final class SshReader {
  private final ByteBuffer rest;

  SshReader(byte[] bytes) {
    rest = ByteBuffer.wrap(bytes);
  }

  byte[] bytes(int count) {
    if (count < 0 || count > rest.remaining()) {
      throw new MalformedException("it is cut short");
    }
    var bytes = new byte[count];
    rest.get(bytes);
    return bytes;
  }

  int uint32() {
    return ByteBuffer.wrap(bytes(Integer.BYTES)).getInt();
  }

  byte[] string() {
    return bytes(uint32());
  }

  String text() {
    return new String(string(), ISO_8859_1);
  }

  BigInteger unsigned() {
    return new BigInteger(1, string());
  }

  void end() {
    if (rest.hasRemaining()) {
      throw new MalformedException("bytes follow its end");
    }
  }
}
