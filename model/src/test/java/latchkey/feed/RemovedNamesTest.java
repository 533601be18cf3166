package latchkey.feed;

import static latchkey.feed.NameStory.edit;
import static latchkey.feed.NameStory.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import latchkey.model.credentials.JobKey;
import latchkey.model.estate.Account;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Principal;
import latchkey.model.platforms.Platform;
import latchkey.wire.Level;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a removed principal or device leaves for good. */
class RemovedNamesTest {
  /** Two walks can give the same object only if the table keeps it. */
  @ParameterizedTest
  @ValueSource(ints = {Level.OLDEST_SERVED, Level.NEWEST})
  void aViewKeepsOnlyBytesOfThemFromTheUpgrade(int level) {
    var job = new Principal("job", Principal.Kind.JOB, List.of(), false);
    JobKey.Stored key = JobKey.generate("job", new Random(1)).stored();
    var mirror = new Mirror();
    mirror.step(new Delta.Raised(level));
    mirror.step(new Delta.Edited(new Account(job, Optional.empty(), List.of(key)).edits()));
    mirror.step(edit(put("box", NameStory.X, Platform.IOS, "west")));

    mirror.step(edit(new Edit.RemovePrincipal("job"), new Edit.RemoveDevice("box")));

    mirror.step(new Delta.Raised(Level.NEWEST));
    View view = mirror.view();
    assertThat(valuesIn(view)).hasSizeGreaterThan(6).isEqualTo(valuesIn(view));
    assertThat(valuesIn(view)).zipSatisfy(valuesIn(view), (a, b) -> assertThat(a).isNotSameAs(b));
  }

  private static List<Object> valuesIn(View view) {
    return ViewTable.ALL.stream().<Object>flatMap(it -> it.in().apply(view).values()).toList();
  }
}
