package latchkey.model;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.model.AccessRequest.State;

/**
 * What one principal may ask for, approve and deny. A request is kept as a grant, which gives
 * nothing until it is approved.
 */
public record Requests(Policy policy, Principal caller) {
  private static final long LAPSES_AFTER_MS = Duration.ofDays(1).toMillis();
  private static final long LISTED_FOR_MS = Duration.ofDays(7).toMillis();

  /** An ended request still counts this long, which limits how fast anybody changes the estate. */
  private static final long COUNTED_FOR_MS = Duration.ofMinutes(1).toMillis();

  private static final int MOST_OF_ONE_PRINCIPAL = 20;
  private static final int MOST_DROPPED_AT_ONCE = 100;

  /** Its state in a word. Time alone makes one lapsed or expired. */
  public static String stateOf(Grant asked, long nowMs) {
    return switch (of(asked).state()) {
      case PENDING -> isOpen(asked, nowMs) ? "pending" : "lapsed";
      case APPROVED -> isOpen(asked, nowMs) ? "approved" : "expired";
      case DENIED -> "denied";
    };
  }

  /** The caller's own, and those that it may decide or read, the newest first. */
  public Stream<Grant> visible() {
    return all()
        .filter(it -> mayDeny(it) || Need.READ.isMetBy(caller))
        .sorted(Comparator.comparingLong(it -> -of(it).requestedAtMs()));
  }

  public Grant ask(
      String id, String role, List<Device> devices, long durationMs, String reason, long nowMs) {
    Grant rule =
        policy.grants().values().stream()
            .filter(it -> it.onRequest().isPresent() && it.role().equals(role))
            .filter(it -> !it.conditions().haveEndedAt(nowMs))
            .filter(it -> it.covers(caller) && devices.stream().allMatch(it::covers))
            .max(
                Comparator.comparing((Grant it) -> durationMs <= longestMs(it))
                    .thenComparing(it -> it.conditions().holdAt(nowMs))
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
    if (all()
            .filter(it -> isOwn(it) && (isOpen(it, nowMs) || nowMs - endMs(it) < COUNTED_FOR_MS))
            .count()
        >= MOST_OF_ONE_PRINCIPAL) {
      throw new Refused(
          Refusal.CONFLICT,
          "You have %d requests that are open, or ended less than a minute ago."
              .formatted(MOST_OF_ONE_PRINCIPAL));
    }
    var request = new AccessRequest(rule.name(), reason, durationMs, nowMs, State.PENDING, "");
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
              : "You are no approver of the grant " + of(asked).under() + ".");
    }
    if (of(asked).state() != State.PENDING || !isOpen(asked, nowMs)) {
      throw decidedAlready(asked, nowMs);
    }
    long untilMs = nowMs + of(asked).durationMs();
    Conditions ofRule = ruleOf(asked, policy.grants()).orElseThrow().conditions();
    return decided(asked, State.APPROVED, ofRule.haveEndedAt(untilMs) ? ofRule.untilMs() : untilMs);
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
    return decided(asked, State.DENIED, nowMs);
  }

  /** What a new request makes way for: anybody's that ended long ago, and the caller's oldest. */
  public Stream<Grant> outdated(long nowMs) {
    Stream<Grant> own =
        all()
            .filter(this::isOwn)
            .sorted(Comparator.comparingLong(it -> -endMs(it)))
            .skip(MOST_OF_ONE_PRINCIPAL - 1)
            .filter(it -> !isOpen(it, nowMs));
    Stream<Grant> old = all().filter(it -> endMs(it) + LISTED_FOR_MS < nowMs);
    return Stream.concat(own, old).distinct().limit(MOST_DROPPED_AT_ONCE);
  }

  /** The directory's check of what a server has planned, against the newest rights. */
  boolean allow(List<Edit> edits) {
    return edits.stream().anyMatch(Edit.PutGrant.class::isInstance)
        && edits.stream().allMatch(this::allow);
  }

  private boolean allow(Edit edit) {
    return switch (edit) {
      case Edit.RemoveGrant(String name) ->
          !policy.grants().containsKey(name) || stored(name).isPresent();
      case Edit.PutGrant(Grant asked) when asked.request().isPresent() ->
          switch (of(asked).state()) {
            case PENDING ->
                isOwn(asked)
                    && !policy.grants().containsKey(asked.name())
                    && ruleOf(asked, policy.grants()).filter(it -> it.covers(caller)).isPresent();
            case APPROVED ->
                stored(asked.name())
                    .filter(it -> of(it).state() == State.PENDING && mayApprove(it))
                    .isPresent();
            case DENIED -> stored(asked.name()).filter(this::mayDeny).isPresent();
          };
      default -> false;
    };
  }

  /** Whoever next takes the name of one who has gone must inherit nothing. */
  static void tidy(Map<String, Grant> grants, Set<String> gone) {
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
    return policy.grants().values().stream().filter(it -> it.request().isPresent());
  }

  private Optional<Grant> stored(String id) {
    return Optional.ofNullable(policy.grants().get(id)).filter(it -> it.request().isPresent());
  }

  private Grant find(String id) {
    return stored(id)
        .orElseThrow(() -> new Refused(Refusal.UNKNOWN_SUBJECT, "There is no request " + id + "."));
  }

  private boolean isOwn(Grant asked) {
    return asked.principals().contains(caller.name());
  }

  public boolean mayApprove(Grant asked) {
    return !isOwn(asked)
        && ruleOf(asked, policy.grants()).filter(it -> it.isApprovedBy(caller)).isPresent();
  }

  private boolean mayDeny(Grant asked) {
    return isOwn(asked) || mayApprove(asked) || Need.REVOKE.isMetBy(caller);
  }

  private Grant decided(Grant asked, State state, long untilMs) {
    AccessRequest old = of(asked);
    var request =
        new AccessRequest(
            old.under(), old.reason(), old.durationMs(), old.requestedAtMs(), state, caller.name());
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

  private static Refused decidedAlready(Grant asked, long nowMs) {
    return new Refused(Refusal.CONFLICT, "The request is " + stateOf(asked, nowMs) + " already.");
  }

  private static boolean isOpen(Grant asked, long nowMs) {
    return of(asked).state() != State.DENIED && nowMs < endMs(asked);
  }

  private static long endMs(Grant asked) {
    return of(asked).state() == State.PENDING
        ? of(asked).requestedAtMs() + LAPSES_AFTER_MS
        : asked.conditions().untilMs();
  }

  private static long longestMs(Grant rule) {
    return rule.onRequest().orElseThrow().longestMs();
  }

  private static AccessRequest of(Grant asked) {
    return asked.request().orElseThrow();
  }
}
