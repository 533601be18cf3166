package latchkey.server.disconnect;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import latchkey.feed.View;
import latchkey.model.Device;
import latchkey.model.Layout;
import latchkey.model.Line;
import latchkey.model.RadiusSession;
import latchkey.model.Table;
import latchkey.server.Broker;
import latchkey.store.Login;
import latchkey.store.LoginPage;
import latchkey.store.LoginQuery;
import latchkey.store.RegionReport;
import latchkey.store.StoreCommand;
import latchkey.store.shells.Scope;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a Disconnect-Request for each revoked RADIUS login of this server's region.
 *
 * <p>The work is read from the store whenever the mark index has moved, so it makes no difference
 * whether a mark came at once, after a heal, or while this server was down. The only lasting record
 * that the work is done is that the line closes: on the acknowledgement of a request for all of its
 * shells, and otherwise on their stop records.
 */
public final class Disconnector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Disconnector.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration STANDBY_PERIOD = Duration.ofSeconds(5);

  /** With the waits, this also bounds the open sockets, at 770. */
  private static final Duration GAP = Duration.ofMillis(20);

  private static final List<Duration> WAITS =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(4));

  /** A page is sent within a second of its reading, before its ports have other shells. */
  private static final int PAGE = 50;

  private final Broker broker;
  private final String processId;
  private final String region;
  private final InetAddress from;
  private final Thread thread;

  /** By shard, the numbers of the logins that were tried and are still listed. */
  private final Map<Layout.Shard, Set<Long>> tried = new HashMap<>();

  private @Nullable Table<String, Device> inventory;
  private boolean anyDeviceTakesThem;
  private long finishedIndex;

  private Disconnector(Broker broker, String processId, String region, InetAddress from) {
    this.broker = broker;
    this.processId = processId;
    this.region = region;
    this.from = from;
    thread = Thread.ofPlatform().daemon().name("disconnects").unstarted(this::run);
  }

  /** {@code from} is the RADIUS port's address, by which devices know this server. */
  public static Disconnector start(
      Broker broker, String processId, String region, InetAddress from) {
    var disconnector = new Disconnector(broker, processId, region, from);
    disconnector.thread.start();
    return disconnector;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(catchUp());
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns how long to wait before the next look. */
  private Duration catchUp() throws InterruptedException {
    View view = broker.view();
    if (view.index() == finishedIndex || !anyDeviceTakesThem(view)) {
      return PERIOD;
    }
    try {
      if (!isSender(broker.regionReport().get())) {
        return STANDBY_PERIOD;
      }
    } catch (ExecutionException witnessIsSilent) {
      return PERIOD;
    }
    boolean finished = true;
    for (Layout.Shard shard : broker.layout().shards()) {
      if (shard.region() == broker.layout().indexOf(region)) {
        finished &= pass(shard);
      }
    }
    finishedIndex = finished ? view.index() : finishedIndex;
    return PERIOD;
  }

  private boolean anyDeviceTakesThem(View view) {
    if (inventory != view.estate().devices()) {
      inventory = view.estate().devices();
      anyDeviceTakesThem = inventory.values().anyMatch(Device::takesDisconnects);
    }
    return anyDeviceTakesThem;
  }

  /** The first live server by id. Two may think so for a moment, which only doubles a request. */
  private boolean isSender(RegionReport report) {
    return report.servers().stream()
        .filter(server -> !server.isSilent())
        .findFirst()
        .filter(server -> server.id().equals(processId))
        .isPresent();
  }

  /** Goes through a shard's logins, and returns whether it got to the end. */
  private boolean pass(Layout.Shard shard) throws InterruptedException {
    Set<Long> known = tried.computeIfAbsent(shard, _ -> new HashSet<>());
    var listed = new HashSet<Long>();
    var lines = new HashSet<Line>();
    long after = 0;
    do {
      LoginPage page;
      try {
        page = broker.roster().list(shard, LoginQuery.UNSTOPPABLE, 0, after, PAGE).get();
      } catch (ExecutionException shardIsSilent) {
        return false;
      }
      for (LoginPage.Listed each : page.logins()) {
        Login login = each.login();
        Device device = broker.view().estate().devices().get(login.line().device());
        if (login.line().isOverRadius() && device != null && device.takesDisconnects()) {
          listed.add(login.number());
          String session = RadiusSession.idIn(login.task(), login.token());
          // A stop is surely this login's only if it named the session.
          if (known.add(login.number())
              && (session.isEmpty() ? lines.add(login.line()) : !login.stopped())) {
            Thread.startVirtualThread(() -> disconnect(shard, device, each, session));
            Thread.sleep(GAP);
          }
        }
      }
      after = page.next();
    } while (after != 0);
    known.retainAll(listed);
    return true;
  }

  private void disconnect(
      Layout.Shard shard, Device device, LoginPage.Listed listed, String session) {
    Login login = listed.login();
    Line line = login.line();
    var to = new InetSocketAddress(device.prefix().firstAddress(), device.disconnectPort());
    Exchange.Result result =
        new Exchange(from, to, broker.secretsOf(device), WAITS)
            .disconnect(line, line.loginName().spellingsOn(device.platform()), session);
    broker
        .audit()
        .record(
            "disconnect",
            "outcome",
            result.outcome(),
            "device",
            line.device(),
            "user",
            line.user(),
            "port",
            line.devicePort(),
            "token",
            login.token().subject().id(),
            "details",
            result.details());
    if (result.endedLine()) {
      broker
          .roster()
          .close(shard, new StoreCommand.Close(line, Scope.LINE, listed.seen()))
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  LOG.warn(
                      "A disconnected login on {} may stay listed: {}",
                      line.device(),
                      failure.getMessage());
                }
              });
    }
  }
}
