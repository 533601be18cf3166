package latchkey.store;

import java.util.stream.IntStream;
import latchkey.model.policy.Role;
import latchkey.model.policy.Grant;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.security.DigestOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import latchkey.feed.Delta;
import latchkey.model.Decision;
import latchkey.model.Digest;
import latchkey.model.Prefix;
import latchkey.model.Standing;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Principal;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Subject;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Line;
import latchkey.model.platforms.Platform;
import latchkey.store.logins.LoginQuery;
import latchkey.store.logins.SessionRecord;
import latchkey.store.tokens.Issued;
import latchkey.store.tokens.Redemption;
import latchkey.wire.Bytes;
import latchkey.wire.Level;

/**
 * Feeds one shard's state machine a carrier's peak on one thread, and prints what that costs. The
 * argument is the number of seconds of traffic. Principals and devices are as uneven as in the
 * drills, and a tenth of the devices send no stop records. With {@code --even} after it, they are
 * far more even, which makes more lines. With {@code --silent}, all logins after the warm-up go to
 * that tenth, so 48 minutes leave what 8 hours would.
 */
public final class StepCost {
  private static final int DEVICES = 45_000;
  private static final int PRINCIPALS = 8200;
  private static final int MARKS = 100_000;
  private static final int LOGINS_PER_ENTRY = 30;
  private static final int ENTRIES_PER_SECOND = 100;
  private static final int WARM_UP_S = 90;
  private static final long SESSION_MS = 10_000;
  private static final long LIFETIME_MS = 8 * 3_600_000;
  private static final int SILENT_DEVICES_ONE_IN = 10;
  private static final int SILENT_DIGIT = 5;
  private static final List<Platform> PLATFORMS =
      List.of(Platform.IOS, Platform.IOSXR, Platform.NXOS, Platform.EOS, Platform.JUNOS);
  private static final int ROLES = 400;
  private static final int TEAMS = 1000;
  private static final int CLASSES = 5;
  private static final int SITES = 1000;
  private static final int JOBS = 1200;
  private static final int FLOOD = 20_000;
  private static final Bytes NONE = new Bytes(new byte[0]);

  private record Due(long atMs, SessionRecord record) {}

  private final Shard shard = new Shard(Level.NEWEST);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Device> devices = new ArrayList<>();
  private final List<SignIn> signIns = new ArrayList<>();
  private final Queue<Due> stops = new ArrayDeque<>();
  private final com.sun.management.ThreadMXBean threads =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final boolean even;
  private boolean onlySilent;
  private long logins;
  private long nanos;
  private long garbage;
  private long unstopped;

  private StepCost(boolean even) {
    this.even = even;
    var edits = carriersPolicy();
    for (int at = 0; at < PRINCIPALS; at++) {
      List<String> teams = random.ints(3, 0, TEAMS).mapToObj(it -> "team-" + it).toList();
      var who = new Principal("job-" + at, Principal.Kind.JOB, teams, false);
      edits.add(new Edit.PutPrincipal(who));
      signIns.add(new SignIn(who.name(), random.nextLong(), random.nextLong(), 4, Long.MAX_VALUE));
    }
    for (int at = 0; at < DEVICES; at++) {
      Platform platform = PLATFORMS.get(at / SILENT_DEVICES_ONE_IN % PLATFORMS.size());
      Prefix address = Prefix.ofIpv4(0x0a000000 + at);
      var secrets = List.of(new Bytes(new byte[40]));
      var groups = List.of("class-" + random.nextInt(CLASSES), "site-" + at % SITES);
      devices.add(
          new Device(
              "router-" + at, address, platform, "west", groups, secrets, true, 0, false));
      edits.add(new Edit.PutDevice(devices.getLast()));
    }
    shard.take(new Delta.Edited(edits));
    mark(MARKS);
  }

  /** Each team has a role on each class of device, and on a few sites. */
  private List<Edit> carriersPolicy() {
    var edits = new ArrayList<Edit>();
    IntStream.range(0, ROLES)
        .forEach(at -> edits.add(new Edit.PutRole(new Role("role-" + at, 15, List.of()))));
    for (int at = 0; at < 2 * CLASSES * TEAMS; at++) {
      int kind = at / TEAMS;
      String on = kind < CLASSES ? "class-" + kind : "site-" + random.nextInt(SITES);
      String role = "role-" + random.nextInt(ROLES);
      edits.add(
          new Edit.PutGrant(
              new Grant("grant-" + at, List.of("team-" + at % TEAMS), List.of(on), role)));
    }
    return edits;
  }

  public static void main(String[] args) throws IOException {
    var cost = new StepCost(List.of(args).contains("--even"));
    cost.run(WARM_UP_S);
    cost.onlySilent = List.of(args).contains("--silent");
    long heapBefore = liveHeap();
    cost.logins = cost.nanos = cost.garbage = cost.unstopped = 0;
    long pausesBefore = pauses(false);
    long pausedBefore = pauses(true);
    cost.run(Integer.parseInt(args[0]));
    System.out.printf(
        "%.2f us and %d bytes of garbage a login; %d collections of %.1f ms%n",
        cost.nanos / 1e3 / cost.logins,
        cost.garbage / cost.logins,
        pauses(false) - pausesBefore,
        (double) (pauses(true) - pausedBefore) / (pauses(false) - pausesBefore));
    long heap = liveHeap();
    System.out.printf(
        "%d MB alive after the warm-up, and %d MB after %d more logins without a stop%n",
        heapBefore >> 20, heap >> 20, cost.unstopped);
    cost.snapshot();
    cost.flood();
  }

  private void run(int seconds) {
    for (int second = 0; second < seconds; second++) {
      long fromMs = shard.nowMs;
      mark(1);
      for (int entry = 1; entry <= ENTRIES_PER_SECOND; entry++) {
        shard.nowMs = fromMs + 1000L * entry / ENTRIES_PER_SECOND;
        logInSome();
      }
    }
  }

  /** As a follower does, from bytes. */
  private List<Decision> apply(List<? extends StoreCommand> commands) {
    List<byte[]> entry = commands.stream().map(StoreCommand.CODEC::encode).toList();
    garbage -= threads.getCurrentThreadAllocatedBytes();
    nanos -= threads.getCurrentThreadCpuTime();
    shard.state.advance(shard.nowMs);
    List<Decision> answers = entry.stream().map(StoreCommand.CODEC::decode).map(shard.state::apply).toList();
    nanos += threads.getCurrentThreadCpuTime();
    garbage += threads.getCurrentThreadAllocatedBytes();
    return answers;
  }

  /** Mints, redemptions and records come in three entries, one after another. */
  private void logInSome() {
    List<StoreCommand.Mint> mints = Stream.generate(this::mint).limit(LOGINS_PER_ENTRY).toList();
    List<Decision> issued = apply(mints);
    var redemptions = new ArrayList<StoreCommand.Redeem>();
    var records = new ArrayList<SessionRecord>();
    for (int at = 0; at < mints.size(); at++) {
      redemptions.add(redemption(mints.get(at), (Issued) issued.get(at)));
      records.add(start(redemptions.getLast().line()));
    }
    for (Object answer : apply(redemptions)) {
      if (((Redemption) answer).line().orElseThrow().refusal().isPresent()) {
        throw new AssertionError(answer);
      }
    }
    while (!stops.isEmpty() && stops.element().atMs() <= shard.nowMs) {
      records.add(stops.remove().record());
    }
    apply(List.of(new StoreCommand.Account(records)));
    logins += mints.size();
  }

  private StoreCommand.Mint mint() {
    int who = random.nextInt(10) == 0 ? JOBS + zipf(PRINCIPALS - JOBS) : zipf(JOBS);
    SignIn by = signIns.get(even ? uneven(PRINCIPALS, 2) : who);
    int place = uneven(DEVICES, even ? 2 : 1 / 0.3);
    int silent = place - place % SILENT_DEVICES_ONE_IN + SILENT_DIGIT;
    String device = devices.get(onlySilent ? silent : place).name();
    return new StoreCommand.Mint(
        digest(), Minted.serialFor(by, device, random.nextLong()), by, device, 60_000);
  }

  private StoreCommand.Redeem redemption(StoreCommand.Mint mint, Issued issued) {
    Device device = shard.state.mirror.view().estate().devices().get(mint.device());
    var name = new LoginName(mint.signIn().principal(), issued.number());
    String from = "192.0.2." + name.principal().length();
    Line line =
        Line.of(
            device.name(),
            device.platform().lineKind(),
            "",
            name,
            from,
            "tty" + random.nextInt(16));
    var sender = Optional.of(new StoreCommand.Sender(device.prefix(), digest(), NONE, 250_000, ""));
    return new StoreCommand.Redeem(
        mint.hash(), digest(), line, Standing.CURRENT, LIFETIME_MS, sender);
  }

  /** Queues the stop too, if the device sends any. */
  private SessionRecord start(Line line) {
    String task = line.hasTaskIds() ? Integer.toString(random.nextInt(100_000)) : "";
    if (line.device().endsWith(Integer.toString(SILENT_DIGIT))) {
      unstopped++;
    } else {
      stops.add(
          new Due(
              shard.nowMs + SESSION_MS,
              new SessionRecord(SessionRecord.Kind.STOP, line, task, random.nextLong(), 0)));
    }
    return new SessionRecord(SessionRecord.Kind.START, line, task, random.nextLong(), 0);
  }

  private void flood() {
    long fromNanos = threads.getCurrentThreadCpuTime();
    for (int at = 0; at < FLOOD; at++) {
      mark(1);
    }
    long markedNanos = threads.getCurrentThreadCpuTime();
    int pages = 1;
    for (long after = 0;
        (after = shard.page(LoginQuery.toDisconnect("", ""), after, 50).next()) != 0; ) {
      pages++;
    }
    System.out.printf(
        "%d marks take %d ms, and a look for disconnects %d ms in %d pages%n",
        FLOOD,
        (markedNanos - fromNanos) / 1_000_000,
        (threads.getCurrentThreadCpuTime() - markedNanos) / 1_000_000,
        pages);
  }

  private void mark(int count) {
    var marks = new ArrayList<Mark>();
    for (int at = 0; at < count; at++) {
      String principal = signIns.get(random.nextInt(PRINCIPALS)).principal();
      String device = devices.get(random.nextInt(DEVICES)).name();
      marks.add(Mark.revoke(new Subject(Subject.Kind.TOKEN, principal, device, random.nextLong())));
    }
    shard.take(new Delta.Marked(marks));
  }

  private void snapshot() throws IOException {
    var hash = new DigestOutputStream(OutputStream.nullOutputStream(), Digest.sha256());
    var out = new DataOutputStream(new BufferedOutputStream(hash));
    long fromNanos = threads.getCurrentThreadCpuTime();
    shard.state.freeze().writeTo(out, Level.NEWEST);
    out.flush();
    System.out.printf(
        "A snapshot takes %d ms: %s%n",
        (threads.getCurrentThreadCpuTime() - fromNanos) / 1_000_000,
        HexFormat.of().formatHex(hash.getMessageDigest().digest(), 0, 8));
  }

  /** With a power of 2, the first tenth gets a third. */
  private int uneven(int count, double power) {
    return (int) (count * Math.pow(random.nextDouble(), power));
  }

  private int zipf(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }

  private Digest digest() {
    return new Digest(random.nextLong(), random.nextLong());
  }

  private static long liveHeap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static long pauses(boolean inMs) {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().contains("Young"))
        .mapToLong(it -> inMs ? it.getCollectionTime() : it.getCollectionCount())
        .sum();
  }
}
