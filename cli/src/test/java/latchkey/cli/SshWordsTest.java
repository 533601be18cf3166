package latchkey.cli;

import static latchkey.cli.SshWords.Program.SCP;
import static latchkey.cli.SshWords.Program.SSH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SshWordsTest {
  @Test
  void optionsMayBeJoinedAndFollowTheDeviceButNotTheCommand() {
    SshWords words = parse(SSH, "-vtp22 --ca a core -o --ca -J b show -l --ca c");

    assertThat(words.ours()).containsExactly("--ca=a");
    assertThat(words.options()).containsExactly("-v", "-t", "-p", "22", "-o", "--ca", "-J", "b");
    assertThat(words.operands()).containsExactly("core", "show", "-l", "--ca", "c");
    assertThat(parse(SSH, "core -- -v").operands()).containsExactly("core", "-v");
  }

  @Test
  void scpHasOtherLettersAndManyOperands() {
    SshWords words = parse(SCP, "-pO -P 22 a b core: --ca c");

    assertThat(words.options()).containsExactly("-p", "-O", "-P", "22");
    assertThat(words.operands()).containsExactly("a", "b", "core:");
  }

  @Test
  void aMissingValueIsNamed() {
    assertThatThrownBy(() -> parse(SSH, "core -vp")).hasMessage("-p needs a value");
    assertThatThrownBy(() -> parse(SSH, "core --ca")).hasMessage("--ca needs a value");
  }

  @ParameterizedTest
  @CsvSource({
    "core, true",
    "Alice@core, true",
    "alice+3fh8c2mw@core, true",
    "-l alice core, true",
    "ssh://alice@core:22, true",
    "bob@core, false",
    "-lbob core, false"
  })
  void aTargetMayNameOnlyTheTokensOwner(String line, boolean allowed) {
    SshTarget target = SshTarget.of(parse(SSH, line));

    assertThat(target.device()).isEqualTo("core");
    assertThat(target.allows("alice+k7m2q9xd")).isEqualTo(allowed);
  }

  @Test
  void anyWordsAreRefusedOrMeanTheSameWhenPassedOn() {
    List<String> pieces = List.of("-", "-", " ", " ", "p", "v", "l", "--ca", "@", "+", "_", "=");
    var random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      var line = new StringBuilder();
      random.ints(random.nextInt(12), 0, pieces.size()).forEach(n -> line.append(pieces.get(n)));
      SshWords.Program program = random.nextBoolean() ? SSH : SCP;
      SshWords words;
      try {
        words = parse(program, line.toString());
      } catch (IllegalArgumentException refusal) {
        assertThat(refusal).hasMessageFindingMatch("needs a value|not the letter");
        continue;
      }
      var again = new ArrayList<>(words.ours());
      List.of(words.options(), List.of("--"), words.operands()).forEach(again::addAll);
      assertThat(SshWords.parse(program, again, "--ca"::equals)).as("%s", line).isEqualTo(words);
      if (!words.operands().isEmpty()) {
        SshTarget target = SshTarget.of(words);
        assertThat(target.allows("alice")).isEqualTo(target.user().isEmpty());
      }
    }
  }

  private static SshWords parse(SshWords.Program program, String line) {
    return SshWords.parse(program, List.of(line.split(" ", -1)), "--ca"::equals);
  }
}
