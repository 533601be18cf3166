package latchkey.server.api.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import latchkey.api.Replay;
import latchkey.audit.Census;
import latchkey.audit.Tally;
import latchkey.model.Prefix;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.EstateEditor;
import latchkey.model.estate.Principal;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.Conditions;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Rights;
import latchkey.model.policy.Role;
import latchkey.wire.Bytes;
import org.junit.jupiter.api.Test;

/** Whatever a replay skips or remembers, it finds what judging each record would. */
class TrialTest {
  private static final List<String> USERS = List.of("u0", "u1", "u2", "u3");
  private static final List<String> DEVICES = List.of("d0", "d1", "d2", "d3");
  private static final List<String> COMMANDS = List.of("show clock <cr>", "ping 1 <cr>", "reload");
  private static final List<String> OUTCOMES = List.of("", "ok");
  private static final List<String> GROUPS = List.of("g0", "g1", "g2");

  private SplittableRandom random = new SplittableRandom(0);

  @Test
  void itCountsEachCommandWhoseAnswerChangesOnce() {
    long changes = 0;
    for (int seed = 0; seed < 1000; seed++) {
      random = new SplittableRandom(seed);
      Estate before = edited(Estate.EMPTY, IntStream.range(0, 16).mapToObj(this::edit).toList());
      Estate after =
          edited(before, random.ints(1 + random.nextInt(2), 0, 16).mapToObj(this::edit).toList());

      Replay found =
          new Trial(before, after, 0)
              .since(
                  0,
                  (census, reader) -> {
                    reader.accept(everythingIn(census));
                    return completedFuture(List.of());
                  })
              .join();

      assertThat(found.newlyDenied()).as("seed " + seed).isEqualTo(onlyBy(before, after));
      assertThat(found.newlyPermitted()).as("seed " + seed).isEqualTo(onlyBy(after, before));
      changes += found.newlyDenied();
    }
    assertThat(changes).isGreaterThan(1000);
  }

  private static long onlyBy(Estate one, Estate other) {
    long count = 0;
    for (String user : USERS) {
      for (String device : DEVICES) {
        count +=
            COMMANDS.stream()
                .filter(it -> permits(one, user, device, it) && !permits(other, user, device, it))
                .count();
      }
    }
    return count;
  }

  private static boolean permits(Estate estate, String user, String device, String command) {
    Rights rights = estate.rights(user, device, Occasion.at(0));
    return rights != null && rights.permits(command);
  }

  /** Each command once, with a record of its permit and one of its accounting. */
  private static Tally everythingIn(Census census) {
    var rows = new ArrayList<int[]>();
    for (int number = 0; number < 4 * 4 * 3 * 2; number++) {
      int[] row = {number % 4, number / 4 % 4, number / 16 % 3, number / 48, 1};
      if ((census.users().isEmpty() || census.users().contains(USERS.get(row[0])))
          && (census.devices().isEmpty() || census.devices().contains(DEVICES.get(row[1])))) {
        rows.add(row);
      }
    }
    long[] columns =
        IntStream.range(0, 5 * rows.size())
            .mapToLong(at -> rows.get(at % rows.size())[at / rows.size()])
            .toArray();
    return new Tally(USERS, DEVICES, COMMANDS, OUTCOMES, columns, 0, 0);
  }

  /** The numbers 0 to 15 stand for four users, devices, roles and grants. */
  private Edit edit(int number) {
    int which = number % 4;
    return switch (number / 4) {
      case 0 ->
          new Edit.PutPrincipal(
              new Principal(USERS.get(which), Principal.Kind.JOB, some(GROUPS), false));
      case 1 ->
          new Edit.PutDevice(
              new Device(
                  DEVICES.get(which),
                  Prefix.ofIpv4(which),
                  Platform.IOS,
                  "west",
                  some(GROUPS),
                  List.of(new Bytes(new byte[1])),
                  true,
                  0,
                  false));
      case 2 ->
          new Edit.PutRole(
              new Role(
                  "r" + which,
                  1,
                  some(List.of("show .*", "ping .*", "reload", ".*")).stream()
                      .map(
                          it ->
                              random.nextInt(8) == 0 ? Role.Rule.veto(it) : new Role.Rule(true, it))
                      .toList()));
      default ->
          new Edit.PutGrant(
              new Grant(
                  "grant" + which,
                  some(GROUPS),
                  some(GROUPS),
                  "r" + random.nextInt(4),
                  random.nextInt(4) == 0 ? some(USERS) : List.of(),
                  random.nextInt(4) == 0 ? some(DEVICES) : List.of(),
                  List.of(),
                  Conditions.NONE,
                  Optional.empty(),
                  Optional.empty()));
    };
  }

  private List<String> some(List<String> all) {
    return all.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private static Estate edited(Estate estate, List<Edit> edits) {
    var editor = new EstateEditor(estate);
    edits.forEach(editor::apply);
    return editor.done();
  }
}
