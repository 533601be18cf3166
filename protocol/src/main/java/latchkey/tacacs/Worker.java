package latchkey.tacacs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import latchkey.linux.Host;
import latchkey.linux.Poller;
import latchkey.linux.PollingThread;
import latchkey.linux.Sockets;
import latchkey.runtime.Backlog;
import latchkey.tacacs.Senders.Sender;

/** One thread, its share of the listening sockets, and the connections that it serves. */
final class Worker {
  /** As many as one poll serves, so that new and held connections get equal turns. */
  private static final int ACCEPTS_PER_TURN = 256;

  /** A poll that returns this soon has not slept. */
  private static final long SHORTEST_SLEEP_NS = 20_000;

  /** One pass enforces every connection's time limits, so none needs a timer. */
  private static final long SWEEP_MS = 1000;

  /** While requests are prompt, one turn in this time asks how long they have waited. */
  private static final long SAMPLE_GAP_MS = 5;

  /**
   * A synced group of records brings a hundred replies at once, and a command or a login should not
   * wait for them all. So a turn sends only a few. Once some have been left for this long, it sends
   * a quarter of them as well, so that they cannot pile up.
   */
  private static final long LATE_REPLIES_WAIT_MS = 3;

  private static final int LATE_REPLIES_PER_TURN = 4;

  /** Most are replies for which a user waits, so they go before the records'. */
  private static final int TASKS_PER_TURN = 64;

  private static final int MAX_SPARE_SOCKETS = 1024;

  /** A thread helps one that is so much later than itself. It is far longer than a collection. */
  private static final long HELP_FROM_MS = 100;

  private static final int HELP_PER_DOOR = 8;
  private static final String KNOB = System.getenv().getOrDefault("KNOB", "");

  final Poller poller = new Poller();
  final Sockets sockets = new Sockets();
  final Batch batch = new Batch();
  final ByteBuffer spare = Batch.newSpace();
  final Backlog backlog = new Backlog();
  final Deadlines deadlines;
  final Clients clients;
  final Admission.Tally admission;
  final Holdings<DeviceSocket> holdings;
  private final HeadStart headStart;
  private final List<Door> doors;
  private final int number;
  private final List<Worker> staff;
  private final Crew crew;
  private final Queue<DeviceSocket> arrivals = new ConcurrentLinkedQueue<>();
  private final PollingThread thread;
  private final Deque<DeviceSocket> spareSockets = new ArrayDeque<>();

  /** The tasks that will answer records, and the socket of each. */
  private final Deque<Runnable> lateTasks = new ArrayDeque<>();

  private final Deque<DeviceSocket> lateSockets = new ArrayDeque<>();

  /** See {@link TacacsListener#refuseAll}. */
  volatile boolean isToRefuse;

  long turns;
  private final AtomicLong busyNs = new AtomicLong();
  private final AtomicLong turnedAtMs = new AtomicLong(monotonicMs());
  private boolean isRefusing;
  private int onDuty;
  private long sampleAtMs = monotonicMs();

  /** The gap counts from here, since the process may be paused before the turn ends. */
  private long sampledAtMs;

  /** Of this turn, or -1. Held connections are served promptly even while new ones queue. */
  private long longestWaitMs = -1;

  private long repliesDueMs = Long.MAX_VALUE;
  private long sweepAtMs = monotonicMs() + SWEEP_MS;

  /**
   * @param staff all the port's threads, which must be there by its {@link #start}
   */
  Worker(
      int number,
      List<Worker> staff,
      Crew crew,
      List<Integer> listening,
      Clients clients,
      Admission.Tally admission,
      long maxHeldBytes) {
    this.number = number;
    this.staff = staff;
    this.crew = crew;
    this.doors = listening.stream().map(fd -> new Door(this, fd)).toList();
    this.clients = clients;
    this.deadlines = new Deadlines(clients::pauses, clients::hasALease);
    this.headStart = new HeadStart(clients::pauses, clients::hasALease);
    this.admission = admission;
    this.holdings = new Holdings<>(maxHeldBytes);
    thread = new PollingThread("tacacs-" + number, poller, this::timedTurn, this::release);
  }

  void start() {
    thread.start();
  }

  static long monotonicMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  /** For one that was never started. */
  void discard() {
    batch.close();
    poller.close();
  }

  void stop() {
    thread.stop();
  }

  CompletableFuture<Void> ended() {
    return thread.ended();
  }

  void wake() {
    poller.execute(() -> {});
  }

  /** How long it has been awake. Any thread may ask. */
  long busyNs() {
    return busyNs.getOpaque();
  }

  private void release() {
    doors.forEach(Door::shut); // They are not this thread's to close.
    admission.releaseAll();
    batch.close();
  }

  private void timedTurn() {
    long startNs = System.nanoTime();
    long sleptNs = turn();
    long endNs = System.nanoTime();
    busyNs.setOpaque(busyNs() + endNs - startNs - (sleptNs < SHORTEST_SLEEP_NS ? 0 : sleptNs));
    turnedAtMs.setOpaque(NANOSECONDS.toMillis(endNs));
    crew.review(endNs);
  }

  /** Those on duty share the doors out. For a moment, two may watch one. */
  private void openOwnDoors() {
    int own = Math.ceilDiv(doors.size(), onDuty);
    for (int i = 0; i < doors.size(); i++) {
      if (!isRefusing && i % onDuty == number) {
        doors.get(i).open(Math.ceilDiv(ACCEPTS_PER_TURN, own));
      } else {
        doors.get(i).shut();
      }
    }
  }

  /** Gives the time that it slept. */
  private long turn() {
    if (isRefusing != isToRefuse || onDuty != crew.size()) {
      isRefusing = isToRefuse;
      onDuty = crew.size();
      openOwnDoors();
      if (isRefusing) {
        forEachSocket(DeviceSocket::hangUp);
      }
    }
    long startMs = monotonicMs();
    long sleepMs = Math.min(deadlines.settle(startMs), startMs + SWEEP_MS) - startMs;
    if (headStart.isRunning()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      return 0;
    }
    turns++;
    boolean maySleep = lateTasks.isEmpty() && longestWaitMs < 0;
    if (poller.pollDescriptors(maySleep ? MILLISECONDS.toMicros(sleepMs) : 0)) {
      // Or each door, with all who wait at it, would count as one among thousands of busy sockets.
      doors.forEach(Door::takeMost);
    }
    batch.serve();
    if (longestWaitMs >= 0) {
      long nowMs = monotonicMs();
      backlog.note(longestWaitMs, nowMs);
      sampleAtMs = longestWaitMs < Backlog.PROMPT_MS ? sampledAtMs + SAMPLE_GAP_MS : nowMs;
      longestWaitMs = -1;
      helpTheLate(nowMs);
    }
    sendLateReplies();

    if (monotonicMs() >= sweepAtMs) {
      sweepAtMs = monotonicMs() + SWEEP_MS;
      sweep();
    }
    return poller.lastSleepNs();
  }

  /**
   * Threads do not get equal CPU on a busy machine, and the latest one's backlog holds back a whole
   * region's mints. See journal/one-late-thread.md.
   */
  private void helpTheLate(long nowMs) {
    if (KNOB.equals("off") || (KNOB.equals("t") && System.currentTimeMillis() / 6000 % 2 == 1)) {
      return;
    }
    if (isRefusing || number >= onDuty) {
      return;
    }
    long farLaterMs = backlog.ms(nowMs) + HELP_FROM_MS;
    for (int owner = 0; owner < onDuty; owner++) {
      if (owner != number && staff.get(owner).lateMs(nowMs) >= farLaterMs) {
        for (int door = owner; door < doors.size(); door += onDuty) {
          takeFromAnother(doors.get(door));
        }
      }
    }
    batch.serve();
  }

  /** One that gets no CPU notes no backlog. An idle one looks the same, but its doors are empty. */
  private long lateMs(long nowMs) {
    return Math.max(backlog.ms(nowMs), nowMs - turnedAtMs.getOpaque());
  }

  /** Any error is for the door's own thread to report. */
  private void takeFromAnother(Door door) {
    for (int taken = 0, fd; taken < HELP_PER_DOOR && (fd = door.accept()) >= 0; taken++) {
      sampleAtMs = sampledAtMs; // It is not as prompt as this thread's own.
      take(fd, sockets.peer());
    }
  }

  private void sendLateReplies() {
    poller.runTasks(TASKS_PER_TURN);
    if (lateTasks.isEmpty()) {
      return;
    }
    long nowMs = monotonicMs();
    int most = LATE_REPLIES_PER_TURN + (nowMs < repliesDueMs ? 0 : lateTasks.size() / 4);
    for (int sent = 0; sent < most && !lateTasks.isEmpty(); sent++) {
      lateSockets.remove().resume(lateTasks.remove());
    }
    repliesDueMs =
        lateTasks.isEmpty() ? Long.MAX_VALUE : Math.min(repliesDueMs, nowMs + LATE_REPLIES_WAIT_MS);
  }

  /** Has the socket run a task in this turn or a later one. Any thread may call it. */
  void defer(DeviceSocket socket, Runnable task) {
    if (thread.isCurrent()) {
      lateSockets.add(socket);
      lateTasks.add(task);
    } else {
      poller.execute(() -> defer(socket, task));
    }
  }

  void keepSpare(DeviceSocket closed) {
    if (spareSockets.size() < MAX_SPARE_SOCKETS) {
      spareSockets.push(closed);
    }
  }

  /** How long what was just read from this socket had been at this machine, if that is long. */
  long waitedMs(int fd, long nowMs) {
    if (nowMs < sampleAtMs) {
      return 0;
    }
    sampledAtMs = nowMs;
    long waitedMs = sockets.quietMs(fd);
    longestWaitMs = Math.max(longestWaitMs, waitedMs);
    return waitedMs;
  }

  /** The thread on duty that should serve this held connection. */
  Worker homeOf(int fd) {
    return staff.get(fd % onDuty);
  }

  /** Takes over a held connection that its thread has let go of. Any thread may call it. */
  void receive(DeviceSocket socket) {
    arrivals.add(socket);
    poller.execute(() -> arrivals.remove().arriveAt(this));
  }

  /** Call it once all threads have stopped. */
  void closeArrivals() {
    arrivals.forEach(socket -> sockets.close(socket.fd()));
    arrivals.clear();
  }

  /** The request has mostly come already, and is then answered without ever joining the poll. */
  void take(int fd, Host peer) {
    Sender sender = admission.admit(peer);
    if (sender == null) {
      sockets.close(fd);
      return;
    }
    DeviceSocket socket = spareSockets.poll();
    if (socket == null) {
      socket = new DeviceSocket(this, fd, sender);
    } else {
      socket.open(fd, sender);
    }
    socket.ready();
  }

  private void sweep() {
    openOwnDoors();
    forEachSocket(DeviceSocket::checkTime);
  }

  private void forEachSocket(Consumer<DeviceSocket> action) {
    poller.forEach(
        watcher -> {
          if (watcher instanceof DeviceSocket socket) {
            action.accept(socket);
          }
        });
  }
}
