package latchkey.drill.load.device;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import latchkey.api.TokenReply;
import latchkey.api.TokenRequest;
import latchkey.drill.history.Call;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;
import latchkey.drill.history.Session.Protocol;
import latchkey.drill.load.client.Accounts;
import latchkey.drill.load.client.Accounts.Holder;
import latchkey.drill.load.client.Api;
import latchkey.drill.load.plan.Plan;
import latchkey.drill.load.plan.Stage;
import latchkey.drill.workload.Workload;
import latchkey.wire.Feature;

/** The client's side of a session: it picks who and from where, and gets the token. */
final class Minter {
  private static final int UNAUTHORIZED = 401;

  private static final String JUMP_HOSTS = "192.0.2.";

  /** Of the offered sessions on shared lines, those that keep to the standing name. */
  private static final double STANDING_NAME_SHARE = 0.05;

  private final Stage stage;
  private final Plan plan;
  private final Api api;
  private final Accounts accounts;
  private final Network network;
  private final Phrasebook phrasebook;
  private final DeadRegions dead;

  /** By region and principal, the server that the client keeps to. */
  private final int[][] servers;

  Minter(Stage stage, Api api, Accounts accounts, Network network) {
    this.stage = stage;
    this.plan = stage.plan();
    this.api = api;
    this.accounts = accounts;
    this.network = network;
    this.dead = new DeadRegions(stage);
    this.phrasebook = new Phrasebook(plan.commands());
    this.servers = new int[Workload.REGIONS][];
    Arrays.setAll(
        servers,
        region ->
            IntStream.range(0, plan.principalCount())
                .map(_ -> plan.firstServer(region, stage.random()))
                .toArray());
  }

  /** Mints for whoever is next to open a session. See {@link #mint(Visit, long, Consumer)}. */
  void mint(Traffic.Target target, boolean probing, long dueUs, Consumer<Shell> then) {
    Holder holder = accounts.drawBusy(stage.random());
    if (holder == null) {
      return;
    }
    int home = target.device().region;
    boolean remote = !probing && stage.chance(plan.workload().crossRegionShare());
    int region = remote ? plan.otherRegion(home, stage.random()) : home;
    String address = remoteAddress(holder.principal(), region);
    mint(new Visit(target, probing, holder, region, address, Optional.empty()), dueUs, then);
  }

  /** Hands over the shell if a token comes. Otherwise the session is recorded and over. */
  void mint(Visit visit, long dueUs, Consumer<Shell> then) {
    stage.recorder().begin();
    new Asking(visit, dueUs, then).begin();
  }

  /** A client asks its own region. If the workload has stand-ins, it may then turn to another. */
  private final class Asking {
    private final Visit visit;
    private final long dueUs;
    private final Consumer<Shell> then;
    private final int home;
    private final List<Call> calls = new ArrayList<>(1);
    private boolean mayTurn;
    private int region;
    private int standInAsks;

    Asking(Visit visit, long dueUs, Consumer<Shell> then) {
      this.visit = visit;
      this.dueUs = dueUs;
      this.then = then;
      home = visit.target().device().region;
      region = visit.region();
      mayTurn = plan.workload().standInShare() > 0 && !visit.probing();
    }

    void begin() {
      if (mayTurn && (dead.isPassedOver(region) || (region != home && dead.has(home)))) {
        turn();
      } else {
        ask(mayTurn && region != home && stage.chance(plan.workload().standInShare()));
      }
    }

    private void turn() {
      mayTurn = false;
      region = dead.has(region) ? plan.otherRegion(region, stage.random()) : region;
      ask(dead.has(home));
    }

    private void ask(boolean standIn) {
      Holder holder = visit.holder();
      int server = servers[region][holder.principal()];
      api.mint(
          holder.signIn().credential(),
          new TokenRequest(visit.target().device().name, standIn ? Boolean.TRUE : null),
          server,
          dueUs,
          result -> {
            Call first = result.calls().getFirst();
            if (first.status() == 0 || first.isTurnedAway()) {
              servers[region][holder.principal()] = plan.servers(region).after(server);
            }
            if (result.last().status() == UNAUTHORIZED) {
              accounts.lose(holder);
            }
            standInAsks = standIn ? standInAsks + result.calls().size() : 0;
            heard(result);
          });
    }

    private void heard(Api.Result<TokenReply> result) {
      calls.addAll(result.calls());
      dead.learn(result.calls());
      if (mayTurn
          && !result.last().answer().isVerdict()
          && (dead.has(region) || dead.has(home))
          && stage.isOpenAt(stage.nowUs())) {
        turn();
      } else {
        minted(this, new Api.Result<>(calls, result.reply()), then);
      }
    }
  }

  private void minted(Asking asking, Api.Result<TokenReply> result, Consumer<Shell> then) {
    Visit visit = asking.visit;

    Traffic.Target target = visit.target();
    Holder holder = visit.holder();
    Device device = target.device();
    TokenReply token = result.reply();
    Run.Principal user = plan.principal(holder.principal());
    String given = token == null ? user.name() : token.user();
    String standing = Api.standingNameIn(result);
    boolean keepsToStanding =
        !standing.isEmpty()
            && !visit.probing()
            && device.profile.sharesLines()
            && stage.chance(STANDING_NAME_SHARE);
    var login =
        new Login(
            device,
            visit.name().orElse(keepsToStanding ? standing : given),
            user.role().equals("operator") ? 15 : 1,
            // Below that feature, the checker's Linux lines must also be those of one address.
            device.profile == Profile.LINUX && !stage.has(Feature.LINUX_LINES)
                ? JUMP_HOSTS + (device.region + 1)
                : visit.remoteAddress(),
            device.takeTerminal(),
            token == null ? "" : token.token());
    Dialect dialect =
        target.protocol() == Protocol.RADIUS
            ? new RadiusDialect(network, stage.random(), login)
            : new TacacsDialect(network, phrasebook, stage, login);
    var session =
        new Session(
            visit.probing(),
            holder.principal(),
            holder.signIn().id(),
            device.position,
            target.protocol(),
            asking.region,
            login.remoteAddress(),
            dialect.port(),
            result.calls(),
            new ArrayList<>(),
            login.user(),
            !login.user().equals(given),
            standing,
            asking.standInAsks,
            token != null && token.standIn() != null);
    var shell = new Shell(stage, network, login, dialect, session);
    if (token == null || !stage.isOpenAt(stage.nowUs())) {
      shell.release();
    } else {
      then.accept(shell);
    }
  }

  /** A principal has one machine in each region, and each region one jump host. */
  String remoteAddress(int principal, int region) {
    if (stage.chance(plan.workload().jumpHostShare())) {
      return JUMP_HOSTS + (region + 1);
    }
    return "10."
        + (region << 6 | principal >> 16)
        + "."
        + (principal >> 8 & 255)
        + "."
        + (principal & 255);
  }
}
