package latchkey.radius;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TranscriptTest {
  @Test
  void everyAttributeIsKeptInOrderWhetherKnownOrNot() {
    assertThat(
            of(
                new Attribute(4, new byte[] {(byte) 192, 0, 2, 1}),
                Attribute.integer(42, -1),
                Attribute.text(25, "a"),
                Attribute.text(25, "b"),
                Attribute.vendor(9, Attribute.text(1, "disc-cause-ext=User Request")),
                Attribute.integer(200, 7)))
        .isEqualTo(
            "NAS-IP-Address=192.0.2.1 Acct-Input-Octets=4294967295 Class=\"a\" Class=\"b\""
                + " Vendor-9.1=\"disc-cause-ext=User Request\" Attr-200=\"%00%00%00%07\"");
  }

  @Test
  void aValueOfTheWrongShapeIsKeptAndCannotPassForAnotherAttribute() {
    assertThat(
            of(
                Attribute.text(32, "é%\"\n NAS-Port=1"),
                Attribute.text(5, "7"),
                new Attribute(26, new byte[] {0, 0, 0, 9, 1}),
                new Attribute(26, new byte[0])))
        .isEqualTo(
            "NAS-Identifier=\"%C3%A9%25%22%0A NAS-Port=1\" NAS-Port=\"7\""
                + " Attr-26=\"%00%00%00%09%01\" Attr-26=\"\"");
  }

  @Test
  void credentialsAreNamedButWithheld() {
    assertThat(
            of(
                Attribute.text(2, "hidden"),
                Attribute.text(80, "hidden"),
                Attribute.vendor(311, Attribute.text(16, "hidden"))))
        .isEqualTo(
            "User-Password=[withheld] Message-Authenticator=[withheld] Vendor-311.16=[withheld]");
  }

  private static String of(Attribute... attributes) {
    return Transcript.of(new Packet(Code.ACCOUNTING_REQUEST, 0, new byte[16], List.of(attributes)));
  }
}
