package latchkey.store;

import java.util.List;
import java.util.Optional;
import latchkey.model.Refusal;

/** Some of a shard's logins. Ask again after {@code next} unless it is 0. */
public record LoginPage(List<Listed> logins, long next) {
  /** A login, and why commands are denied on its line if they are. */
  public record Listed(Login login, boolean revoked, Optional<Refusal> lineRefusal) {}
}
