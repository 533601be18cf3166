package latchkey.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.model.Names;
import latchkey.model.estate.Estate;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Rights;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares an import with what tac_plus F4.0.4.28 answered, as {@code scripts/record_tac_plus.py}
 * recorded it.
 */
class TacPlusAgreesTest {
  private static final List<String> COMMANDS =
      Imported.resource("commands.txt").text().lines().toList();

  /** A user, and its last {@code cmd} so far. */
  private static final Pattern BLOCK = Pattern.compile("(?s)user = (\\S+)(?:.* cmd = (\\S+))?");

  @ParameterizedTest
  @ValueSource(strings = {"campus", "nested", "acls"})
  void whatIsTranslatedWholeGetsTheSameAnswers(String name) {
    assertThat(deniedMore(name, "ios")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"patterns", "gaps", "generated"})
  void eachDifferenceIsADenialByABlockThatIsInTheList(String name) {
    List<String> lines = Imported.resource(name + ".conf").text().lines().toList();
    var listed = new TreeSet<String>();
    for (Translation.Gap gap : translated(name, "ios").gaps()) {
      String above = String.join("\n", lines.subList(0, gap.place().line()));
      Matcher block = BLOCK.matcher(above.substring(Math.max(0, above.lastIndexOf("user = "))));
      if (block.lookingAt() && !gap.what().matches("(This never matches|As in tac_plus).*")) {
        boolean ofTheUser =
            block.group(2) == null || gap.what().matches("(This user|Other users).*");
        listed.add(block.group(1) + " " + (ofTheUser ? "" : block.group(2) + " "));
      }
    }

    assertThat(deniedMore(name, "ios")).allMatch(it -> listed.stream().anyMatch(it::startsWith));
    assertThat(listed).hasSizeLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"campus", "patterns", "generated"})
  void whereADeviceMayNotEndItsCommandsNothingMoreIsPermitted(String name) {
    assertThat(deniedMore(name, "asa")).isNotEmpty();
  }

  /** Each user and command name with fewer permits than before. It fails if one may do more. */
  private static Set<String> deniedMore(String name, String platform) {
    Estate estate = Imported.applied(translated(name, platform));
    var users = new TreeSet<String>();
    var gained = new ArrayList<String>();
    int permits = 0;
    for (String row : Imported.resource(name + ".answers").text().lines().toList()) {
      String[] cells = row.split(" ", -1);
      Rights rights = estate.rights(Names.fold(cells[0]), cells[1], Occasion.at(0));
      int was = cells[2].equals("-") ? -1 : Integer.parseInt(cells[2]);
      int is = rights == null ? -1 : rights.privilege();
      assertThat(is).as("the shell of " + cells[0]).isLessThanOrEqualTo(was);
      assertThat(cells[3]).hasSize(COMMANDS.size());
      for (int at = 0; at < COMMANDS.size(); at++) {
        boolean before = cells[3].charAt(at) == 'y';
        boolean now = rights != null && rights.permits(COMMANDS.get(at) + " <cr>");
        permits += now ? 1 : 0;
        if (now && !before) {
          gained.add(cells[0] + ": " + COMMANDS.get(at));
        } else if (now != before || is != was) {
          users.add(cells[0] + " " + COMMANDS.get(at).split(" ", 2)[0] + " ");
        }
      }
    }
    assertThat(gained).isEmpty();
    assertThat(permits).isGreaterThan(COMMANDS.size() / 2);
    return users;
  }

  private static Translation translated(String name, String platform) {
    return TacPlusImport.of(List.of(Imported.resource(name + ".conf")), Imported.on(platform));
  }
}
