package latchkey.store;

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
import latchkey.feed.Delta;
import latchkey.model.Device;
import latchkey.model.DeviceTimes;
import latchkey.model.Digest;
import latchkey.model.Edit;
import latchkey.model.Line;
import latchkey.model.LoginName;
import latchkey.model.Mark;
import latchkey.model.Platform;
import latchkey.model.Prefix;
import latchkey.model.Principal;
import latchkey.model.SignIn;
import latchkey.model.Standing;
import latchkey.model.Subject;
import latchkey.wire.Bytes;
import latchkey.wire.Level;

/**
 * Feeds one shard's state machine a carrier's peak on one thread, and prints what that costs. The
 * argument is the number of seconds of traffic. With {@code --silent} after it, all logins go to
 * the tenth of the devices that send no stop records, so an hour leaves what ten would. The last
 * line is a hash of the snapshot, which a change for speed must leave as it is.
 */
public final class StepCost {
  private static final int DEVICES = 45_000;
  private static final int PRINCIPALS = 8200;
  private static final int MARKS = 100_000;
  private static final int LOGINS_PER_ENTRY = 4;
  private static final int ENTRIES_PER_SECOND = 750;
  private static final int WARM_UP_S = 70;
  private static final long SESSION_MS = 10_000;
  private static final long LIFETIME_MS = 8 * 3_600_000;
  private static final int SILENT_DEVICES_ONE_IN = 10;
  private static final List<Platform> PLATFORMS =
      List.of(Platform.IOS, Platform.IOSXR, Platform.NXOS, Platform.EOS);
  private static final Bytes NONE = new Bytes(new byte[0]);

  private record Due(long atMs, byte[] command) {}

  private final Shard shard = new Shard(Level.NEWEST);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Device> devices = new ArrayList<>();
  private final List<SignIn> signIns = new ArrayList<>();
  private final Queue<Due> stops = new ArrayDeque<>();
  private final com.sun.management.ThreadMXBean threads =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final boolean onlySilent;
  private List<byte[]> redemptions = List.of();
  private List<byte[]> starts = List.of();
  private long commands;
  private long nanos;
  private long garbage;
  private long unstopped;

  private StepCost(boolean onlySilent) {
    this.onlySilent = onlySilent;
    var edits = new ArrayList<Edit>();
    for (int at = 0; at < PRINCIPALS; at++) {
      var who = new Principal("job-" + at, Principal.Kind.JOB, List.of(), false);
      edits.add(new Edit.PutPrincipal(who));
      signIns.add(new SignIn(who.name(), random.nextLong(), random.nextLong(), 4, Long.MAX_VALUE));
    }
    for (int at = 0; at < DEVICES; at++) {
      Platform platform = PLATFORMS.get(at / SILENT_DEVICES_ONE_IN % PLATFORMS.size());
      Prefix address = Prefix.ofIpv4(0x0a000000 + at);
      var secrets = List.of(new Bytes(new byte[40]));
      devices.add(
          new Device(
              "router-" + at, address, platform, "west", List.of(), secrets, true, 0, false));
      edits.add(new Edit.PutDevice(devices.getLast()));
    }
    shard.take(new Delta.Edited(edits));
    mark(MARKS);
  }

  public static void main(String[] args) throws IOException {
    var cost = new StepCost(List.of(args).contains("--silent"));
    cost.run(WARM_UP_S);
    long heapBefore = liveHeap();
    cost.commands = cost.nanos = cost.garbage = cost.unstopped = 0;
    long pausesBefore = pauses(false);
    long pausedBefore = pauses(true);
    cost.run(Integer.parseInt(args[0]));
    System.out.printf(
        "%.2f us and %d bytes of garbage a command; %d collections of %.1f ms%n",
        cost.nanos / 1e3 / cost.commands,
        cost.garbage / cost.commands,
        pauses(false) - pausesBefore,
        (double) (pauses(true) - pausedBefore) / (pauses(false) - pausesBefore));
    long heap = liveHeap();
    System.out.printf(
        "%d MB alive after the warm-up, and %d MB after %d more logins without a stop%n",
        heapBefore >> 20, heap >> 20, cost.unstopped);
    cost.snapshot();
  }

  private void run(int seconds) {
    for (int second = 0; second < seconds; second++) {
      long fromMs = shard.nowMs;
      mark(1);
      for (int entry = 1; entry <= ENTRIES_PER_SECOND; entry++) {
        shard.nowMs = fromMs + 1000L * entry / ENTRIES_PER_SECOND;
        apply(nextEntry().stream().map(StoreCommand.CODEC::decode).toList());
      }
    }
  }

  private void apply(List<StoreCommand> entry) {
    garbage -= threads.getCurrentThreadAllocatedBytes();
    nanos -= threads.getCurrentThreadCpuTime();
    shard.state.advance(shard.nowMs);
    for (StoreCommand command : entry) {
      if (shard.state.apply(command) instanceof Redemption it && it.refusal().isPresent()) {
        throw new AssertionError(it);
      }
    }
    nanos += threads.getCurrentThreadCpuTime();
    garbage += threads.getCurrentThreadAllocatedBytes();
    commands += entry.size();
  }

  /** A login's mint, redemption and start come in three entries, one after another. */
  private List<byte[]> nextEntry() {
    var entry = new ArrayList<byte[]>();
    var later = new ArrayList<byte[]>();
    for (int at = 0; at < redemptions.size(); at += 2) {
      entry.add(redemptions.get(at));
      later.add(redemptions.get(at + 1));
    }
    entry.addAll(starts);
    starts = later;
    redemptions = new ArrayList<>();
    for (int login = 0; login < LOGINS_PER_ENTRY; login++) {
      entry.add(logIn());
    }
    while (!stops.isEmpty() && stops.element().atMs() <= shard.nowMs) {
      entry.add(stops.remove().command());
    }
    return entry;
  }

  /** Returns the mint, and queues the rest. */
  private byte[] logIn() {
    SignIn by = signIns.get(uneven(PRINCIPALS));
    int place = uneven(DEVICES);
    int silent = place - place % SILENT_DEVICES_ONE_IN + SILENT_DEVICES_ONE_IN / 2;
    Device device = devices.get(onlySilent ? silent : place);
    var name = new LoginName(by.principal(), 0);
    String from = "192.0.2." + by.principal().length();
    String port = "tty" + random.nextInt(16);
    Line line = Line.of(device.name(), device.platform().lineKind(), "", name, from, port);
    Digest token = digest();
    String task = Integer.toString(random.nextInt(100_000));
    var sender = Optional.of(new StoreCommand.Sender(device.prefix(), digest(), NONE, 250_000));
    redemptions.add(
        encode(
            new StoreCommand.Redeem(token, digest(), line, Standing.CURRENT, LIFETIME_MS, sender)));
    long nowS = shard.nowMs / 1000;
    redemptions.add(encode(new StoreCommand.Start(line, task, stamp(device, nowS, 0))));
    if (onlySilent || place == silent) {
      unstopped++;
    } else {
      var stop = new StoreCommand.Stop(line, task, digest(), SESSION_MS);
      var end = new StoreCommand.End(stop, true, stamp(device, nowS + SESSION_MS / 1000, nowS));
      stops.add(new Due(shard.nowMs + SESSION_MS, encode(end)));
    }
    return encode(new StoreCommand.Mint(token, random.nextLong(), by, device.name(), 60_000));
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

  /** The first tenth gets a third. */
  private int uneven(int count) {
    return (int) (count * Math.pow(random.nextDouble(), 2));
  }

  private StoreCommand.Stamp stamp(Device device, long madeS, long beganS) {
    var times = new DeviceTimes(madeS, beganS);
    return new StoreCommand.Stamp(random.nextLong(), times, device.prefix());
  }

  private Digest digest() {
    return new Digest(random.nextLong(), random.nextLong());
  }

  private static byte[] encode(StoreCommand command) {
    return StoreCommand.CODEC.encode(command);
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
