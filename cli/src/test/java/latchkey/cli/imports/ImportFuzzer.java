package latchkey.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import latchkey.fuzz.Target;

/** A file is refused with its line, or gives records that {@code apply} takes. */
public final class ImportFuzzer implements Target {
  /** The first byte of an input chooses which of these it is read as. */
  private static final List<String> NAMES =
      List.of(
          "campus.conf",
          "patterns.conf",
          "acls.conf",
          "gaps.conf",
          "devices.csv",
          "sets.json",
          "sets.tf");

  @Override
  public List<byte[]> seeds() {
    return NAMES.stream()
        .map(it -> ((char) NAMES.indexOf(it) + Imported.resource(it).text()).getBytes(UTF_8))
        .toList();
  }

  @Override
  public void take(byte[] input) {
    if (input.length == 0) {
      return;
    }
    String name = NAMES.get(Math.floorMod(input[0], NAMES.size()));
    List<Source> files = List.of(Source.of(name, Arrays.copyOfRange(input, 1, input.length)));
    try {
      Imported.applied(
          name.endsWith(".conf")
              ? TacPlusImport.of(files, Imported.on(input[0] < 0 ? "asa" : "ios"))
              : IseImport.of(files, Imported.on("ios")));
    } catch (BadFileException e) {
      assertThat(e.getMessage()).matches("(?s)" + name + ":[1-9][0-9]*: .*");
    }
  }
}
