package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.HexFormat;

/**
 * Keeps text from steering a terminal. Devices, files and servers supply much of what commands
 * print, so everything on standard output and standard error passes through here.
 *
 * <p>A control character, or an invisible one such as those that reverse the direction of text, is
 * written as JSON would escape it. Inside JSON it therefore still reads as the same text.
 */
final class Terminal {
  private Terminal() {}

  /** From now on, only a line feed passes unescaped. */
  static void guard() {
    System.setOut(guarded(new FileOutputStream(FileDescriptor.out)));
    System.setErr(guarded(new FileOutputStream(FileDescriptor.err)));
  }

  static PrintStream guarded(OutputStream raw) {
    return new PrintStream(new Escaping(raw), true, UTF_8);
  }

  /** Prints this program's own drawing, with its colour codes. */
  static void draw(String drawing) throws IOException {
    new FileOutputStream(FileDescriptor.out).write(drawing.getBytes(UTF_8));
  }

  /** For foreign text among other lines, where a line feed could pass for a line of our own. */
  static String oneLine(String text) {
    return escaped(text).replace("\n", "\\n");
  }

  private static String escaped(String text) {
    var safe = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      for (int end = at + Character.charCount(point); at < end; at++) {
        if (steers(point) && !indents(text, at)) {
          safe.append("\\u").append(HexFormat.of().toHexDigits(text.charAt(at)));
        } else {
          safe.append(text.charAt(at));
        }
      }
    }
    return safe.toString();
  }

  /** As in a stack trace. */
  private static boolean indents(String text, int at) {
    return text.charAt(at) == '\t' && (at == 0 || text.charAt(at - 1) == '\n');
  }

  private static boolean steers(int point) {
    return switch (Character.getType(point)) {
      case Character.CONTROL -> point != '\n';
      case Character.FORMAT, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> true;
      default -> false;
    };
  }

  /** Decodes first, since a character's bytes may come in separate writes. */
  private static final class Escaping extends OutputStream {
    private final OutputStream raw;
    private final CharsetDecoder decoder =
        UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE);
    private ByteBuffer unfinished = ByteBuffer.allocate(0);

    Escaping(OutputStream raw) {
      this.raw = raw;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      unfinished =
          ByteBuffer.allocate(unfinished.remaining() + length)
              .put(unfinished)
              .put(bytes, offset, length)
              .flip();
      var text = CharBuffer.allocate(unfinished.remaining());
      decoder.decode(unfinished, text, false);
      raw.write(escaped(text.flip().toString()).getBytes(UTF_8));
    }
  }
}
