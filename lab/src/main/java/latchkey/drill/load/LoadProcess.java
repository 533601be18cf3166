package latchkey.drill.load;

import static latchkey.drill.history.Clock.MILLISECOND;
import static latchkey.drill.history.Clock.SECOND;
import static latchkey.drill.history.Clock.micros;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import latchkey.api.LevelReply;
import latchkey.api.SignInRequest;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.drill.history.Call;
import latchkey.drill.history.Change;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Entry;
import latchkey.drill.history.HistoryWriter;
import latchkey.drill.history.SignIn;
import latchkey.drill.load.client.Accounts;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.client.Admin;
import latchkey.drill.load.client.Api;
import latchkey.drill.load.client.Authenticators;
import latchkey.drill.load.client.SignIns;
import latchkey.drill.load.device.Site;
import latchkey.drill.load.net.Reactor;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Recorder;
import latchkey.drill.load.plan.Stage;
import latchkey.wire.Level;

/**
 * One part of a drill's load: {@link #prepare}, then {@link #run} from a time common to all parts.
 */
public final class LoadProcess implements AutoCloseable {
  /** Once the run has closed, far longer than any request, or one login's last probes, can take. */
  private static final long WIND_DOWN_LIMIT_US = 60 * SECOND;

  private static final long PREPARATION_LIMIT_US = 900 * SECOND;
  private static final int API_THREADS = 2;
  private static final long WRITE_EVERY_US = 20 * MILLISECOND;

  private final Plan plan;
  private final HttpsTransport transport;
  private final Accounts accounts;
  private final Authenticators authenticators;
  private final SplittableRandom seeds;
  private final Queue<Entry> unwritten = new ConcurrentLinkedQueue<>();
  private final Recorder recorder = new Recorder(unwritten::add);
  private final List<Reactor> reactors = new ArrayList<>();

  /** Time zero is not yet known while preparing, so that has a clock of its own. */
  private final Clock preparing = new Clock(Clock.epochUs());

  private String adminCredential = "";
  private int level;
  private List<Holder> revoked = List.of();

  public LoadProcess(Plan plan) throws IOException {
    this.plan = plan;
    transport = new HttpsTransport(Path.of(plan.lab().ca()), API_THREADS);
    accounts = new Accounts(plan);
    authenticators = new Authenticators(plan.lab().engineers());
    seeds = new SplittableRandom(plan.workload().seed() * 10_007 + plan.part().number());
  }

  public void prepare() {
    var servers = plan.lab().servers().stream().map(server -> URI.create(server.api())).toList();
    var client = new Client(transport, servers);
    adminCredential =
        await(client.signIn(SignInRequest.withKey(plan.lab().adminKey()))).credential();
    LevelReply levels = await(client.cluster(adminCredential)).level();
    level = levels == null ? Level.FIRST : levels.committed();
    Stage stage = stage("prepare", preparing, PREPARATION_LIMIT_US);
    var api = Api.forSessions(stage, transport);
    var preparation =
        new Preparation(
            new Admin(stage, api, adminCredential),
            new SignIns(stage, api, accounts, authenticators),
            accounts);
    stage.reactor().execute(preparation::start);
    await(reactors.removeLast().ended());
    revoked = preparation.revoked();
  }

  /**
   * Returns once every session has ended and is written.
   *
   * @param proxied whether to name devices by PROXY v2 and NAS-IP-Address, not by source address
   */
  public void run(Clock clock, int threads, boolean proxied, HistoryWriter history)
      throws IOException, InterruptedException {
    long shiftUs = preparing.zeroEpochUs() - clock.zeroEpochUs();
    for (Entry entry = unwritten.poll(); entry != null; entry = unwritten.poll()) {
      history.add(shifted(entry, shiftUs));
    }
    var building = new ArrayList<CompletableFuture<Site>>();
    for (int thread = 0; thread < threads; thread++) {
      Stage stage = stage("devices-" + thread, clock, plan.closingUs());
      var part = plan.devices().part().slice(thread, threads);
      building.add(
          CompletableFuture.supplyAsync(
              () -> new Site(stage, part, Api.forSessions(stage, transport), accounts, proxied),
              stage.reactor()));
    }
    List<Site> sites = building.stream().map(LoadProcess::await).toList();
    if (clock.nowUs() > 0) {
      throw new IllegalStateException(
          "the load was ready " + clock.nowUs() / MILLISECOND + " ms after its start time");
    }
    sites.forEach(Site::start);
    Stage stage = stage("operations", clock, plan.closingUs());
    var api = Api.forOperations(stage, transport);
    var operations =
        new Operations(
            new Admin(stage, api, adminCredential),
            new SignIns(stage, api, accounts, authenticators),
            accounts,
            sites,
            history.run().limits().loginLifetimeUs());
    stage.reactor().execute(() -> operations.start(revoked));

    writeUntilQuiet(clock, history);
    for (Reactor reactor : reactors) {
      reactor.stop();
      history.add(await(reactor.ended()));
    }
    write(history);
  }

  @Override
  public void close() {
    reactors.forEach(Reactor::stop);
    transport.close();
  }

  private void writeUntilQuiet(Clock clock, HistoryWriter history)
      throws IOException, InterruptedException {
    long lastEndedUs = plan.closingUs();
    while (clock.nowUs() < plan.closingUs() || recorder.unfinished() > 0) {
      if (!unwritten.isEmpty()) {
        lastEndedUs = Math.max(lastEndedUs, clock.nowUs());
      }
      if (clock.nowUs() > lastEndedUs + WIND_DOWN_LIMIT_US) {
        throw new IllegalStateException(
            recorder.unfinished() + " requests or sessions never ended");
      }
      reactors.stream()
          .map(Reactor::ended)
          .filter(CompletableFuture::isDone)
          .forEach(LoadProcess::await);
      write(history);
      clock.sleepUntil(clock.nowUs() + WRITE_EVERY_US);
    }
  }

  private void write(HistoryWriter history) throws IOException {
    for (Entry entry = unwritten.poll(); entry != null; entry = unwritten.poll()) {
      history.add(entry);
    }
  }

  private Stage stage(String name, Clock clock, long closingUs) {
    reactors.add(Reactor.start(name, clock, micros(plan.workload().warmupS())));
    return new Stage(plan, reactors.getLast(), seeds.split(), recorder, closingUs, level);
  }

  private static Entry shifted(Entry entry, long byUs) {
    return switch (entry) {
      case SignIn it ->
          new SignIn(it.principal(), it.step(), it.replay(), shifted(it.calls(), byUs));
      case Change it -> new Change(it.origin(), it.marks(), shifted(it.calls(), byUs));
      default -> throw new IllegalArgumentException("preparation makes no " + entry.getClass());
    };
  }

  private static List<Call> shifted(List<Call> calls, long byUs) {
    return calls.stream().map(call -> call.shifted(byUs)).toList();
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw Client.unwrap(e);
    }
  }
}
