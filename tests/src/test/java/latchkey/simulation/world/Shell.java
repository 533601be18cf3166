package latchkey.simulation.world;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static latchkey.tacacs.AccountingRequest.START;
import static latchkey.tacacs.AccountingRequest.STOP;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import latchkey.server.decide.Authorization;
import latchkey.store.tokens.Redemption;
import latchkey.tacacs.Caller;

/** A shell that a login may open: when it really was open, and all that its box sent about it. */
public final class Shell {
  public static final long NEVER = Long.MAX_VALUE;

  public final List<Attempt<Authorization>> execs = new ArrayList<>();
  public final List<Attempt<Authorization>> lookUps = new ArrayList<>();
  public final List<Attempt<Authorization>> commands = new ArrayList<>();
  public final List<Attempt<?>> starts = new ArrayList<>();
  public final List<Attempt<?>> stops = new ArrayList<>();

  private final Server usual;
  private final World world;
  private final Login login;
  private String task;
  private long openedMs = NEVER;
  private long closedMs = NEVER;
  private long openedSeconds;
  private long closedSeconds;

  Shell(Server usual, Login login) {
    this.usual = usual;
    this.login = login;
    world = usual.world;
    task = Long.toString(world.history().nextNumber());
    login.shells.add(this);
  }

  public Login login() {
    return login;
  }

  public History.Mint mint() {
    return login.mint();
  }

  /** The user name that was typed. */
  public String name() {
    return login.caller().user();
  }

  /** Unlike every other shell's, unless it has been set. */
  public String task() {
    return task;
  }

  public void setTask(String task) {
    this.task = task;
  }

  public long openedMs() {
    return openedMs;
  }

  /** When it ended, or its box gave up opening it. */
  public long closedMs() {
    return closedMs;
  }

  /** By its box's clock. */
  public long openedSeconds() {
    return openedSeconds;
  }

  public long closedSeconds() {
    return closedSeconds;
  }

  /** One more channel of the same connection, which has yet to open. */
  public Shell another() {
    return new Shell(usual, login);
  }

  /** The box opens it, and tells nobody. A second call does nothing. */
  public void open() {
    if (openedMs == NEVER) {
      openedMs = world.scheduler().nowMs();
      openedSeconds = login.box().clockSeconds(world);
    }
  }

  /** The box ends it, and tells nobody. A second call does nothing. */
  public void close() {
    if (closedMs == NEVER) {
      closedMs = world.scheduler().nowMs();
      closedSeconds = login.box().clockSeconds(world);
    }
  }

  public Attempt<Redemption> redeemAt(Server server) {
    return login.redeemAt(server);
  }

  /** On Linux it is a look-up. */
  public Attempt<Authorization> execAt(Server server) {
    List<Attempt<Authorization>> asked = login.box().isLinux() ? lookUps : execs;
    InetAddress source = login.box().nextSource();
    asked.add(
        server.ask(
            login.box(),
            source,
            login.caller(),
            (broker, asker) -> broker.authorizer().exec(asker),
            Shell::outcomeOf));
    return asked.getLast().from(source);
  }

  /** Opens it, and sends the start record or another copy of it. */
  public Attempt<?> startAt(Server server) {
    open();
    var arguments = new ArrayList<>(List.of("task_id=" + task, "service=shell"));
    if (login.box().habits().givesTimes()) {
      arguments.add("start_time=" + openedSeconds);
    }
    starts.add(server.account(login.box(), START, login.caller(), arguments));
    return starts.getLast();
  }

  public Attempt<Authorization> runAt(Server server, String command) {
    return runAt(
        server, command, login.box().isLinux() ? new Caller(name(), "UNK", "UNK") : login.caller());
  }

  public Attempt<Authorization> runAt(Server server, String command, Caller named) {
    InetAddress source = login.box().nextSource();
    commands.add(
        server.ask(
            login.box(),
            source,
            named,
            (broker, asker) -> broker.authorizer().command(asker, command),
            Shell::outcomeOf));
    return commands.getLast().from(source);
  }

  /** What its usual server says of a command that can wait no longer. */
  public boolean isPermittedAtTheDeadline(String command) {
    return usual
            .ask(
                login.box(),
                login.box().nextSource(),
                login.caller(),
                (broker, asker) ->
                    completedFuture(broker.authorizer().isPermittedByTheCache(asker, command)),
                permitted -> permitted ? Outcome.PERMITTED : Outcome.OVERLOADED)
            .await()
        == Outcome.PERMITTED;
  }

  /** Ends it, and sends the stop record or another copy of it. */
  public Attempt<?> stopAt(Server server) {
    open();
    close();
    var arguments = new ArrayList<>(List.of("task_id=" + task, "service=shell"));
    if (login.box().habits().givesTimes()) {
      arguments.add("stop_time=" + closedSeconds);
    }
    if (login.box().habits().givesElapsed()) {
      arguments.add("elapsed_time=" + (closedMs - openedMs) / 1000);
    }
    stops.add(server.account(login.box(), STOP, login.caller(), arguments));
    return stops.getLast();
  }

  public Outcome redeem() {
    return redeemAt(usual).await();
  }

  public Outcome exec() {
    return execAt(usual).await();
  }

  public Outcome start() {
    return startAt(usual).await();
  }

  public Outcome run(String command) {
    return runAt(usual, command).await();
  }

  public Outcome stop() {
    return stopAt(usual).await();
  }

  /** Sends a stop record on this shell's line that is none of its own. */
  public Outcome strayStop(String... arguments) {
    return usual.account(login.box(), STOP, login.caller(), List.of(arguments)).await();
  }

  static Outcome outcomeOf(Authorization answer) {
    return answer instanceof Authorization.Deny deny
        ? Outcome.of(deny.reason())
        : Outcome.PERMITTED;
  }

  @Override
  public String toString() {
    return "task " + task + " of " + login;
  }
}
