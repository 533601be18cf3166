package latchkey.radius;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class SecretTest {
  private final Secret secret = new Secret("xyzzy5461".getBytes(UTF_8));

  @Test
  void readsTheExampleOfRfc2865Section71() throws Exception {
    Packet request =
        read(
            "010000380f403f9473978057bd83d5cb98f4227a01066e656d6f02120dbe708d93d413ce3196e43f782a0aee"
                + "0406c0a80110050600000003");
    Packet accept =
        read("0200002686fe220e7624ba2a1005f6bf9b55e0b20606000000010f06000000000e06c0a80103");

    assertThat(request.text(Attribute.USER_NAME)).isEqualTo("nemo");
    assertThat(request.integer(Attribute.NAS_PORT)).hasValue(3);
    assertThat(secret.password(request)).isEqualTo("arctangent");
    assertThat(secret.verifiesReply(accept, request)).isTrue();
  }

  @Test
  void signsTheExampleOfRfc5997Section61() {
    Packet status =
        secret.statusServer(0xda, HexFormat.of().parseHex("8a54f4686fb394c52866e302185d0623"));
    assertThat(HexFormat.of().formatHex(status.toBytes()))
        .isEqualTo("0cda00268a54f4686fb394c52866e302185d062350125a665e2e1e8411f3e243822097c84fa3");
  }

  @Test
  void aPasswordOfSeveralBlocksComesBack() {
    String password = "a".repeat(25);
    assertThat(secret.password(secret.accessRequest(1, new byte[16], password, List.of())))
        .isEqualTo(password);
  }

  @Test
  void aDisconnectIsAnsweredOnlyByAReplyWithItsSecret() {
    Packet request = secret.disconnectRequest(7, List.of(Attribute.text(Attribute.USER_NAME, "a")));
    var other = new Secret("other".getBytes(UTF_8));

    assertThat(secret.verifiesRequest(request)).isTrue();
    assertThat(secret.verifiesReply(secret.reply(request, Code.DISCONNECT_ACK, List.of()), request))
        .isTrue();
    assertThat(secret.verifiesReply(other.reply(request, Code.DISCONNECT_ACK, List.of()), request))
        .isFalse();
  }

  @Test
  void aPasswordEndsAtItsFirstZero() {
    assertThat(secret.password(secret.accessRequest(1, new byte[16], "typed\0old", List.of())))
        .isEqualTo("typed");
  }

  private static Packet read(String hex) throws MalformedPacketException {
    return Packet.read(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
  }
}
