package latchkey.store;

import java.util.List;
import java.util.Optional;
import latchkey.model.Line;
import latchkey.model.Refusal;

/**
 * Some of a shard's logins. Ask again after {@code next} unless it is 0, even if there are none.
 *
 * @param bars on the first page, some lines whose bar has outlived all their logins
 */
public record LoginPage(List<Listed> logins, List<Line> bars, long next) {
  /** A login, and why commands are denied on its line if they are. */
  public record Listed(Login login, boolean revoked, Optional<Refusal> lineRefusal) {}
}
