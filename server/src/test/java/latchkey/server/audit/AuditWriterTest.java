package latchkey.server.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import latchkey.audit.Batch;
import latchkey.audit.Health;
import latchkey.audit.Stored;
import latchkey.link.NettyLoop;
import latchkey.server.Recorder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

class AuditWriterTest {
  private final List<Batch> batches = new CopyOnWriteArrayList<>();
  @AutoClose private final NettyLoop loop = new NettyLoop("audit");
  private Health.Room room = Health.Room.OK;

  @Test
  void aRecordHasItsFieldsAndThenItsNumber() throws IOException {
    try (var audit = open()) {
      audit.record("account", "user", "alice", "port", "").join();
      assertThat(lines().getFirst().replaceFirst("\\d{4}-.{14}\\.\\d{3}Z", "T").replace(run(), "R"))
          .isEqualTo(
              """
              {"v":1,"time":"T","server":"west-server-0","event":"account","user":"alice","run":"R","seq":"1"}\
              """);
    }
  }

  @Test
  void aUsersTextStaysOneValueOnOnePrintableLine() throws IOException {
    String text = "a\"},\n{\"event\":\"mark\"}\r\u001b[2J\177\u009b\u2028é\ud800";
    try (var audit = open()) {
      audit.record("account", "user", text).join();
    }
    assertThat(lines()).singleElement().asString().matches("[ -~]+");
    assertThat(JsonMapper.shared().readTree(lines().getFirst()).get("user").asString())
        .isEqualTo(text);
  }

  @Test
  void everyCharacterIsEscapedAsJacksonWouldAndSoAsEarlierReleasesDid() throws IOException {
    var jackson = JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
    String text =
        IntStream.range(0, 0x3000).mapToObj(Character::toString).collect(Collectors.joining());
    try (var audit = open()) {
      audit.record("account", "port", text).join();
    }
    assertThat(lines().getFirst())
        .contains(",\"port\":" + jackson.writeValueAsString(text).replace("\177", "\\u007F") + ',');
  }

  @Test
  void aRecorderWritesAndMasksAsTheOtherCallsDo() throws IOException {
    List<String> commands =
        List.of("show version", "username bob password 0 hunter2", "say \"é\"\t\\", "");
    try (var audit = open()) {
      audit.stampWith(() -> 1_800_000_000_007L);
      Recorder recorder = audit.recorder(Runnable::run);
      for (String command : commands) {
        audit.record("account", "record", "command", "device", "r1", "command", command).join();
        byte[] packet = ("??" + command + "?").getBytes(UTF_8);
        var kept = new CompletableFuture<Boolean>();
        recorder.begin("account");
        recorder.word("record", "command");
        recorder.field("device", "r1");
        recorder.field("command", packet, 2, packet.length - 1);
        assertThat(recorder.end((tag, yes) -> kept.complete(yes && tag == 7), 7)).isTrue();
        assertThat(kept.join()).isTrue();
      }
    }
    List<String> unnumbered = lines().stream().map(it -> it.replaceAll(",.run.*", "")).toList();
    assertThat(unnumbered).hasSize(8).noneMatch(it -> it.contains("hunter2"));
    assertThat(unnumbered.getFirst()).contains("2027-01-15T08:00:00.007Z");
    for (int i = 0; i < unnumbered.size(); i += 2) {
      assertThat(unnumbered.get(i + 1)).isEqualTo(unnumbered.get(i));
    }
  }

  @Test
  void sharedFieldsAreMaskedOnceAndRepeated() throws IOException {
    var shared =
        new Recorder.SharedFields() {
          byte @Nullable [] written;
          int writes;

          @Override
          public void writeTo(Recorder recorder) {
            writes++;
            recorder.field("user", "lk_" + "0".repeat(16) + "_" + "0".repeat(40));
            recorder.field("port", "tty\"1");
          }

          @Override
          public byte @Nullable [] written() {
            return written;
          }

          @Override
          public void keep(byte[] text) {
            written = text;
          }
        };
    try (var audit = open()) {
      for (String kind : List.of("start", "command")) {
        Recorder recorder = audit.recorder(Runnable::run);
        recorder.begin("account", Platforms.NONE.of("r1"));
        recorder.word("record", kind);
        recorder.fields(shared);
        recorder.field("command", "exit");
        recorder.endUnawaited();
      }
    }
    assertThat(shared.writes).isOne();
    assertThat(records().map(it -> it.field("user") + it.field("port") + it.field("command")))
        .containsExactly("[credential]tty\\\"1exit", "[credential]tty\\\"1exit");
  }

  @Test
  void aRecorderKeepsBytesThatAreNotUtf8() throws IOException {
    try (var audit = open()) {
      Recorder recorder = audit.recorder(Runnable::run);
      recorder.begin("account");
      recorder.field("port", new byte[] {'B', (byte) 0xe4, 'r'}, 0, 3);
      recorder.endUnawaited();
    }
    assertThat(records().map(it -> it.field("port"))).containsExactly("B\\uEFE4r");
  }

  @Test
  void everyRecordOfSeveralRecordersIsWrittenAndAnsweredOnce() throws Exception {
    var answers = new AtomicIntegerArray(4 * 20_000);
    try (var audit = open();
        var threads = Executors.newFixedThreadPool(4)) {
      for (int thread = 0; thread < 4; thread++) {
        int first = thread * 20_000;
        threads.execute(() -> recordFrom(first, audit.recorder(Runnable::run), answers));
      }
    }
    assertThat(IntStream.range(0, answers.length()).map(answers::get)).containsOnly(1);
    assertThat(records().map(record -> record.field("n")).distinct()).hasSize(answers.length());
    assertThat(records().map(Stored::seq)).isSorted().hasSize(answers.length());
  }

  /** It waits now and then, so that an overlooked record would hang the test. */
  private static void recordFrom(int first, Recorder recorder, AtomicIntegerArray answers) {
    for (int n = first; n < first + 20_000; n++) {
      recorder.begin("account");
      recorder.field("n", "#" + n);
      recorder.end((tag, kept) -> answers.addAndGet((int) tag, kept ? 1 : -1), n);
      while (n % 97 == 0 && answers.get(n) == 0) {
        LockSupport.parkNanos(50_000);
      }
    }
  }

  @Test
  void closingWritesWhatManyThreadsQueued() throws IOException {
    try (var audit = open()) {
      IntStream.range(0, 20_000).parallel().forEach(n -> audit.record("account", "n", "#" + n));
    }
    assertThat(records().map(record -> record.field("n")).distinct()).hasSize(20_000);
    assertThat(records().map(Stored::seq))
        .isEqualTo(LongStream.rangeClosed(1, 20_000).boxed().toList());
    assertThat(batches).allSatisfy(it -> assertThat(it).isEqualTo(Batch.of(it.records())));
  }

  @Test
  void withNoRoomOnlyVitalRecordsAreTakenAndTheOthersAreCounted() throws IOException {
    room = Health.Room.FULL;
    try (var audit = open()) {
      assertThatThrownBy(audit.record("account")::join).hasCauseInstanceOf(IOException.class);
      audit.note("authorize");
      Recorder recorder = audit.recorder(Runnable::run);
      recorder.begin("account");
      assertThat(recorder.end((_, _) -> {}, 0)).isFalse();
      audit.recordVital("mark").join();
      assertThat(audit.unrecorded()).isEqualTo(3);
    }
    assertThat(records().map(record -> record.field("event"))).containsExactly("mark");
  }

  @Test
  void aStrangerAddsLittleAndDisplacesNobody() throws IOException {
    try (var audit = open()) {
      for (int i = 0; i < 20_000; i++) {
        audit.noteStranger("192.0.2.66", "mint", "device", "a".repeat(8000));
      }
      audit.noteStranger("192.0.2.7", "sign_in", "user", "alice");
      audit.record("account").join();
      assertThat(audit.suppressed()).isEqualTo(20_000 - Strangers.MOST_OF_A_SOURCE);
    }
    assertThat(lines()).hasSize(Strangers.MOST_OF_A_SOURCE + 2).allMatch(it -> it.length() < 200);
    assertThat(lines().getFirst()).contains("[8000 characters]");
  }

  @Test
  void aCrowdOfStrangersIsBoundedAndWhatItLostIsToldBySource() {
    var strangers = new Strangers();
    long admitted =
        IntStream.range(0, 1_000_000).filter(n -> strangers.admit("source " + n % 5000)).count();
    assertThat(admitted)
        .isLessThanOrEqualTo(
            Strangers.MOST_IN_ALL + Strangers.SURE_OF_A_SOURCE * Strangers.MOST_SOURCES);
    var refused = strangers.endPeriod();
    assertThat(refused).hasSizeLessThan(30).containsKey("");
    assertThat(refused.values().stream().mapToLong(n -> n).sum()).isEqualTo(1_000_000 - admitted);
    assertThat(strangers.admit("source 4999")).isTrue();
  }

  @Test
  void syslogGetsEachLineAndALongOneCutShort() throws IOException {
    try (var collector = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      collector.setSoTimeout(30_000);
      var address = (InetSocketAddress) collector.getLocalSocketAddress();
      try (var audit =
          new AuditWriter(
              "s1", Platforms.NONE, loop, this::keep, () -> room, new Syslog(address, "s1"))) {
        audit.record("account", "command", "x ".repeat(10_000));
        audit.record("mint", "device", "r1");
      }
      assertThat(receive(collector)).hasSize(Syslog.MAX_MESSAGE_BYTES);
      assertThat(receive(collector))
          .matches("<110>1 \\S+Z s1 latchkey - mint - \\{.*")
          .endsWith(" - " + lines().getLast());
    }
  }

  private AuditWriter open() throws IOException {
    return new AuditWriter("west-server-0", Platforms.NONE, loop, this::keep, () -> room, null);
  }

  private CompletableFuture<Void> keep(Batch batch, boolean vital) {
    assertThat(vital).isEqualTo(batch.lines().contains("\"event\":\"mark\",\"run"));
    batches.add(batch);
    return CompletableFuture.completedFuture(null);
  }

  private Stream<Stored> records() {
    return batches.stream().flatMap(batch -> batch.records().stream());
  }

  private String run() {
    return records().findFirst().orElseThrow().run();
  }

  private List<String> lines() {
    return batches.stream().flatMap(batch -> batch.lines().lines()).toList();
  }

  private static String receive(DatagramSocket collector) throws IOException {
    var datagram = new DatagramPacket(new byte[65_536], 65_536);
    collector.receive(datagram);
    return new String(datagram.getData(), 0, datagram.getLength(), US_ASCII);
  }
}
