package latchkey.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.Random;
import latchkey.model.Passwords;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.junit.jupiter.api.Test;

class SodiumTest {
  private final Random random = new Random(1);

  @Test
  void itGivesTheHashThatEarlierReleasesStored() {
    var salt = new byte[16];
    byte[] hash = Sodium.argon2id("pässword".getBytes(UTF_8), salt, 2, 19_456, 32);

    assertThat(Passwords.hash("pässword", salt))
        .endsWith('$' + Base64.getEncoder().withoutPadding().encodeToString(hash));
  }

  @Test
  void hashesOfEveryShapeMatchTheirOwnPasswordAlone() {
    for (int i = 0; i < 300; i++) {
      String password = "\0é😀x".repeat(random.nextInt(3) * random.nextInt(100));
      int lanes = random.nextInt(4) == 0 ? 2 : 1;
      int memoryKib = random.nextInt(8 * lanes, 100);
      int passes = random.nextInt(1, 5);
      var salt = new byte[random.nextInt(4) == 0 ? 9 : 16];
      random.nextBytes(salt);
      var generator = new Argon2BytesGenerator();
      generator.init(
          new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
              .withMemoryAsKB(memoryKib)
              .withIterations(passes)
              .withParallelism(lanes)
              .withSalt(salt)
              .build());
      var hash = new byte[random.nextInt(16, 100)];
      generator.generateBytes(password.getBytes(UTF_8), hash);
      var base64 = Base64.getEncoder();
      String phc =
          "$argon2id$v=19$m=%d,t=%d,p=%d$%s$%s"
              .formatted(
                  memoryKib,
                  passes,
                  lanes,
                  base64.encodeToString(salt),
                  base64.encodeToString(hash));

      assertThat(Passwords.matches(password, phc, Sodium::argon2id)).as(phc).isTrue();
      assertThat(Passwords.matches(password + "y", phc, Sodium::argon2id)).as(phc).isFalse();
    }
  }
}
