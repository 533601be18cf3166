package latchkey.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.stream.IntStream;
import latchkey.api.Json;
import org.junit.jupiter.api.Test;

class TerminalTest {
  private final ByteArrayOutputStream screen = new ByteArrayOutputStream();
  private final PrintStream out = Terminal.guarded(screen);

  @Test
  void controlsAreEscapedAndOtherTextIsKeptThoughItComesAByteAtATime() {
    for (byte each : "São 東京 😀\n\033[2J\r\u009b\u202e\u2066".getBytes(UTF_8)) {
      out.write(each);
    }

    assertThat(screen.toString(UTF_8))
        .isEqualTo("São 東京 😀\n\\u001b[2J\\u000d\\u009b\\u202e\\u2066");
  }

  @Test
  void aByteThatIsNotTextNeverPasses() {
    out.writeBytes(new byte[] {(byte) 0x9b, '2', 'J'});

    assertThat(screen.toString(UTF_8)).isEqualTo("\ufffd2J");
  }

  @Test
  void jsonWithEveryCharacterIsHarmlessAndReadsTheSame() {
    int[] all =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(point -> Character.getType(point) != Character.SURROGATE)
            .toArray();
    var text = new String(all, 0, all.length);

    out.print(Json.pretty(text));

    assertThat(screen.toString(UTF_8)).doesNotContainPattern("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");
    assertThat(Json.readReply(screen.toByteArray(), String.class).equals(text)).isTrue();
  }

  @Test
  void foreignTextCannotStartALine() {
    assertThat(Terminal.oneLine("no\nSaved.")).isEqualTo("no\\nSaved.");
  }
}
