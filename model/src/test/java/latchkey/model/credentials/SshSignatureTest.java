package latchkey.model.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import latchkey.model.Refused;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

class SshSignatureTest {
  private static final String PURPOSE = "a-purpose";
  private static final byte[] MESSAGE = "a message".getBytes(UTF_8);

  @ParameterizedTest
  @CsvFileSource(resources = "/ssh-signatures.csv")
  void aSignatureHoldsForItsKeyPurposeAndMessageAlone(
      String line, String fingerprint, String base64, String claim) {
    SshKey key = SshKey.parse(" " + line + "\r\n");
    SshSignature signature = parse(Base64.getDecoder().decode(base64)).orElseThrow();

    assertThat(key.line()).isEqualTo(line);
    assertThat(key.fingerprint()).isEqualTo(fingerprint);
    assertThat(signature.key().isTheSameAs(key)).isTrue();
    assertThat(signature.signs(PURPOSE, MESSAGE)).isEqualTo(!claim.equals("untouched"));
    assertThat(signature.hasVerifiedItsUser()).isEqualTo(claim.equals("verified"));
    assertThat(signature.signs("git", MESSAGE)).isFalse();
    assertThat(signature.signs(PURPOSE, "another".getBytes(UTF_8))).isFalse();
  }

  /** The third bit is the one by which a hardware key would claim to have verified its user. */
  @ParameterizedTest
  @CsvFileSource(resources = "/ssh-signatures.csv")
  void noChangedOrShortenedSignatureHolds(String line, String fingerprint, String base64) {
    byte[] whole = Base64.getDecoder().decode(base64);
    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= 4;

      assertThat(parse(changed).filter(it -> it.signs(PURPOSE, MESSAGE))).as("%d", at).isEmpty();
      assertThat(parse(Arrays.copyOf(whole, at))).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "-----BEGIN OPENSSH PRIVATE KEY----- | That is a private key",
        "from=\"10.0.0.1\" ssh-ed25519 AAAA | with no options",
        "ssh-dss AAAA | It begins with one of: ssh-ed25519",
        "ssh-ed25519 | is the line in a .pub file",
        "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIA== | is damaged",
        "ssh-ed25519 not*base64 | is damaged",
        "ssh-rsa AAAAB3NzaC1yc2EAAAADAQABAAAAAQc= | at least 2048 bits"
      })
  void aLineThatIsNoUsableKeySaysWhy(String line, String why) {
    assertThatThrownBy(() -> SshKey.parse(line))
        .isInstanceOf(Refused.class)
        .hasMessageContaining(why);
  }

  private static Optional<SshSignature> parse(byte[] bytes) {
    return SshSignature.parse(
        "-----BEGIN SSH SIGNATURE-----\r\n"
            + Base64.getMimeEncoder().encodeToString(bytes)
            + "\r\n-----END SSH SIGNATURE-----\r\n");
  }
}
