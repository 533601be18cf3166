package latchkey.drill.faults;

import static latchkey.drill.history.Clock.micros;
import static latchkey.drill.history.FaultSpan.NEVER;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import latchkey.drill.history.Clock;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.workload.Fault;
import latchkey.drill.workload.Fault.Action;
import latchkey.drill.workload.Fault.Role;
import latchkey.drill.workload.Workload;
import latchkey.lab.Isolation;
import latchkey.lab.Lab;

/**
 * Causes a workload's faults in a lab, each on a thread of its own so that a slow one delays no
 * other. Floods of marks are the load's to send.
 */
public final class Faults {
  private record Harm(Runnable apply, Runnable undo) {}

  private final Lab lab;
  private final Workload workload;
  private final Clock clock;
  private final Targets targets;
  private final Cuts cuts;
  private final Disks disks;
  private final Queue<FaultSpan> spans = new ConcurrentLinkedQueue<>();
  private final AtomicInteger imported = new AtomicInteger();

  /** Keeps its copies of disks in the given folder. */
  public Faults(Lab lab, Workload workload, Clock clock, Path copies) {
    this.lab = lab;
    this.workload = workload;
    this.clock = clock;
    this.targets = new Targets(lab);
    this.cuts = new Cuts(lab);
    this.disks = new Disks(lab.file(), copies);
  }

  /** Returns when the last fault has been caused and, if that is due within the run, undone. */
  public List<FaultSpan> run() throws InterruptedException, ExecutionException {
    var seeds = new SplittableRandom(workload.seed());
    keepCopies();
    var tasks = new ArrayList<Callable<Fault>>();
    for (Fault fault : workload.faults()) {
      var random = seeds.split();
      tasks.add(
          () -> {
            clock.sleepUntil(micros(fault.atS()));
            cause(fault, random);
            return fault;
          });
    }
    try (var threads = Executors.newCachedThreadPool()) {
      for (var task : threads.invokeAll(tasks)) {
        task.get();
      }
    }
    return List.copyOf(spans);
  }

  /**
   * Copies, during the warm-up, every disk that a fault may put back. A member is paused meanwhile,
   * so that its copy is one that a crash could have left, and the history shows that pause.
   */
  private void keepCopies() throws InterruptedException {
    var restoring =
        workload.faults().stream()
            .filter(fault -> fault.action() == Action.ROLLBACK || fault.replayShare() > 0)
            .toList();
    if (restoring.isEmpty()) {
      return;
    }
    double firstS = workload.faults().stream().mapToDouble(Fault::atS).min().orElseThrow();
    clock.sleepUntil(micros(Math.min(workload.warmupS(), firstS) * 0.8));
    var copied = new ArrayList<String>();
    for (Fault fault : restoring) {
      for (String id : targets.candidates(fault)) {
        if (!copied.contains(id)) {
          copied.add(id);
          keepCopy(id, fault.role());
        }
      }
    }
  }

  private void keepCopy(String id, Role role) {
    if (role == Role.SERVER) {
      disks.keepCopy(id);
      return;
    }
    var ids = List.of(id);
    long beginUs = clock.nowUs();
    lab.pause(ids);
    long appliedUs = clock.nowUs();
    disks.keepCopy(id);
    long undoUs = clock.nowUs();
    lab.resume(ids);
    spans.add(
        new FaultSpan(
            Action.PAUSE,
            targets.regionOf(id),
            -1,
            false,
            ids,
            beginUs,
            appliedUs,
            undoUs,
            clock.nowUs()));
  }

  private void cause(Fault fault, RandomGenerator random) throws InterruptedException {
    switch (fault.action()) {
      case CUT_REGION, CUT_LINK ->
          span(fault, List.of(), () -> cuts.cut(fault), () -> cuts.heal(fault));
      case KILL, PAUSE, WIPE, ROLLBACK, DESTROY, SLOW_DISK, ISOLATE, STARVE ->
          hit(fault, targets.takeOne(fault, random), random);
      case RESTART_STORM -> hit(fault, targets.takeAll(targets.candidates(fault)), random);
      case PIN -> pin(fault);
      case GROW -> grow(fault);
      case IMPORT -> importDevices(fault);
      case DRAIN, DRAIN_LOST -> new Maintenance(lab, clock, fault, spans::add).run();
      case MARK_FLOOD, LOCK_HERE, ON_CALL, ROTATE_PASSWORD -> {}
      case POWER_LOSS -> hit(fault, targets.takeAll(targets.inRegion(fault.region())), random);
      case OVERLOAD -> throw new IllegalArgumentException("a lab cannot cause " + fault.action());
    }
  }

  /** Its span lasts from the launch of the new members until the last device has moved. */
  private void grow(Fault fault) throws InterruptedException {
    long beginUs = clock.nowUs();
    try {
      lab.grow(Lab.REGIONS.get(fault.region()), fault.count(), _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recordSince(beginUs, fault);
  }

  /** Its span lasts until the change is saved. */
  private void importDevices(Fault fault) {
    long beginUs = clock.nowUs();
    int first = imported.getAndAdd(fault.count());
    lab.importDevices(Lab.REGIONS.get(fault.region()), first, fault.count());
    recordSince(beginUs, fault);
  }

  private void recordSince(long beginUs, Fault fault) {
    long endUs = clock.nowUs();
    spans.add(
        new FaultSpan(
            fault.action(), fault.region(), -1, false, List.of(), beginUs, beginUs, endUs, endUs));
  }

  /** Regions that are pinned alike get different CPUs, as far as those go. */
  private void pin(Fault fault) throws InterruptedException {
    CpuSet all = CpuSet.of(ProcessHandle.current().pid()).orElseThrow();
    CpuSet few = all.some(fault.region() * fault.count(), fault.count());
    List<String> ids = targets.candidates(fault);
    span(
        fault,
        List.of(),
        () -> ids.forEach(id -> lab.pid(id).ifPresent(few::confine)),
        () -> ids.forEach(id -> lab.pid(id).ifPresent(all::confine)));
  }

  private void hit(Fault fault, List<String> ids, RandomGenerator random)
      throws InterruptedException {
    if (ids.isEmpty()) {
      throw new IllegalStateException(
          "the fault at "
              + fault.atS()
              + " s found no process that another fault had left running");
    }
    String id = ids.getFirst();
    Harm harm =
        switch (fault.action()) {
          case PAUSE -> new Harm(() -> lab.pause(ids), () -> lab.resume(ids));
          // Stopped processes are silent and close nothing, as a machine with no power is and does.
          case POWER_LOSS ->
              new Harm(
                  () -> lab.pause(ids),
                  () -> {
                    lab.kill(ids, true);
                    lab.start(ids);
                  });
          case SLOW_DISK ->
              new Harm(() -> lab.slowDisk(id, fault.syncMs()), () -> lab.slowDisk(id, 0));
          case ISOLATE ->
              new Harm(() -> lab.isolate(id, isolation(fault)), () -> lab.isolate(id, null));
          case STARVE ->
              new Harm(() -> lab.starve(id, fault.cpuShare()), () -> lab.endStarvation(id));
          default -> new Harm(() -> kill(fault, ids, random), () -> lab.start(ids));
        };
    span(fault, ids, harm.apply(), () -> release(ids, harm.undo()));
  }

  private static Isolation isolation(Fault fault) {
    return new Isolation(Isolation.From.named(fault.from().orElseThrow().name()), fault.oneWay());
  }

  private void kill(Fault fault, List<String> ids, RandomGenerator random) {
    boolean destroy = fault.action() == Action.DESTROY;
    lab.kill(ids, destroy || fault.reboot());
    if (destroy) {
      ids.forEach(id -> disks.destroy(id, lab.auditDir(id)));
    } else {
      tamper(fault, ids, random);
    }
  }

  private void release(List<String> ids, Runnable revive) {
    revive.run();
    targets.release(ids);
  }

  private void tamper(Fault fault, List<String> ids, RandomGenerator random) {
    var shuffled = new ArrayList<>(ids);
    Collections.shuffle(shuffled, random);
    double wipeShare = fault.action() == Action.WIPE ? 1 : fault.deleteShare();
    double rollBackShare = fault.action() == Action.ROLLBACK ? 1 : fault.replayShare();
    int wiped = (int) Math.round(ids.size() * wipeShare);
    shuffled.stream().limit(wiped).forEach(disks::wipe);
    shuffled.stream()
        .skip(wiped)
        .limit(Math.round(ids.size() * rollBackShare))
        .forEach(disks::rollBack);
  }

  private void span(Fault fault, List<String> ids, Runnable apply, Runnable undo)
      throws InterruptedException {
    long beginUs = clock.nowUs();
    apply.run();
    long appliedUs = clock.nowUs();
    long undoUs = NEVER;
    long undoneUs = NEVER;
    if (fault.atS() + fault.lengthS() <= workload.durationS()) {
      clock.sleepUntil(beginUs + micros(fault.lengthS()));
      undoUs = clock.nowUs();
      undo.run();
      undoneUs = clock.nowUs();
    }
    int region = ids.isEmpty() ? fault.region() : targets.regionOf(ids.getFirst());
    spans.add(
        new FaultSpan(
            fault.action(),
            region,
            fault.peer(),
            fault.oneWay(),
            ids,
            beginUs,
            appliedUs,
            undoUs,
            undoneUs,
            fault.from()));
  }
}
