package latchkey.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.exc.MismatchedInputException;

class NeverNullTest {
  @ParameterizedTest
  @ValueSource(classes = {ChangesRequest.class, ResealRequest.class, UpgradeRequest.class})
  void aDryRunIsTrueOrFalseOrLeftOut(Class<?> shape) {
    assertThat(read("{}", shape)).hasFieldOrPropertyWithValue("dryRun", false);
    assertThat(read("{\"dry_run\": true}", shape)).hasFieldOrPropertyWithValue("dryRun", true);
    for (String bad : new String[] {"null", "0", "\"\"", "[]"}) {
      assertThatThrownBy(() -> read("{\"dry_run\": " + bad + "}", shape))
          .isInstanceOf(MismatchedInputException.class);
    }
  }

  private static @Nullable Object read(String json, Class<?> shape) {
    return Json.readRequest(new ByteArrayInputStream(json.getBytes(UTF_8)), shape);
  }
}
