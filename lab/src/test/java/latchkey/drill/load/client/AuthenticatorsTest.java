package latchkey.drill.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.config.LabFile;
import latchkey.drill.load.client.Authenticators.Code;
import org.junit.jupiter.api.Test;

class AuthenticatorsTest {
  /** The key of RFC 6238's test vectors. */
  private static final String SECRET = "GEZDGNBVGY3TQOJQGEZDGNBVGY3TQOJQ";

  private final Authenticators authenticators =
      new Authenticators(List.of(new LabFile.Engineer("alice", "", SECRET, "operator")));

  @Test
  void eachStepIsGivenOutOnce() {
    assertThat(authenticators.next(0, 59_000)).contains(new Code(1, "287082"));
    assertThat(authenticators.next(0, 59_000)).contains(new Code(2, "359152"));
    assertThat(authenticators.next(0, 59_000)).isEmpty();
    assertThat(authenticators.next(0, 70_000)).contains(new Code(3, "969429"));
  }

  @Test
  void digitsThatTheNextStepRepeatsAreNotUsed() {
    assertThat(authenticators.next(0, 62_075_368L * 30_000 + 15_000)).isEmpty();
  }
}
