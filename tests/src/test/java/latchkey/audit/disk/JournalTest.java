package latchkey.audit.disk;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.audit.Batch;
import latchkey.audit.Extent;
import latchkey.audit.Packer;
import latchkey.audit.Piece;
import latchkey.audit.Ranges;
import latchkey.audit.Records;
import latchkey.audit.Stored;
import latchkey.feed.View;
import latchkey.linux.Syncs;
import latchkey.restore.AuditSources;
import latchkey.restore.Basis;
import latchkey.restore.LaterRecords;
import latchkey.runtime.Patience;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several servers' segments on one member, whose power fails. */
class JournalTest {
  private static final int SERVERS = 5;
  private static final Space.Gauge ROOMY = _ -> new Space(900, 1000);

  private final Path dir;
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private final Journal journal;
  private final Inflow inflow;
  private final List<Packer> packers =
      IntStream.range(0, SERVERS)
          .<Packer>mapToObj(it -> new StreamPacker(nameOf(it), 1 << 30, Runnable::run, _ -> {}))
          .toList();
  private final List<Stored> sent = new ArrayList<>();

  JournalTest(@TempDir Path dir) {
    this.dir = dir;
    journal = new Journal(dir);
    inflow =
        new Inflow(new Catalogue(dir), new Room(dir, ROOMY, System::nanoTime), journal, writer);
    inflow.shareSyncs();
  }

  @AfterEach
  void stop() {
    Syncs.delayBy(() -> {});
    writer.close();
  }

  @Test
  void batchesThatComeTogetherShareOneSync() {
    sendTogether();
    Thread own = CompletableFuture.supplyAsync(Thread::currentThread, writer).join();
    var syncs = new AtomicInteger();
    Syncs.delayBy(() -> syncs.addAndGet(own.equals(Thread.currentThread()) ? 1 : 0));

    assertThat(sendTogether()).containsOnly(true);

    assertThat(syncs).hasValue(1);
  }

  @Test
  void whatWasAcknowledgedOutlivesTheLossOfAllThatWasNotSynced() throws IOException {
    for (int round = 0; round < 3; round++) {
      sendTogether();
    }
    cut(0, 0);
    cut(1, 30);
    Files.write(segment(2), new byte[(int) Files.size(segment(2))]);

    assertThat(heldAfterAStart()).isEqualTo(Extent.of(sent).ranges());
    assertThat(journals()).isEmpty();
  }

  @Test
  void aRestoreFindsInTheJournalWhatAMemberThatNeverStartsAgainHadNotSynced() throws IOException {
    String fields = "\"event\":\"change\",\"outcome\":\"ok\",\"request_id\":\"r\",\"index\":\"5\"";
    Piece piece = packers.getFirst().add(Batch.of(List.of(Records.of("s0", "a", 1, 1000, fields))));
    Files.createFile(segment(0));
    journal.commit(List.of(new JournalEntry(nameOf(0), 0, piece.bytes())));
    var sources = new AuditSources(new LaterRecords(new Basis(View.EMPTY), 0));

    assertThat(sources.read(dir)).as("damaged files").isEmpty();

    assertThat(sources.records().newestIndex()).isEqualTo(5);
    assertThat(segment(0)).isEmptyFile();
  }

  @Test
  void aSettledFileGoesAndTheNextCarriesOn() throws IOException {
    sendTogether();
    journal.settle(true);
    assertThat(journals()).isEmpty();
    long synced = Files.size(segment(0));
    sendTogether();
    cut(0, synced);

    assertThat(heldAfterAStart()).isEqualTo(Extent.of(sent).ranges());
  }

  @Test
  void itBringsBackNoDeletedSegmentAndLeavesNoHoleInAnEmptiedOne() throws IOException {
    sendTogether();
    journal.settle(true);
    sendTogether();
    Files.delete(segment(0));
    cut(1, 0);

    new Journal(dir).recover();

    assertThat(segment(0)).doesNotExist();
    assertThat(segment(1)).isEmptyFile();
  }

  @Test
  void aSegmentThatHasGoneFailsNoOthersBatch() throws IOException {
    sendTogether();
    Files.delete(segment(1));

    assertThat(sendTogether()).containsExactly(true, false, true, true, true);
  }

  @Test
  void nothingIsCommittedToAJournalThatHasBeenTakenAway() throws IOException {
    var entries = List.of(new JournalEntry(nameOf(0), 0, new byte[1]));
    assertThat(journal.commit(entries)).isTrue();
    Files.delete(journals().getFirst());

    assertThat(journal.commit(entries)).isFalse();
    journal.settle(false);
    assertThat(journal.commit(entries)).isTrue();
  }

  @Test
  void aJournalThatIsTornOrDamagedAtAnyByteGivesTheWholeCommitsBeforeThat() throws IOException {
    sendTogether();
    sendTogether();
    byte[] padded = Files.readAllBytes(journals().getFirst());
    List<JournalEntry> entries = JournalEntry.decode(padded);
    int first = JournalEntry.encode(entries.subList(0, SERVERS)).limit();
    int second = JournalEntry.encode(entries.subList(SERVERS, 2 * SERVERS)).limit();
    byte[] whole = Arrays.copyOf(padded, first + second);

    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = padded.clone();
      damaged[at] ^= 0x40;
      int expected = at < first ? 0 : SERVERS;
      assertThat(JournalEntry.decode(Arrays.copyOf(whole, at))).hasSize(expected);
      assertThat(JournalEntry.decode(damaged)).hasSize(expected);
    }
  }

  /** One record from each server, while the writer is busy. Says which were acknowledged. */
  private List<Boolean> sendTogether() {
    var free = new CompletableFuture<Void>();
    CompletableFuture.runAsync(() -> {}, writer).join();
    writer.execute(free::join);
    var replies = new ArrayList<CompletableFuture<Boolean>>();
    int seq = sent.size() / SERVERS + 1;
    for (int server = 0; server < SERVERS; server++) {
      sent.add(Records.of("s" + server, "a", seq, 1000 + seq, Records.command("bob", "r1")));
      var piece = packers.get(server).add(Batch.of(List.of(sent.getLast())));
      replies.add(inflow.append(piece, false).handle((_, failure) -> failure == null));
    }
    free.complete(null);
    return replies.stream().map(CompletableFuture::join).toList();
  }

  private Ranges heldAfterAStart() throws IOException {
    try (var shelf = new Shelf(dir, 1 << 30, ROOMY)) {
      shelf.start(new Retention() {});
      Patience.await(
          Duration.ofSeconds(30),
          () -> shelf.stock().handle((stock, _) -> stock != null).join(),
          () -> "the folder was not read");
      return shelf.stock().join().held();
    }
  }

  private void cut(int server, long length) throws IOException {
    try (var file = FileChannel.open(segment(server), WRITE)) {
      file.truncate(length);
    }
  }

  private List<Path> journals() throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files.filter(it -> it.getFileName().toString().startsWith(".journal-")).toList();
    }
  }

  private Path segment(int server) {
    return dir.resolve(nameOf(server));
  }

  private static String nameOf(int server) {
    return "audit-s" + server + "-a-000000000001.jsonl.zst";
  }
}
