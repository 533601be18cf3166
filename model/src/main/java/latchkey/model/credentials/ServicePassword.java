package latchkey.model.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.random.RandomGenerator;
import latchkey.model.Digest;
import latchkey.model.marks.Subject;
import latchkey.model.names.LoginName;
import latchkey.wire.Bytes;

/**
 * The one kind of password that works more than once. It has a {@link Token}'s form, so it fits
 * every device and is masked wherever tokens are. The directory keeps it as it does a job's key.
 */
public record ServicePassword(String service, Token secret) {
  public static ServicePassword generate(String service, RandomGenerator random) {
    return new ServicePassword(service, Token.forAService(random));
  }

  public static Optional<ServicePassword> parse(String service, String text) {
    return Token.parse(text).filter(Token::isAServices).map(it -> new ServicePassword(service, it));
  }

  /** With no expiry. */
  public JobKey.Stored stored() {
    return new JobKey.Stored(serial(), new Bytes(Digest.sha256(secret.text().getBytes(UTF_8))));
  }

  public Subject subject() {
    return Subject.key(service, serial());
  }

  public LoginName loginName() {
    return LoginName.ofPassword(service, serial());
  }

  private long serial() {
    return Digest.of("serial " + secret.text()).high() | 1;
  }
}
