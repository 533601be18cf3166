package latchkey.drill.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Call;
import latchkey.drill.history.Change;
import latchkey.drill.history.Entry;
import latchkey.drill.history.Exchange;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.History;
import latchkey.drill.history.Mark;
import latchkey.drill.history.Run;
import latchkey.drill.history.Session;
import latchkey.drill.history.SignIn;
import latchkey.drill.workload.Fault;

/** Writes a small history by hand. Times are in seconds, and a request takes 10 ms unless told. */
public final class Script {
  public static final int WEST = 0;
  public static final int CENTRAL = 1;
  public static final int EAST = 2;

  public static final int WEST_0 = 0;
  public static final int WEST_1 = 1;
  public static final int CENTRAL_0 = 2;
  public static final int EAST_0 = 3;

  /** An engineer and operator. */
  public static final int ALICE = 0;

  /** A read-only job. */
  public static final int BACKUP = 1;

  // Every device's home is in the west.
  public static final int IOS = 0;
  public static final int NXOS = 1;
  public static final int LINUX = 2;
  public static final int JUNOS = 3;

  /** An IOS device that runs a command only on a yes. */
  public static final int NO_FALLBACK = 4;

  /** An IOS device that keeps one connection. */
  public static final int SINGLE_CONNECT = 5;

  public static final int SHOW = 0;
  public static final int CONFIGURE = 1;
  public static final int HOSTILE = 2;

  /** The code step that begins at time zero. */
  static final long STEP = 60_000_000;

  private static final double TOOK_S = 0.01;
  private static final List<String> REGIONS = List.of("west", "central", "east");

  private static final List<Run.Device> DEVICES =
      Stream.concat(
              Stream.of("ios", "nxos", "linux", "junos")
                  .map(platform -> new Run.Device(platform + "-0", platform, WEST, false, false)),
              Stream.of(
                  new Run.Device("ios-1", "ios", WEST, true, false),
                  new Run.Device("ios-2", "ios", WEST, false, true)))
          .toList();

  private final List<Entry> entries = new ArrayList<>();
  private double ceilingS = 4 * 3600;
  private int rememberedShells = 250_000;
  private String user = "backup";
  private boolean ignoredName;
  private String standingName = "backup";
  private Session.Protocol protocol = Session.Protocol.TACACS_ASCII;
  private String address = "192.0.2.1";
  private int issued;
  private long index;

  /** One session, to which a test adds exchanges. */
  public final class Shell {
    private final Session session;

    private Shell(Session session) {
      this.session = session;
      entries.add(session);
    }

    public String token() {
      return session.mints().getLast().id();
    }

    public Shell command(double at, Answer answer) {
      return command(at, WEST_0, answer);
    }

    public Shell command(double at, int server, Answer answer) {
      return send(Exchange.Kind.COMMAND, SHOW, at, server, answer);
    }

    /** A command that is denied for this stated reason. */
    public Shell denied(double at, int server, String reason) {
      return add(
          new Exchange(
              Exchange.Kind.COMMAND,
              SHOW,
              0,
              server,
              us(at),
              0,
              (int) us(TOOK_S),
              Answer.NO,
              reason));
    }

    public Shell stop(double at, Answer answer) {
      return send(Exchange.Kind.STOP_RECORD, 0, at, WEST_0, answer);
    }

    public Shell send(Exchange.Kind kind, int detail, double at, int server, Answer answer) {
      return add(new Exchange(kind, detail, 0, server, us(at), 0, (int) us(TOOK_S), answer, ""));
    }

    public Shell add(Exchange exchange) {
      session.exchanges().add(exchange);
      return this;
    }
  }

  Script ceiling(double seconds) {
    ceilingS = seconds;
    return this;
  }

  Script remembering(int shells) {
    rememberedShells = shells;
    return this;
  }

  /** From here on, mints give this login name. */
  public Script named(String name) {
    user = name;
    ignoredName = false;
    return this;
  }

  /** From here on, devices send this login name whatever the mint gave. */
  Script insistingOn(String name) {
    user = name;
    ignoredName = true;
    return this;
  }

  /** From here on, mints give this standing name. */
  public Script standing(String name) {
    standingName = name;
    return this;
  }

  Script over(Session.Protocol newProtocol) {
    protocol = newProtocol;
    return this;
  }

  /** From here on, sessions come from this address. */
  Script from(String remoteAddress) {
    address = remoteAddress;
    return this;
  }

  /** Returns the id that a yes gives. */
  String signIn(int principal, long step, double at, int server, Answer answer) {
    var id = "sign-in:" + issued++ + (principal == ALICE ? ":alice" : ":backup");
    entries.add(new SignIn(principal, step, false, List.of(call(at, server, answer, id, 0))));
    return id;
  }

  String jobSignIn(double at) {
    return signIn(BACKUP, 0, at, WEST_0, Answer.YES);
  }

  Shell mint(String signIn, int device, double at, Answer answer) {
    return mint(BACKUP, signIn, device, at, answer);
  }

  Shell mint(int principal, String signIn, int device, double at, Answer answer) {
    var mint =
        call(at, WEST_0, answer, "token:" + issued++ + ":backup:" + DEVICES.get(device).name(), 0);
    return new Shell(
        new Session(
            false,
            principal,
            signIn,
            device,
            protocol,
            WEST,
            address,
            "tty1",
            new ArrayList<>(List.of(mint)),
            new ArrayList<>(),
            user,
            ignoredName,
            standingName));
  }

  /** The job signs in and mints, just before this time. */
  public Shell token(int device, double at) {
    return mint(jobSignIn(at - 0.04), device, at - 0.02, Answer.YES);
  }

  public Shell logIn(int device, double at) {
    return token(device, at)
        .send(Exchange.Kind.REDEEM, 0, at, WEST_0, Answer.YES)
        .send(Exchange.Kind.START_RECORD, 0, at + TOOK_S, WEST_0, Answer.YES);
  }

  /** A saved revocation, asked for in the east. */
  public void revoke(Shell shell, double at) {
    revoke(Mark.Subject.TOKEN, shell.token(), at);
  }

  void revoke(Mark.Subject subject, String name, double at) {
    mark(Mark.Kind.REVOKE, subject, name, at);
  }

  void mark(Mark.Kind kind, Mark.Subject subject, String name, double at) {
    change(Change.Origin.STEADY, at, EAST_0, Answer.YES, new Mark(kind, subject, name));
  }

  void tryToRevoke(double at, int server, Answer answer, Shell... shells) {
    var marks =
        Arrays.stream(shells)
            .map(shell -> new Mark(Mark.Kind.REVOKE, Mark.Subject.TOKEN, shell.token()));
    change(Change.Origin.STEADY, at, server, answer, marks.toArray(Mark[]::new));
  }

  public void flood(double at) {
    change(Change.Origin.FLOOD, at, EAST_0, Answer.YES);
  }

  /** Makes the directory hand out its indexes again. */
  void forgetIndexes() {
    index = 0;
  }

  public void cut(int region, double from, double to) {
    fault(Fault.Action.CUT_REGION, region, -1, List.of(), from, to);
  }

  void overload(int region, double from, double to) {
    fault(Fault.Action.OVERLOAD, region, -1, List.of(), from, to);
  }

  /** A session whose mint a western server refuses for this reason. */
  public void refusedMint(double at, String reason) {
    refusedMint(at, TOOK_S, reason);
  }

  void refusedMint(double at, double tookS, String reason) {
    var session = mint(jobSignIn(at - 0.04), IOS, at, Answer.UNAVAILABLE).session;
    session.mints().set(0, refusal(at, tookS, reason));
  }

  void refusedChange(double at, String reason) {
    entries.add(new Change(Change.Origin.STEADY, List.of(), List.of(refusal(at, TOOK_S, reason))));
  }

  private static Call refusal(double at, double tookS, String reason) {
    return new Call(WEST_0, us(at), 0, (int) us(tookS), Answer.UNAVAILABLE, 503, reason, "", 0);
  }

  void cutLink(int region, int peer, double from, double to) {
    fault(Fault.Action.CUT_LINK, region, peer, List.of(), from, to);
  }

  void losePower(int region, double from, double to) {
    var ids =
        Stream.of("-directory", "-store-0-0", "-store-0-1", "-store-0-2")
            .map(REGIONS.get(region)::concat)
            .toList();
    fault(Fault.Action.POWER_LOSS, region, -1, ids, from, to);
  }

  void isolate(String process, Fault.Side side, double from, double to) {
    entries.add(
        new FaultSpan(
            Fault.Action.ISOLATE,
            WEST,
            -1,
            false,
            List.of(process),
            us(from),
            us(from + TOOK_S),
            us(to),
            us(to + TOOK_S),
            Optional.of(side)));
  }

  public void hit(Fault.Action action, String process, double from, double to) {
    fault(
        action,
        REGIONS.indexOf(process.substring(0, process.indexOf('-'))),
        -1,
        List.of(process),
        from,
        to);
  }

  public void add(Entry entry) {
    entries.add(entry);
  }

  /** A run of 100 s, of which 10 s are warm-up. */
  public History history() {
    var run =
        new Run(
            "by hand",
            1,
            1_000_000,
            STEP * us(30),
            us(10),
            us(100),
            new Run.Limits(us(60), us(600), us(3600), us(ceilingS), rememberedShells),
            REGIONS,
            List.of(
                new Run.Server("west-server-0", WEST),
                new Run.Server("west-server-1", WEST),
                new Run.Server("central-server-0", CENTRAL),
                new Run.Server("east-server-0", EAST)),
            List.of(
                new Run.Principal("alice", true, "operator"),
                new Run.Principal("backup", false, "read-only")),
            DEVICES,
            List.of(
                "show version", "configure terminal", "</pre><script>alert(1)</script>\033[2J"));
    return History.of(run, entries);
  }

  Outcome outcome() {
    return Checker.check(history());
  }

  Findings findings() {
    return outcome().findings();
  }

  /** Each violated check, once for each violation. */
  List<Check> violations() {
    var findings = findings();
    return Arrays.stream(Check.values())
        .flatMap(check -> Collections.nCopies((int) findings.violations(check), check).stream())
        .toList();
  }

  public static long us(double seconds) {
    return Math.round(seconds * 1e6);
  }

  private void change(Change.Origin origin, double at, int server, Answer answer, Mark... marks) {
    entries.add(new Change(origin, List.of(marks), List.of(call(at, server, answer, "", ++index))));
  }

  private void fault(
      Fault.Action action, int region, int peer, List<String> processes, double from, double to) {
    entries.add(
        new FaultSpan(
            action,
            region,
            peer,
            false,
            processes,
            us(from),
            us(from + TOOK_S),
            us(to),
            us(to + TOOK_S)));
  }

  private static Call call(double at, int server, Answer answer, String id, long index) {
    boolean yes = answer == Answer.YES;
    return new Call(
        server, us(at), 0, (int) us(TOOK_S), answer, 0, "", yes ? id : "", yes ? index : 0);
  }
}
