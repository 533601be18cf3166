package latchkey.drill.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import latchkey.drill.workload.Fault.Action;
import latchkey.drill.workload.Fault.Role;
import latchkey.drill.workload.Fault.Which;
import latchkey.lab.Lab;
import latchkey.model.credentials.Token;

/** Reads a workload file, checks it, and scales its rates, fleet and mark counts. */
public final class WorkloadFile {
  private static final int MAX_SECONDS = 7 * 24 * 3600;
  private static final int MAX_COUNT = 10_000_000;
  private static final int MAX_SCALE = 1000;

  /** Every platform in every region, twice. */
  private static final int MIN_DEVICES = 42;

  /** Both roles, twice. */
  private static final int MIN_PRINCIPALS = 4;

  /** What TACACS+ can carry: 255 arguments of 255 bytes, less the names and the other arguments. */
  private static final int MAX_WORDS = 253;

  private static final int MAX_WORD_BYTES = 247;

  private final double scale;

  private WorkloadFile(double scale) {
    this.scale = scale;
  }

  /** A seed that is present overrides the file's. */
  public static Workload read(Path file, double scale, OptionalLong seed) {
    if (!(scale > 0 && scale <= MAX_SCALE)) {
      throw new IllegalArgumentException("--scale must be above 0 and at most " + MAX_SCALE);
    }
    return Json.read(file).object(json -> new WorkloadFile(scale).workload(json, seed));
  }

  /** A region's position. */
  public static int region(Json json) {
    return json.count(Workload.REGIONS - 1);
  }

  private Workload workload(Json json, OptionalLong seed) {
    double duration = json.get("duration_s").number(1, MAX_SECONDS);
    double warmup = json.get("warmup_s").number(0, MAX_SECONDS);
    json.get("warmup_s").require(warmup < duration, "must be below duration_s, which includes it");
    var fleet = json.get("fleet").object(this::fleet);
    double automation = json.get("automation_share").share();
    json.get("fleet")
        .require(automation == 0 || fleet.jobs() > 0, "needs jobs for automation_share");
    json.get("fleet")
        .require(
            automation == 1 || fleet.engineers() > 0, "needs engineers, or automation_share 1");
    return new Workload(
        json.get("name").text(),
        seed.orElse(json.find("seed").map(Json::integer).orElse(0L)),
        scale,
        duration,
        warmup,
        fleet,
        regionShare(json.get("region_share")),
        rate(json.get("sessions_per_s")),
        json.find("rate_curve").map(WorkloadFile::rateCurve).orElse(RateCurve.LEVEL),
        automation,
        json.get("commands_per_session").object(WorkloadFile::logNormal),
        json.get("command_gap_ms").object(WorkloadFile::logNormal),
        commands(json.get("commands")),
        json.get("device_skew").number(0, 10),
        json.get("principal_skew").number(0, 10),
        json.get("protocol_share").object(WorkloadFile::protocolShare),
        share(json, "single_connect_share"),
        share(json, "spread_share"),
        share(json, "no_stop_share"),
        share(json, "jump_host_share"),
        share(json, "stand_in_share"),
        json.find("dead_time_s").map(time -> time.number(0, MAX_SECONDS)),
        share(json, "accounting_share"),
        share(json, "cross_region_share"),
        json.find("retransmit")
            .map(value -> value.object(WorkloadFile::retransmit))
            .orElse(new Workload.Retransmit(0, 0, 0)),
        share(json, "token_reuse_share"),
        json.find("code_sign_ins_per_s").map(this::rate).orElse(0.0),
        share(json, "code_replay_share"),
        json.find("revocations_per_s").map(this::rate).orElse(0.0),
        json.find("faults")
            .map(list -> list.list(item -> item.object(fault -> fault(fault, duration))))
            .orElse(List.of()));
  }

  private Workload.Fleet fleet(Json json) {
    int devices = scaled(json.get("devices"), MIN_DEVICES);
    json.get("devices").require(devices > 0, "must be above 0");
    return new Workload.Fleet(
        devices,
        scaled(json.get("engineers"), MIN_PRINCIPALS),
        scaled(json.get("jobs"), MIN_PRINCIPALS),
        json.find("standing_marks").map(count -> scaled(count, 1)).orElse(0));
  }

  private Fault fault(Json json, double duration) {
    double at = json.get("at_s").number(0, MAX_SECONDS);
    json.get("at_s").require(at < duration, "must be below duration_s");
    Action action = json.get("do").oneOf(Action.class);

    json.get("do").require(action != Action.OVERLOAD, "is measured, not caused; use \"pin\"");
    boolean link = action == Action.CUT_LINK;
    boolean storm = action == Action.RESTART_STORM;
    boolean disk = action == Action.WIPE || action == Action.ROLLBACK || action == Action.DESTROY;
    boolean isolate = action == Action.ISOLATE;
    boolean handicap = isolate || action == Action.SLOW_DISK || action == Action.STARVE;
    boolean process = disk || handicap || action == Action.KILL || action == Action.PAUSE;
    boolean cut = link || action == Action.CUT_REGION;
    boolean lastsUntilUndone =
        cut
            || handicap
            || action == Action.PAUSE
            || action == Action.POWER_LOSS
            || action == Action.PIN;

    Role role = process ? json.get("role").oneOf(Role.class) : Role.SERVER;
    Which which =
        process ? json.find("which").map(it -> it.oneOf(Which.class)).orElse(Which.ANY) : Which.ANY;
    json.require(
        role != Role.SERVER || which == Which.ANY,
        "asks for a server's place in Raft; use \"any\"");
    int region =
        role == Role.DIRECTORY && which != Which.ANY
            ? json.find("region").map(WorkloadFile::region).orElse(0)
            : region(json.get("region"));
    int peer = link ? region(json.get("peer")) : action.isADrain() ? region(json.get("to")) : -1;
    json.require(peer != region, link ? "cuts a region from itself" : "drains a region to itself");
    double delete = storm ? share(json, "delete_share") : 0;
    double replay = storm ? share(json, "replay_share") : 0;
    json.require(delete + replay <= 1 + 1e-9, "has shares that add up to more than 1");
    return new Fault(
        at,
        action,
        region,
        json.find("for_s")
            .map(seconds -> seconds.number(0, MAX_SECONDS))
            .orElse(lastsUntilUndone ? Double.POSITIVE_INFINITY : 0),
        peer,
        (cut || isolate) && json.find("one_way").map(Json::flag).orElse(false),
        role,
        which,
        (process || storm || action == Action.DRAIN)
            && json.find("reboot").map(Json::flag).orElse(disk),
        delete,
        replay,
        switch (action) {
          case MARK_FLOOD -> scaled(json.get("count"), 1);
          case IMPORT -> devices(json.get("count"));
          case PIN -> cpus(json.get("cpus"));
          case GROW -> shards(json.get("shards"));
          default -> 0;
        },
        action == Action.SLOW_DISK ? syncMs(json.get("sync_ms")) : 0,
        isolate ? Optional.of(json.get("from").oneOf(Fault.Side.class)) : Optional.empty(),
        action == Action.STARVE ? cpuShare(json.get("cpu_share")) : 0);
  }

  private int devices(Json json) {
    int count = scaled(json, 1);
    json.require(count > 0 && count <= Lab.MAX_IMPORT, "must be 1 to " + Lab.MAX_IMPORT);
    return count;
  }

  private static int shards(Json json) {
    json.require(json.count(Token.MAX_SHARDS) > 1, "must be above 1");
    return json.count(Token.MAX_SHARDS);
  }

  private static int cpus(Json json) {
    json.require(json.count(MAX_COUNT) > 0, "must be above 0");
    return json.count(MAX_COUNT);
  }

  private static long syncMs(Json json) {
    double syncMs = json.number(-1, Lab.MAX_SYNC_MS);
    json.require(syncMs == -1 || syncMs >= 0, "must be -1 for a disk that hangs, or at least 0");
    return Math.round(syncMs);
  }

  private static double cpuShare(Json json) {
    json.require(json.share() >= Lab.MIN_CPU_SHARE, "must be at least " + Lab.MIN_CPU_SHARE);
    return json.share();
  }

  private double rate(Json json) {
    return json.number(0, MAX_COUNT) * scale;
  }

  /** A count above 0 never falls below what a run needs. */
  private int scaled(Json json, int least) {
    int count = json.count(MAX_COUNT);
    json.require(count * scale <= MAX_COUNT, "is above " + MAX_COUNT + " once scaled");
    return count == 0 ? 0 : Math.max(least, (int) Math.round(count * scale));
  }

  private static double share(Json json, String key) {
    return json.find(key).map(Json::share).orElse(0.0);
  }

  private static double weight(Json json) {
    return json.number(0, MAX_COUNT);
  }

  private static List<Double> regionShare(Json json) {
    var shares = json.list(WorkloadFile::weight);
    json.require(shares.size() == Workload.REGIONS, "must have three numbers");
    json.require(shares.stream().anyMatch(share -> share > 0), "must have a share above 0");
    return shares;
  }

  private static RateCurve rateCurve(Json json) {
    var points =
        json.list(
            item -> {
              var pair = item.list(WorkloadFile::weight);
              item.require(pair.size() == 2, "must be [seconds, multiplier]");
              return new RateCurve.Point(pair.get(0), pair.get(1));
            });
    for (int i = 1; i < points.size(); i++) {
      json.require(points.get(i - 1).atS() <= points.get(i).atS(), "must be in order of time");
    }
    return new RateCurve(points);
  }

  private static LogNormal logNormal(Json json) {
    var value = new LogNormal(weight(json.get("median")), weight(json.get("p99")));
    json.require(value.median() <= value.p99(), "has a p99 below its median");
    return value;
  }

  private static List<Workload.Command> commands(Json json) {
    var commands = json.list(item -> item.object(WorkloadFile::command));
    json.require(commands.stream().anyMatch(it -> it.weight() > 0), "needs a weight above 0");
    return commands;
  }

  private static Workload.Command command(Json json) {
    Json line = json.get("line");
    var words = Stream.of(line.text().split(" ", -1)).filter(it -> !it.isEmpty()).toList();
    line.require(!line.text().isBlank(), "is blank");
    line.require(
        words.size() <= MAX_WORDS
            && words.stream().allMatch(word -> word.getBytes(UTF_8).length <= MAX_WORD_BYTES),
        "is more than a device can send: " + MAX_WORDS + " words of " + MAX_WORD_BYTES + " bytes");
    return new Workload.Command(line.text(), weight(json.get("weight")));
  }

  private static Workload.ProtocolShare protocolShare(Json json) {
    var shares =
        new Workload.ProtocolShare(
            share(json, "tacacs_ascii"), share(json, "tacacs_pap"), share(json, "radius"));
    json.require(
        shares.tacacsAscii() + shares.tacacsPap() + shares.radius() > 0, "needs a share above 0");
    return shares;
  }

  private static Workload.Retransmit retransmit(Json json) {
    return new Workload.Retransmit(
        json.get("share").share(),
        json.get("within_ms").number(0, MAX_SECONDS * 1000L),
        share(json, "other_server_share"));
  }
}
