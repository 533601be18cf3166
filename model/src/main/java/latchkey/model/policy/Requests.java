package latchkey.model.policy;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.EstateEditor;
import latchkey.model.estate.Inviter;
import latchkey.model.estate.Principal;
import latchkey.model.policy.AccessRequest.State;
import latchkey.wire.Feature;

/**
 * What one principal may ask for, approve and deny. A request is kept as a grant, which gives
 * nothing until it is approved.
 */
public record Requests(Estate estate, Principal caller) {
  private static final long LAPSES_AFTER_MS = Duration.ofDays(1).toMillis();
  private static final long LISTED_FOR_MS = Duration.ofDays(7).toMillis();

  /** An ended request still counts this long, which limits how fast anybody changes the estate. */
  private static final long COUNTED_FOR_MS = Duration.ofMinutes(1).toMillis();

  private static final int MOST_OF_ONE_PRINCIPAL = 20;
  private static final int MOST_DROPPED_AT_ONCE = 100;

  /** Its state in a word. An approval is suspended while its grant does not cover its author. */
  public String stateOf(Grant asked, long nowMs) {
    return switch (of(asked).state()) {
      case PENDING -> isOpen(asked, nowMs) ? "pending" : "lapsed";
      case APPROVED ->
          !isOpen(asked, nowMs) ? "expired" : isCovered(asked) ? "approved" : "suspended";
      case DENIED -> of(asked).approvedAtMs() == 0 ? "denied" : "ended";
    };
  }

  /** When it lapses, runs out or was denied. */
  public long endMs(Grant asked) {
    return of(asked).state() == State.PENDING
        ? of(asked).requestedAtMs() + LAPSES_AFTER_MS
        : untilMs(asked, grants());
  }

  /** The caller's own, and those that it may decide or read, the newest first. */
  public Stream<Grant> visible() {
    return all()
        .filter(it -> mayDeny(it) || Need.READ.isMetBy(caller))
        .sorted(Comparator.comparingLong(it -> -of(it).requestedAtMs()));
  }

  public Grant ask(
      String id,
      String role,
      List<Device> devices,
      long durationMs,
      String reason,
      long nowMs,
      Predicate<String> isLocked) {
    // The directory has forgotten the answer by then, and would not know this for a retry.
    if (stored(id).filter(it -> of(it).requestedAtMs() + LAPSES_AFTER_MS < nowMs).isPresent()) {
      throw new Refused(
          Refusal.CONFLICT, "That request id was used for " + id + ". Send a new one.");
    }
    Grant rule =
        grants().values().stream()
            .filter(it -> it.onRequest().isPresent() && it.role().equals(role))
            .filter(it -> !it.conditions().haveEndedAt(nowMs))
            .filter(it -> it.covers(caller) && devices.stream().allMatch(it::covers))
            .max(
                Comparator.comparing((Grant it) -> durationMs <= longestMs(it))
                    .thenComparing(it -> hasAnotherApprover(it, isLocked))
                    .thenComparing(it -> it.conditions().holdAt(nowMs))
                    .thenComparing(it -> it.conditions().holdAt(nowMs + durationMs))
                    .thenComparing(it -> it.conditions().fromAddresses().isEmpty())
                    .thenComparingLong(Requests::longestMs))
            .orElseThrow(
                () ->
                    new Refused(
                        Refusal.NO_ROLE,
                        "No one grant lets you request that role on those devices. See: latchkey whoami"));
    if (durationMs < 1000 || durationMs > longestMs(rule)) {
      throw Refused.invalid(
          "The grant %s allows requests of 1s to %s."
              .formatted(rule.name(), Settings.spellDuration(longestMs(rule))));
    }
    checkRoom(nowMs);
    var request = new AccessRequest(rule.name(), reason, durationMs, nowMs, State.PENDING, "", 0);
    List<String> names = devices.stream().map(Device::name).toList();
    return grant(id, role, List.of(caller.name()), names, 0, request);
  }

  /** Its time runs from now. */
  public Grant approve(String id, long nowMs) {
    Grant asked = find(id);
    if (!mayApprove(asked)) {
      throw new Refused(
          Refusal.NOT_ADMIN,
          isOwn(asked)
              ? "Nobody approves their own request."
              : isAnApprover(asked)
                  ? "You invited its author, and so may know the password. Somebody else must approve."
                  : "You are no approver of the grant " + of(asked).under() + ".");
    }
    if (of(asked).state() != State.PENDING || !isOpen(asked, nowMs)) {
      throw decidedAlready(asked, nowMs);
    }
    Grant rule = ruleOf(asked, grants()).orElseThrow();
    if (!isCovered(asked) || rule.conditions().haveEndedAt(nowMs)) {
      throw new Refused(
          Refusal.CONFLICT, "The grant " + rule.name() + " no longer lets its author ask.");
    }
    long untilMs = Math.min(nowMs + of(asked).durationMs(), latestEndMs(rule, nowMs));
    return decided(asked, State.APPROVED, caller.name(), nowMs, untilMs);
  }

  /** A request as it stood once it was approved, as far as that bears on access. */
  public static Grant approved(
      String id, Grant rule, String user, List<String> devices, long atMs, long durationMs) {
    var request = new AccessRequest(rule.name(), "", durationMs, atMs, State.APPROVED, "", atMs);
    return grant(id, rule.role(), List.of(user), devices, atMs + durationMs, request);
  }

  /** Also ends one that was approved. */
  public Grant deny(String id, long nowMs) {
    Grant asked = find(id);
    if (!mayDeny(asked)) {
      throw new Refused(
          Refusal.NOT_ADMIN, "Only its author, an approver or someone who may revoke denies it.");
    }
    if (!isOpen(asked, nowMs)) {
      throw decidedAlready(asked, nowMs);
    }
    return decided(asked, State.DENIED, caller.name(), of(asked).approvedAtMs(), nowMs);
  }

  /** What a new request makes way for: anybody's that ended long ago, and the caller's oldest. */
  public Stream<Grant> outdated(long nowMs) {
    Stream<Grant> own =
        all()
            .filter(this::isOwn)
            .sorted(Comparator.comparingLong(it -> -endMs(it)))
            .skip(MOST_OF_ONE_PRINCIPAL - 1)
            .filter(it -> !counts(it, nowMs));
    Stream<Grant> old = all().filter(it -> endMs(it) + LISTED_FOR_MS < nowMs);
    return Stream.concat(own, old).distinct().limit(MOST_DROPPED_AT_ONCE);
  }

  /** Requests that are sent together do not see each other until the directory takes them. */
  void checkRoomFor(Edit edit) {
    if (edit instanceof Edit.PutGrant(Grant grant)) {
      grant
          .request()
          .filter(it -> it.state() == State.PENDING)
          .ifPresent(it -> checkRoom(it.requestedAtMs()));
    }
  }

  private void checkRoom(long nowMs) {
    if (all().filter(it -> isOwn(it) && counts(it, nowMs)).count() >= MOST_OF_ONE_PRINCIPAL) {
      throw new Refused(
          Refusal.CONFLICT,
          "You have %d requests that are open, or ended less than a minute ago."
              .formatted(MOST_OF_ONE_PRINCIPAL));
    }
  }

  private boolean counts(Grant asked, long nowMs) {
    return nowMs - endMs(asked) < COUNTED_FOR_MS;
  }

  /** The directory's check of what a server has planned, against the newest rights. */
  public boolean allow(List<Edit> edits) {
    return edits.stream().anyMatch(Edit.PutGrant.class::isInstance)
        && edits.stream().allMatch(this::allow);
  }

  private boolean allow(Edit edit) {
    return switch (edit) {
      case Edit.RemoveGrant(String name) -> !grants().containsKey(name) || stored(name).isPresent();
      case Edit.PutGrant(Grant asked) when asked.request().isPresent() ->
          switch (of(asked).state()) {
            case PENDING ->
                isOwn(asked)
                    && !grants().containsKey(asked.name())
                    && ruleOf(asked, grants()).filter(it -> it.covers(caller)).isPresent();
            case APPROVED ->
                stored(asked.name())
                    .filter(it -> of(it).state() == State.PENDING && isAnApprover(it))
                    .isPresent();
            case DENIED -> stored(asked.name()).filter(this::mayDeny).isPresent();
          };
      default -> false;
    };
  }

  /** Below level 6 an approval kept no time, so this works it out from its end. */
  public static Estate withApprovalsDated(Estate estate) {
    List<Grant> approved =
        estate.policy().grants().values().stream()
            .filter(it -> it.request().isPresent() && !it.lacksApproval())
            .toList();
    if (approved.isEmpty()) {
      return estate;
    }
    var editor = new EstateEditor(estate, Feature.CHECKED_REQUESTS.level());
    for (Grant it : approved) {
      AccessRequest old = of(it);
      long untilMs = it.conditions().untilMs();
      boolean wasCutShort = untilMs - old.durationMs() < old.requestedAtMs();
      long lastsMs =
          ruleOf(it, estate.policy().grants())
              .filter(_ -> wasCutShort)
              .map(Requests::longestMs)
              .orElse(old.durationMs());
      long atMs =
          Math.clamp(untilMs - lastsMs, old.requestedAtMs(), old.requestedAtMs() + LAPSES_AFTER_MS);
      editor.apply(new Edit.PutGrant(decided(it, State.APPROVED, old.decidedBy(), atMs, untilMs)));
    }
    return editor.done();
  }

  /** An approval keeps a shortened end, so that widening its rule again revives nothing. */
  public static Grant withinItsRule(Grant grant, Map<String, Grant> grants) {
    if (grant.request().isEmpty() || grant.lacksApproval()) {
      return grant;
    }
    long untilMs = untilMs(grant, grants);
    return untilMs == grant.conditions().untilMs()
        ? grant
        : decided(grant, State.APPROVED, of(grant).decidedBy(), of(grant).approvedAtMs(), untilMs);
  }

  /** Whoever next takes the name of one who has gone must inherit nothing. */
  public static void tidy(Map<String, Grant> grants, Set<String> gone) {
    if (!gone.isEmpty()) {
      grants.replaceAll(
          (_, it) -> it.namedPrincipals().anyMatch(gone::contains) ? it.without(gone) : it);
    }
    grants
        .values()
        .removeIf(
            it ->
                it.request().isPresent()
                    && (it.principals().isEmpty() || ruleOf(it, grants).isEmpty()));
  }

  /** The grant that it was asked for under, if that still offers its role. */
  static Optional<Grant> ruleOf(Grant asked, Map<String, Grant> grants) {
    return Optional.ofNullable(grants.get(of(asked).under()))
        .filter(it -> it.onRequest().isPresent() && it.role().equals(asked.role()));
  }

  private Stream<Grant> all() {
    return grants().values().stream().filter(it -> it.request().isPresent());
  }

  private Optional<Grant> stored(String id) {
    return Optional.ofNullable(grants().get(id)).filter(it -> it.request().isPresent());
  }

  private Grant find(String id) {
    return stored(id)
        .orElseThrow(() -> new Refused(Refusal.UNKNOWN_SUBJECT, "There is no request " + id + "."));
  }

  private boolean isOwn(Grant asked) {
    return asked.principals().contains(caller.name());
  }

  /** Whoever invited its author may be its author. */
  public boolean mayApprove(Grant asked) {
    return isAnApprover(asked)
        && authorOf(asked).flatMap(Account::inviter).filter(it -> it.is(caller)).isEmpty();
  }

  private boolean isAnApprover(Grant asked) {
    return !isOwn(asked)
        && ruleOf(asked, grants()).filter(it -> it.isApprovedBy(caller)).isPresent();
  }

  private boolean mayDeny(Grant asked) {
    return isOwn(asked) || isAnApprover(asked) || Need.REVOKE.isMetBy(caller);
  }

  private static Grant decided(
      Grant asked, State state, String by, long approvedAtMs, long untilMs) {
    AccessRequest old = of(asked);
    var request =
        new AccessRequest(
            old.under(),
            old.reason(),
            old.durationMs(),
            old.requestedAtMs(),
            state,
            by,
            approvedAtMs);
    return grant(asked.name(), asked.role(), asked.principals(), asked.devices(), untilMs, request);
  }

  private static Grant grant(
      String id,
      String role,
      List<String> author,
      List<String> devices,
      long untilMs,
      AccessRequest request) {
    return new Grant(
        id,
        List.of(),
        List.of(),
        role,
        author,
        devices,
        List.of(),
        new Conditions(List.of(), 0, untilMs),
        Optional.empty(),
        Optional.of(request));
  }

  private Refused decidedAlready(Grant asked, long nowMs) {
    return new Refused(Refusal.CONFLICT, "The request is " + stateOf(asked, nowMs) + " already.");
  }

  private boolean isOpen(Grant asked, long nowMs) {
    return of(asked).state() != State.DENIED && nowMs < endMs(asked);
  }

  /** A rule that is tightened binds the approvals that are running. */
  static long untilMs(Grant asked, Map<String, Grant> grants) {
    long ownMs = asked.conditions().untilMs();
    long approvedAtMs = of(asked).approvedAtMs();
    return ruleOf(asked, grants)
        .filter(_ -> approvedAtMs != 0)
        .map(rule -> Math.min(ownMs, latestEndMs(rule, approvedAtMs)))
        .orElse(ownMs);
  }

  private static long latestEndMs(Grant rule, long approvedAtMs) {
    long endMs = approvedAtMs + longestMs(rule);
    return rule.conditions().haveEndedAt(endMs) ? rule.conditions().untilMs() : endMs;
  }

  private Map<String, Grant> grants() {
    return estate.policy().grants();
  }

  private Optional<Account> authorOf(Grant asked) {
    return asked.principals().stream().findFirst().map(estate.accounts()::get);
  }

  private boolean isCovered(Grant asked) {
    return ruleOf(asked, grants())
        .flatMap(rule -> authorOf(asked).map(Account::principal).filter(rule::covers))
        .isPresent();
  }

  private boolean hasAnotherApprover(Grant rule, Predicate<String> isLocked) {
    Optional<Inviter> inviter =
        Optional.ofNullable(estate.accounts().get(caller.name())).flatMap(Account::inviter);
    return estate
        .accounts()
        .values()
        .map(Account::principal)
        .filter(it -> rule.isApprovedBy(it) && !it.name().equals(caller.name()))
        .anyMatch(it -> !isLocked.test(it.name()) && inviter.filter(desk -> desk.is(it)).isEmpty());
  }

  /** Of a grant that is given on request. */
  public static long longestMs(Grant rule) {
    return rule.onRequest().orElseThrow().longestMs();
  }

  private static AccessRequest of(Grant asked) {
    return asked.request().orElseThrow();
  }
}
