package latchkey.server.api.replay;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import latchkey.api.Replay;
import latchkey.audit.Census;
import latchkey.audit.Tally;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Estate;
import latchkey.model.platforms.LineKind;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Rights;
import latchkey.server.audit.Redaction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Judges recorded commands as a server would now, once by each of two estates. */
public final class Trial {
  private static final String ENDING = " <cr>";

  /**
   * What some users have on some devices, before and after. There are few of these.
   *
   * @param obstacle why their commands cannot be judged, or nothing
   * @param unsettled an answer that stays now may differ on another occasion
   */
  private record Case(
      @Nullable Rights before,
      @Nullable Rights after,
      boolean differs,
      String obstacle,
      boolean unsettled) {}

  private record Both(@Nullable Rights before, @Nullable Rights after, boolean unsettled) {}

  private static final Case GONE = new Case(null, null, true, "unknown_user_or_device", false);
  private static final Change UNSETTLED = new Change.Unknown("depends_on_time_or_login");

  private final Estate before;
  private final Estate after;
  private final Occasion now;
  private final Concerned concerned;
  private final Likenesses users;
  private final Likenesses devices;
  private final Findings findings = new Findings();
  private final Map<Both, Case> cases = new ConcurrentHashMap<>();

  public Trial(Estate before, Estate after, long nowMs) {
    this.before = before;
    this.after = after;
    now = Occasion.at(nowMs);
    concerned = new Concerned(before, after, nowMs);
    users = Likenesses.ofUsers(before, after);
    devices = Likenesses.ofDevices(before, after);
  }

  /** {@code log} hands over the tallies of a census, and gives the regions that it may lack. */
  public CompletableFuture<Replay> since(
      long sinceMs, BiFunction<Census, Consumer<Tally>, CompletableFuture<List<String>>> log) {
    return concerned
        .census(sinceMs, Long.MAX_VALUE)
        .map(census -> log.apply(census, this::judge).thenApply(it -> findings.done(false, it)))
        .orElseGet(() -> completedFuture(findings.done(true, List.of())));
  }

  @SuppressWarnings("ReferenceEquality") // Equal cases are one object.
  private void judge(Tally tally) {
    int[] userKinds = users.of(tally.users());
    int[] deviceKinds = devices.of(tally.devices());
    var byKinds = new HashMap<Long, Case>();
    // Most commands are only ever run under one case, so each remembers its last.
    var lastCase = new Case[tally.commands().size()];
    @Nullable Change[] lastChange = new Change[lastCase.length];
    long judged = 0;
    long lastKinds = -1;
    Case held = GONE;
    for (int group = 0; group < tally.size(); group++) {
      String user = tally.users().get(tally.user(group));
      String device = tally.devices().get(tally.device(group));
      long kinds =
          (long) userKinds[tally.user(group)] * Integer.MAX_VALUE
              + deviceKinds[tally.device(group)];
      if (kinds != lastKinds) {
        lastKinds = kinds;
        held = byKinds.computeIfAbsent(kinds, _ -> caseOf(user, device));
      }
      Rights was = held.before();
      Rights is = held.after();
      if (was != null && is != null && was.privilege() != is.privilege()) {
        findings.newLevel(user, was.privilege(), is.privilege(), device);
      }
      int command = tally.command(group);
      if (held.differs() && lastCase[command] != held) {
        lastCase[command] = held;
        lastChange[command] = changeOf(held, tally.commands().get(command));
      }
      Change change = held.differs() ? lastChange[command] : null;
      long records = tally.count(group);
      switch (change == null && held.unsettled() ? UNSETTLED : change) {
        case null -> judged += records;
        case Change.Unknown(String reason) -> findings.cannotJudge(reason, records);
        case Change.Known(boolean permitted, String role, String shown) -> {
          judged += records;
          String outcome = tally.outcomes().get(tally.outcome(group));
          findings.changed(permitted, user, role, shown, device, outcome, records);
        }
      }
    }
    findings.read(judged, tally.oldestMs());
  }

  private sealed interface Change {
    record Known(boolean permitted, String role, String command) implements Change {}

    record Unknown(String reason) implements Change {}
  }

  private Case caseOf(String user, String device) {
    Account who = before.accounts().get(user);
    Device where = before.devices().get(device);
    if (who == null || where == null) {
      return GONE;
    }
    Rights was = before.rights(user, device, now);
    Rights is = after.rights(user, device, now);
    boolean unsettled = concerned.isUnsettled(who.principal(), where);
    return cases.computeIfAbsent(new Both(was, is, unsettled), _ -> caseOf(was, is, unsettled));
  }

  private static Case caseOf(@Nullable Rights was, @Nullable Rights is, boolean unsettled) {
    if (was == null || is == null) {
      return new Case(was, is, was != null || is != null, "", unsettled);
    }
    boolean same =
        was.profile().equals(is.profile())
            && was.roles().equals(is.roles())
            && was.rolesUnderVetoes().equals(is.rolesUnderVetoes());
    return new Case(was, is, !same, asks(was) && asks(is) ? "" : "device_never_asks", unsettled);
  }

  private static boolean asks(Rights rights) {
    return rights.profile().platform().lineKind() != LineKind.UNASKED;
  }

  /** Null if the answer stays. */
  private static @Nullable Change changeOf(Case held, String stored) {
    if (!held.obstacle().isEmpty()) {
      return new Change.Unknown(held.obstacle());
    }
    String command =
        stored.indexOf('\\') < 0
            ? stored
            : JsonMapper.shared().readValue('"' + stored + '"', String.class);
    if (held.before() != null && held.after() != null && Redaction.hasAMask(command)) {
      return new Change.Unknown("masked");
    }
    boolean permitted = permits(held.after(), command);
    if (permits(held.before(), command) == permitted) {
      return null;
    }
    Rights permitting = requireNonNull(permitted ? held.after() : held.before());
    String shown = Redaction.field("command", command, permitting.profile()::grammar);
    return new Change.Known(
        permitted,
        permitting.roles().size() == 1
            ? permitting.roles().getFirst().name()
            : permitting.explain(command).role(),
        shown.endsWith(ENDING) ? shown.substring(0, shown.length() - ENDING.length()) : shown);
  }

  /** Where a device never asks, a login is all that the rules are known to decide. */
  private static boolean permits(@Nullable Rights rights, String command) {
    return rights != null && (!asks(rights) || rights.permits(command));
  }
}
