package latchkey.drill.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import latchkey.drill.workload.Fault;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private static final Call CALL = new Call(1, -5_000, 20, 900, Answer.YES, 200, "", "token:1", 0);
  private static final Entry SESSION =
      new Session(
          false,
          0,
          "sign-in:1",
          0,
          Session.Protocol.RADIUS,
          2,
          "10.0.0.1",
          "7",
          List.of(CALL),
          List.of(new Exchange(Exchange.Kind.REDEEM, 0, 1, 3, 100, 5, 60, Answer.NO, "revoked")),
          "alice+1",
          true,
          "alice");
  private static final Entry CHANGE =
      new Change(
          Change.Origin.FLOOD, List.of(Mark.revoke(Mark.Subject.TOKEN, "token:1")), List.of(CALL));

  @TempDir Path dir;

  @Test
  void thePartsOfOneRunReadAsOneHistory() throws IOException {
    var history = History.open(List.of(write("a", 7, SESSION), write("b", 7, CHANGE)));

    assertThat(history.run()).isEqualTo(run(7));
    assertThat(entries(history)).containsExactly(SESSION, CHANGE);
  }

  @Test
  void aSearchIsKept() throws IOException {
    var search =
        new Search(
            3,
            List.of("east"),
            List.of(new Search.Found(new Trace(Trace.Kind.MINT, "token:1"), 1)),
            5);
    assertThat(entries(History.open(List.of(write("a", 7, search))))).containsExactly(search);
  }

  @Test
  void partsOfDifferentRunsAreRefused() throws IOException {
    var files = List.of(write("a", 7, SESSION), write("b", 8, CHANGE));

    assertThatThrownBy(() -> History.open(files)).hasMessageContaining("different runs");
  }

  @Test
  void aFileCutShortAnywhereIsRefused() throws IOException {
    byte[] whole = Files.readAllBytes(write("a", 7, SESSION));
    for (int length = 0; length < whole.length; length++) {
      Path cut = Files.write(dir.resolve("cut"), Arrays.copyOf(whole, length));

      assertThatThrownBy(() -> entries(History.open(List.of(cut))))
          .hasMessageContaining("did not finish");
    }
  }

  @Test
  void aLaterVersionIsRefused() throws IOException {
    Path file = write("a", 7, SESSION);
    byte[] bytes = Files.readAllBytes(file);
    bytes[7] = Level.NEWEST + 1;
    Files.write(file, bytes);

    assertThatThrownBy(() -> History.open(List.of(file)))
        .hasMessageContaining("version " + bytes[7]);
  }

  @Test
  void aFileOfTheFirstReleaseOpens() throws IOException {
    Path file =
        Files.write(
            dir.resolve("old"),
            HexFormat.of()
                .parseHex(
                    "4c4b4448000000010000002508746573740280897a0e000202040608020877657374000002086c65"
                        + "6166086e786f73000000000030000000127369676e2d696e3a310004041031302e302e302e310237"
                        + "02028f4e28880e009003000e746f6b656e3a310000000000190604000100021c776573742d646972"
                        + "6563746f72790204060800000000"));
    var history = History.open(List.of(file));
    assertThat(history.run().devices())
        .containsExactly(new Run.Device("leaf", "nxos", 0, false, false));
    assertThat(entries(history))
        .containsExactly(
            new Session(
                false,
                0,
                "sign-in:1",
                0,
                Session.Protocol.RADIUS,
                2,
                "10.0.0.1",
                "7",
                List.of(CALL),
                List.of(),
                "",
                false,
                ""),
            new FaultSpan(
                Fault.Action.KILL,
                0,
                -1,
                false,
                List.of("west-directory"),
                1,
                2,
                3,
                4,
                Optional.empty()));
  }

  private Path write(String name, long startEpochUs, Entry entry) throws IOException {
    try (var writer = new HistoryWriter(dir.resolve(name), run(startEpochUs))) {
      writer.add(entry);
      writer.finish();
    }
    return dir.resolve(name);
  }

  private static Run run(long startEpochUs) {
    return new Run(
        "test",
        1,
        1_000_000,
        startEpochUs,
        0,
        1,
        new Run.Limits(1, 2, 3, 4, 5),
        List.of("west"),
        List.of(),
        List.of(),
        List.of(),
        List.of("show clock"));
  }

  private static List<Entry> entries(History history) {
    var entries = new ArrayList<Entry>();
    history.forEach(entries::add);
    return entries;
  }
}
