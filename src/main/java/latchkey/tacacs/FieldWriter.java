package latchkey.tacacs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;

/** Writes a body. A text's length goes where it is named; the text follows the last such field. */
final class FieldWriter {
  private final ByteArrayOutputStream fields = new ByteArrayOutputStream();
  private final ByteArrayOutputStream texts = new ByteArrayOutputStream();

  FieldWriter u8(int value) {
    if (value >>> 8 != 0) {
      throw new IllegalArgumentException("too large for a TACACS+ field: " + value);
    }
    fields.write(value);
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
    fields.writeBytes(texts.toByteArray());
    return fields.toByteArray();
  }

  private int append(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    texts.writeBytes(bytes);
    return bytes.length;
  }
}
