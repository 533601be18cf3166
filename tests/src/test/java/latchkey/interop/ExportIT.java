package latchkey.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import latchkey.audit.Stored;
import latchkey.audit.proof.Checkpoint;
import latchkey.cli.Launcher;
import latchkey.export.Certificates;
import latchkey.lab.Folders;
import latchkey.lab.Lab;
import latchkey.lab.LabOptions;
import latchkey.lab.demo.TestFleet;
import latchkey.runtime.Patience;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real Kafka broker and a real rsyslog get every record, whichever side is killed. */
class ExportIT {
  private static final String TOPIC = "latchkey-audit";
  private static final List<String> SINKS = List.of("kafka", "syslog_tls");
  private static final List<String> REGIONS = List.of("west", "east");
  private static final List<String> SERVERS = List.of("west-server-0", "east-server-0");
  private static final int INTERIM_UPDATE = 3;
  private static final Pattern SESSION = Pattern.compile("session-[0-9]+-");

  @TempDir static Path dir;
  @AutoClose private Lab lab;
  @AutoClose private TestFleet fleet;
  @AutoClose private KafkaBroker kafka;
  @AutoClose private Rsyslog rsyslog;

  private final AtomicInteger sessions = new AtomicInteger();
  private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();

  @Test
  void everyRecordArrivesThoughBothSinksAndAServerAreKilledAndAnotherIsDestroyed()
      throws Exception {
    Tool.RSYSLOG.require();
    start();
    Set<String> early = account("east", 200);
    account("west", 200);
    awaitComplaint("Authentication failed");
    Files.writeString(dir.resolve("kafka.properties"), kafka.properties(KafkaBroker.PASSWORD));
    awaitNoLag();
    Patience.sleep(Duration.ofSeconds(6)); // members hear of deliveries every 5 s

    killTheSinksUnderLoad();
    account("east", 200);
    assertThat(fleet.logIn("job-0", fleet.device("west-ios-0"), "tty1")).isEqualTo("yes");
    lab.kill(SERVERS, false);
    Folders.delete(lab.auditDir("east-server-0"));
    startServers();
    account("west", 200);
    account("east", 200);
    awaitComplaint("to syslog_tls, and keeps them: " + rsyslog.address());
    for (String sink : SINKS) {
      assertThat(lag("west", "records", sink)).isGreaterThan(3000);
      assertThat(lag("west", "seconds", sink)).isPositive();
    }
    assertThat(closedFiles()).as("audit_files is 1, but these are owed").isGreaterThan(1);

    kafka.start();
    rsyslog.start();
    awaitNoLag();
    Patience.await(TestFleet.PATIENCE, () -> closedFiles() == 1, () -> "the files are still kept");

    List<ConsumerRecord<String, String>> messages = kafka.messages(TOPIC);
    for (var message : messages) {
      Stored record = Stored.parse(message.value());
      assertThat(message.key())
          .isEqualTo(record.server() + "/" + record.run() + "/" + record.seq());
    }
    check(messages.stream().map(ConsumerRecord::value).toList(), early);
    check(rsyslog.records(), early);
    assertThat(log()).doesNotContain(KafkaBroker.PASSWORD);
    proveWithWhatRsyslogGot();
  }

  /** Two servers have crashed, one has lost its disk, and old files are on members only. */
  private void proveWithWhatRsyslogGot() throws Exception {
    Path kept =
        Files.write(
            dir.resolve("checkpoints.jsonl"),
            rsyslog.records().stream().filter(Checkpoint::isClaimedBy).toList());
    Files.copy(Path.of(lab.file().ca()), dir.resolve("ca.pem"));
    String manual = Files.readString(Path.of("docs/proving.md"));
    int start = manual.indexOf("line=$(tail");
    String script = manual.substring(start, manual.indexOf("```", start));
    var shell = new ProcessBuilder("sh", "-ec", script).directory(dir.toFile());
    assertThat(Launcher.resultOf(shell.redirectErrorStream(true).start()).output())
        .isEqualTo("signer.pem: OK\nVerified OK\n");

    Object[] verify = {"audit", "verify", "--checkpoints", kept, "--lab", dir.resolve("lab")};
    account("west", 1);
    lab.kill(List.of("west-server-0"), false);
    Patience.await(
        TestFleet.PATIENCE,
        () -> isSealed(verify),
        () -> "no member has sealed the end of a run that crashed");
    lab.start(List.of("west-server-0"));
    lab.awaitServing(SERVERS, TestFleet.PATIENCE);

    String device = fleet.device("west-linux-0").name();
    account("west", 1);
    Path live = lab.auditDir("west-server-0").resolve("audit.jsonl");
    Patience.await(
        TestFleet.PATIENCE,
        () -> Checkpoint.isClaimedBy(lastLineOf(live)),
        () -> "the last record is not signed");
    Patience.sleep(Duration.ofSeconds(2)); // In case that one was on its way already.
    lab.kill(List.of("west-server-0"), false);
    Launcher.Result sound = Launcher.run(dir, verify);
    assertThat(sound.status()).as(sound.output()).isZero();

    Stored last =
        Stored.parseAll(Files.readString(live)).stream()
            .filter(it -> it.field("device").equals(device))
            .toList()
            .getLast();
    Files.writeString(
        live, Files.readString(live).replace(last.json(), last.json().replace("job-1", "job-2")));
    Launcher.Result changed = Launcher.run(dir, verify);
    assertThat(changed.status()).isOne();
    assertThat(changed.output())
        .startsWith("changed   west-server-0/%s/%d: in %s".formatted(last.run(), last.seq(), live));

    lab.start(List.of("west-server-0"));
    lab.awaitServing(SERVERS, TestFleet.PATIENCE);
    Patience.await(
        TestFleet.PATIENCE,
        () ->
            fleet
                .metrics(lab.file().region("west").servers().getFirst())
                .contains("latchkey_audit_damaged_files{process=\"west-server-0\"} 1"),
        () -> "the damage is not reported");
  }

  /** The servers were killed just after they had written, three times. */
  private boolean isSealed(Object[] verify) {
    try {
      Launcher.Result result = Launcher.run(dir, verify);
      return result.status() == 0
          && result.output().contains("sealed    ")
          && !result.output().contains("unsigned  west-server-0/");
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static String lastLineOf(Path file) {
    try {
      return Files.readAllLines(file).getLast();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code early} were delivered long before their server was destroyed with its cursors. */
  private void check(List<String> records, Set<String> early) throws IOException {
    List<String> found =
        records.stream()
            .flatMap(record -> SESSION.matcher(record).results().map(it -> it.group()).distinct())
            .toList();
    var missing = new HashSet<>(acknowledged);
    found.forEach(missing::remove);
    assertThat(missing).isEmpty();
    assertThat(found.stream().filter(early::contains)).hasSameSizeAs(early);
    for (String server : SERVERS) {
      var unsent = new HashSet<>(Files.readAllLines(lab.auditDir(server).resolve("audit.jsonl")));
      records.forEach(unsent::remove);
      assertThat(unsent).isEmpty();
    }
  }

  /** The servers start with a wrong password for Kafka. */
  private void start() throws Exception {
    var certificates = Certificates.write(dir.resolve("certificates"), Daemon.HOST);
    rsyslog = new Rsyslog(dir.resolve("rsyslog"), certificates);
    kafka = new KafkaBroker(dir.resolve("kafka"), certificates);
    rsyslog.start();
    kafka.start();
    lab = Lab.up(dir.resolve("lab"), new LabOptions().brief().servers(1));
    fleet = new TestFleet(lab.file());
    rsyslog.awaitListening();
    kafka.awaitListening();
    Files.writeString(
        dir.resolve("kafka.properties"), kafka.properties(KafkaBroker.PASSWORD + "2"));
    String options =
        """
        server_options:
          audit_file_mib: 1
          audit_files: 1
          kafka: {topic: %s, properties: %s}
          syslog_tls: {collector: "%s", ca: %s, certificate: %s, key: %s}
        """
            .formatted(
                TOPIC,
                dir.resolve("kafka.properties"),
                rsyslog.address(),
                certificates.ca(),
                certificates.client(),
                certificates.clientKey());
    lab.kill(SERVERS, false);
    for (String server : SERVERS) {
      Path config = lab.auditDir(server).resolveSibling("config.yaml");
      Files.writeString(
          config, Files.readString(config).replaceFirst("server_options:\n( .*\n)*", "") + options);
    }
    startServers();
  }

  private void startServers() {
    lab.start(SERVERS);
    lab.awaitServing(SERVERS, TestFleet.PATIENCE);
  }

  /** The load goes on until it has filled several files. */
  private void killTheSinksUnderLoad() throws Exception {
    int killAt = acknowledged.size() + 1000;
    try (var threads = Executors.newSingleThreadExecutor()) {
      Future<?> load = threads.submit(() -> account("west", 7000));
      Patience.await(TestFleet.PATIENCE, () -> acknowledged.size() > killAt, () -> "no load");
      kafka.kill();
      rsyslog.kill();
      load.get();
    }
  }

  /** Gives the sessions of the records, once all have been acknowledged. */
  private Set<String> account(String region, int count) throws Exception {
    var device = fleet.device(region + "-linux-0");
    Callable<String> record =
        () -> {
          int number = sessions.incrementAndGet();
          String session = "session-" + number + "-";
          fleet.accountOverRadius(
              "job-1", device, number, INTERIM_UPDATE, session + "é\n".repeat(50), "");
          acknowledged.add(session);
          return session;
        };
    var sent = new ArrayList<String>();
    try (var threads = Executors.newFixedThreadPool(16)) {
      for (Future<String> session : threads.invokeAll(Collections.nCopies(count, record))) {
        sent.add(session.get());
      }
    }
    return Set.copyOf(sent);
  }

  /** Two looks, since the count of records is half a second old. */
  private void awaitNoLag() {
    for (int look = 0; look < 2; look++) {
      Patience.sleep(Duration.ofSeconds(look));
      for (String region : REGIONS) {
        for (String sink : SINKS) {
          Patience.await(
              TestFleet.PATIENCE.multipliedBy(2),
              () -> lag(region, "records", sink) + lag(region, "seconds", sink) == 0,
              () ->
                  region + " is behind with " + sink + ": " + log() + kafka.log() + rsyslog.log());
        }
      }
    }
  }

  private double lag(String region, String unit, String sink) {
    String series = "latchkey_export_lag_" + unit + "{sink=\"" + sink + "\"} ";
    return fleet
        .metrics(lab.file().region(region).servers().getFirst())
        .lines()
        .filter(line -> line.startsWith(series))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .findAny()
        .orElseThrow();
  }

  private void awaitComplaint(String words) {
    Patience.await(TestFleet.PATIENCE, () -> log().contains(words), this::log);
  }

  private long closedFiles() {
    try (Stream<Path> files = Files.list(lab.auditDir("west-server-0"))) {
      return files
          .map(file -> file.getFileName().toString().replace(".zst", ""))
          .filter(name -> name.startsWith("audit-"))
          .distinct()
          .count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String log() {
    try {
      return Files.readString(lab.log("west-server-0"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
