package latchkey.drill.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import latchkey.drill.history.Change;
import latchkey.drill.history.Mark;

/** Every mark that was tried, by its subject. */
final class Marks {
  private record Subject(Mark.Subject kind, String name) {}

  private record Tried(Mark.Kind kind, Submission change) {}

  private final Map<Subject, List<Tried>> bySubject = new HashMap<>();
  private final List<Submission> changes = new ArrayList<>();

  /** The marks on sign-ins and tokens, by the end of their ids, which says whose they are. */
  private final Map<String, List<Submission>> byOwner = new HashMap<>();

  /** The same by the principal alone. */
  private final Map<String, List<Submission>> byPrincipal = new HashMap<>();

  void learn(Change change) {
    var submission = Submission.of(changes.size(), change);
    changes.add(submission);
    for (var mark : change.marks()) {
      bySubject
          .computeIfAbsent(new Subject(mark.subject(), mark.name()), _ -> new ArrayList<>(1))
          .add(new Tried(mark.kind(), submission));
      String[] id = mark.name().split(":", 3);
      if (id.length == 3
          && mark.kind() != Mark.Kind.LOGOUT
          && (mark.subject() == Mark.Subject.SIGN_IN || mark.subject() == Mark.Subject.TOKEN)) {
        byOwner.computeIfAbsent(id[2], _ -> new ArrayList<>(1)).add(submission);
        byPrincipal
            .computeIfAbsent(id[2].split(":", 2)[0], _ -> new ArrayList<>(1))
            .add(submission);
      }
    }
  }

  /** The revocations and locks of a principal, and of its sign-ins and tokens for any device. */
  Stream<Submission> onAnyCredentialOf(String principal) {
    return Stream.concat(
        byPrincipal.getOrDefault(principal, List.of()).stream(),
        revoking(Mark.Subject.PRINCIPAL, principal));
  }

  /** The changes that revoke or lock this very subject. */
  Stream<Submission> revoking(Mark.Subject kind, String name) {
    return on(kind, name).stream()
        .filter(mark -> mark.kind() == Mark.Kind.REVOKE || mark.kind() == Mark.Kind.LOCK)
        .map(Tried::change);
  }

  /** The changes that could name some login of this principal on this device. */
  Stream<Submission> onAnyLoginOf(String principal, String device) {
    return Stream.concat(
        Stream.of(principal, principal + ":" + device)
            .flatMap(owner -> byOwner.getOrDefault(owner, List.of()).stream()),
        Stream.concat(
            revoking(Mark.Subject.PRINCIPAL, principal), revoking(Mark.Subject.DEVICE, device)));
  }

  List<Submission> changes() {
    return changes;
  }

  /** Adds the marks on a credential's own id, which kill it whenever it was issued. */
  Revocation onId(Revocation known, Mark.Subject kind, String id) {
    return onId(known, kind, id, false);
  }

  /** Adds the logouts of a sign-in, which kill it and its tokens as a revocation does. */
  Revocation withLogouts(Revocation known, String signIn) {
    return onId(known, Mark.Subject.SIGN_IN, signIn, true);
  }

  private Revocation onId(Revocation known, Mark.Subject kind, String id, boolean logouts) {
    var revocation = known;
    for (var mark : on(kind, id)) {
      if ((mark.kind() == Mark.Kind.LOGOUT) == logouts) {
        revocation = revocation.with(mark.change(), true);
      }
    }
    return revocation;
  }

  /**
   * Adds the marks on a principal or device, which kill what was issued before the issuer had them.
   *
   * @param issuerHasUs the time by which the issuer has a mark, given when it was saved
   */
  Revocation onOwner(
      Revocation known,
      Mark.Subject kind,
      String name,
      Span issued,
      LongUnaryOperator issuerHasUs) {
    var revocation = known;
    for (var mark : on(kind, name)) {
      var change = mark.change();
      if (mark.kind() != Mark.Kind.UNLOCK
          && issued.fromUs() <= issuerHasUs.applyAsLong(change.savedUs())) {
        revocation = revocation.with(change, issued.toUs() < change.submittedUs());
      }
    }
    return revocation;
  }

  /** What the locks on a principal or device demand of a request for something new. */
  Duty lockDuty(Mark.Subject kind, String name, Span when, LongUnaryOperator inForceUs) {
    var marks = on(kind, name);
    Duty duty = new Duty.Permit();
    for (var lock : marks) {
      if (lock.kind() != Mark.Kind.LOCK) {
        continue;
      }
      long unlockSubmittedUs = Times.NEVER;
      long unlockSavedUs = Times.NEVER;
      for (var unlock : marks) {
        if (unlock.kind() == Mark.Kind.UNLOCK
            && unlock.change().triedUs() > lock.change().submittedUs()) {
          unlockSubmittedUs = Math.min(unlockSubmittedUs, unlock.change().submittedUs());
          unlockSavedUs = Math.min(unlockSavedUs, unlock.change().savedUs());
        }
      }
      if (new Span(inForceUs.applyAsLong(lock.change().savedUs()), unlockSubmittedUs)
          .contains(when)) {
        return new Duty.Revoked("the " + kind + " is locked", lock.change().savedUs());
      }
      if (new Span(lock.change().submittedUs(), inForceUs.applyAsLong(unlockSavedUs))
          .overlaps(when)) {
        duty = new Duty.Either(Cause.MARK);
      }
    }
    return duty;
  }

  Stream<String> describe(Mark.Subject kind, String name) {
    return on(kind, name).stream()
        .map(mark -> mark.kind() + " " + kind + " " + name + ": " + mark.change());
  }

  private List<Tried> on(Mark.Subject kind, String name) {
    return bySubject.getOrDefault(new Subject(kind, name), List.of());
  }
}
