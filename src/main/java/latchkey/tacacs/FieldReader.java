package latchkey.tacacs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** Reads a body, in which the lengths of all texts come before the first text. */
final class FieldReader {
  private final byte[] body;
  private int at;

  FieldReader(byte[] body) {
    this.body = body;
  }

  int u8() throws MalformedPacketException {
    return body[take(1)] & 0xff;
  }

  int u16() throws MalformedPacketException {
    return u8() << 8 | u8();
  }

  /**
   * A field whose every defined value is under 16. Lengths alone would add up under a wrong key
   * about once in 300,000 packets, too often for a device that has two keys.
   */
  int small() throws MalformedPacketException {
    int value = u8();
    if (value > 0x0f) {
      throw new MalformedPacketException("a field is out of range");
    }
    return value;
  }

  int[] lengths(int count) throws MalformedPacketException {
    var lengths = new int[count];
    for (int i = 0; i < count; i++) {
      lengths[i] = u8();
    }
    return lengths;
  }

  String text(int length) throws MalformedPacketException {
    return new String(body, take(length), length, UTF_8);
  }

  List<String> texts(int[] lengths) throws MalformedPacketException {
    var texts = new String[lengths.length];
    for (int i = 0; i < texts.length; i++) {
      texts[i] = text(lengths[i]);
    }
    return List.of(texts);
  }

  void skip(int length) throws MalformedPacketException {
    take(length);
  }

  void expectEnd() throws MalformedPacketException {
    if (at != body.length) {
      throw new MalformedPacketException("the fields are shorter than the body");
    }
  }

  private int take(int length) throws MalformedPacketException {
    if (length > body.length - at) {
      throw new MalformedPacketException("the fields are longer than the body");
    }
    at += length;
    return at - length;
  }
}
