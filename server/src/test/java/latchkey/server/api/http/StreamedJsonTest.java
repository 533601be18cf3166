package latchkey.server.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.ByteArrayInputStream;
import latchkey.model.Refused;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamedJsonTest {
  @ParameterizedTest
  @ValueSource(strings = {"[1,2,3,4", "{\"a\":[{},{},{},{", "[[1,2,3],[1,2,3],[1"})
  void aBodyIsRefusedAtTheFirstItemPastALimit(String start) {
    assertThatExceptionOfType(Refused.class).isThrownBy(() -> check(start + " "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[1,2,3]", "{\"a\":[{},{},{}]}", "[[1,2,3],[1,2,3]]", "not json"})
  void anyOtherIsLeftToBeBound(String body) {
    assertThatNoException().isThrownBy(() -> check(body));
  }

  private static void check(String body) {
    StreamedJson.checkSize(new ByteArrayInputStream(body.getBytes(UTF_8)), 3, 12);
  }
}
