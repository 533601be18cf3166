package latchkey.tacacs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes a body. A text's length goes where it is named; the text follows the last such field. */
final class FieldWriter {
  private byte[] fields = new byte[16];
  private int fieldBytes;
  private final List<byte[]> texts = new ArrayList<>();
  private int textBytes;

  FieldWriter u8(int value) {
    if (value >>> 8 != 0) {
      throw new IllegalArgumentException("too large for a TACACS+ field: " + value);
    }
    if (fieldBytes == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldBytes);
    }
    fields[fieldBytes++] = (byte) value;
    return this;
  }

  FieldWriter text8(String text) {
    return u8(append(text));
  }

  FieldWriter text16(String text) {
    int length = append(text);
    return u8(length >>> 8).u8(length & 0xff);
  }

  FieldWriter texts8(List<String> all) {
    all.forEach(this::text8);
    return this;
  }

  byte[] toBytes() {
    byte[] body = Arrays.copyOf(fields, fieldBytes + textBytes);
    int at = fieldBytes;
    for (byte[] text : texts) {
      System.arraycopy(text, 0, body, at, text.length);
      at += text.length;
    }
    return body;
  }

  private int append(String text) {
    if (text.isEmpty()) {
      return 0;
    }
    byte[] bytes = text.getBytes(UTF_8);
    texts.add(bytes);
    textBytes += bytes.length;
    return bytes.length;
  }
}
