package latchkey.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import latchkey.api.Json;
import latchkey.api.RoleSpec;
import latchkey.api.files.EstateFiles;
import latchkey.api.files.Import;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class RecordTextTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyTextIsReadBackAsItWas(boolean json) throws IOException {
    var texts = new ArrayList<>(List.of("", "null", "~", "*", "1.10", "a: b", "a #b", "😀", "<<"));
    IntStream.range(0, 0x100).forEach(point -> texts.add(Character.toString(point)));
    var random = new Random(1);
    for (int n = 0; n < 500; n++) {
      int[] points = random.ints(4, 0, n % 2 == 0 ? 0x80 : 0xd800).toArray();
      texts.add(new String(points, 0, points.length));
    }
    List<RoleSpec> roles = texts.stream().map(RecordTextTest::role).toList();

    EstateFiles read = read(written(json, roles));

    assertThat(read.errors()).isEmpty();
    assertThat(read.request("id", true, List.of(), false, null).roles()).isEqualTo(roles);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListThatWasCutShortIsAnError(boolean json) throws IOException {
    String whole = written(json, List.of(role("a"), role("b"), role("c")));

    for (int length = 0; length <= whole.lastIndexOf(']'); length++) {
      String part = whole.substring(0, length);
      assertThat(read(part).errors()).as(part).isNotEmpty();
    }
  }

  private static RoleSpec role(String text) {
    return new RoleSpec(text, 1, List.of(RoleSpec.Rule.denying(text)));
  }

  private static String written(boolean json, List<RoleSpec> roles) {
    var text = new RecordText(json);
    var all = new StringBuilder(text.startList("roles"));
    for (RoleSpec role : roles) {
      all.append(text.records(List.of(Json.readReply(Json.write(role), JsonNode.class))));
    }
    return all.append(text.endList()).append(text.end()).toString();
  }

  private EstateFiles read(String text) throws IOException {
    return EstateFiles.read(List.of(Files.writeString(dir.resolve("a.yaml"), text)), Import.PLAIN);
  }
}
