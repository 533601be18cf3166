package latchkey.directory;

import java.util.List;
import java.util.function.LongPredicate;
import latchkey.feed.Delta;
import latchkey.feed.View;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Account;
import latchkey.model.estate.Estate;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.model.marks.Target;
import latchkey.model.names.Retirement;
import latchkey.model.names.Retirements;
import latchkey.model.policy.Authority;
import latchkey.model.policy.Need;
import org.jspecify.annotations.Nullable;

/** What a change must satisfy. Each check throws {@link Refused}. */
public final class ChangeRules {
  private ChangeRules() {}

  static void checkLive(SignIn by, View view, long nowMs) {
    Refusal refusal = view.whyDead(by, nowMs);
    if (refusal != null) {
      throw new Refused(refusal);
    }
  }

  /**
   * Why the sign-in is too dead for these marks, or null. One that logged out may revoke itself.
   */
  public static @Nullable Refusal againstMarking(
      SignIn by, List<Mark> marks, View view, long nowMs) {
    boolean onlyLoggedOut = view.marks().hasLoggedOut(by) && view.marks().revocationOf(by) == null;
    return onlyLoggedOut && marks.equals(List.of(Mark.revoke(by.subject())))
        ? null
        : view.whyDead(by, nowMs);
  }

  /** Anyone may end their own credentials. */
  static void checkMayMark(SignIn by, List<Mark> marks, View view, long nowMs) {
    Refusal refusal = againstMarking(by, marks, view, nowMs);
    if (refusal != null) {
      throw new Refused(refusal);
    }
    Authority.of(view.estate(), by.principal()).checkMayMark(marks, view.level());
  }

  static void checkAdmin(SignIn by, View view, long nowMs) {
    authorityOf(by, view, nowMs).require(Need.ADMIN);
  }

  /** What a sign-in may do, if it is live. */
  static Authority authorityOf(SignIn by, View view, long nowMs) {
    checkLive(by, view, nowMs);
    return Authority.of(view.estate(), by.principal());
  }

  static void checkKnown(Subject subject, Estate estate) {
    if (!estate.mayHave(subject)) {
      throw Target.unknown(List.of(new Target.One(subject)));
    }
  }

  /** A close speaks only for the revocations that its admin had seen. */
  static void checkClose(Delta.Closed close, View view) {
    Retirements retirements = view.retirements();
    for (Subject subject : close.subjects()) {
      if (retirements.of(subject).equals(Retirement.NONE)) {
        checkKnown(subject, view.estate());
      }
      checkSeen(subject.id(), retirements.of(subject), close.saw());
    }
    if (close.era()) {
      checkSeen("the era", retirements.era(), close.saw());
    }
  }

  private static void checkSeen(String whose, Retirement retirement, long saw) {
    if (retirement.retiredAt() > saw) {
      throw new Refused(
          Refusal.CONFLICT,
          "The names of %s were retired at index %d, after your listing. List them, and check the boxes again."
              .formatted(whose, retirement.retiredAt()));
    }
  }

  static void checkUnlock(Mark unlock, Locks locks) {
    if (!locks.standing().isEmpty() && !locks.standing().contains(unlock.lock())) {
      throw new Refused(
          Refusal.CONFLICT,
          unlock.lock() == 0
              ? "The lock on %s may be newer than this unlock. Look at it, and unlock again."
                  .formatted(unlock.subject().id())
              : "The lock on %s is %s, not %d."
                  .formatted(unlock.subject().id(), locks.standing(), unlock.lock()));
    }
  }

  /** The same, with an answer that does not depend on whether a wrong-code lock stands. */
  static void checkBlindUnlock(Mark unlock, Locks locks, List<Mark> request) {
    boolean byOperatorGoes =
        unlock.lock() == locks.byOperator()
            || (locks.byOperator() != 0
                && request.contains(new Mark(unlock.kind(), unlock.subject(), locks.byOperator())));
    if (!byOperatorGoes) {
      checkUnlock(unlock, locks.ofOperators());
    }
  }

  /** With no admin who can sign in, nothing could ever be revoked again. */
  public static void checkAnAdminRemains(View view) {
    if (!hasAnAdmin(view)) {
      throw new Refused(Refusal.CONFLICT, "No admin could sign in after this. Add another first.");
    }
  }

  static boolean hasAnAdmin(View view) {
    return view.estate().accounts().values().anyMatch(account -> isUsableAdmin(account, view));
  }

  static boolean hasAnAdminAfter(List<Mark> marks, View view) {
    long index = view.index() + 1;
    Marks after = view.marks().with(marks, index);
    return hasAnAdmin(new View(index, view.level(), view.estate(), after, view.staged()));
  }

  static boolean isUsableAdmin(Account account, View view) {
    // A synced admin may leave at any time, and that must not hold up the sync. A key that expires
    // does not count either.
    if (!account.principal().admin() || account.principal().synced().isPresent()) {
      return false;
    }
    LongPredicate works =
        key ->
            view.marks().against(new SignIn(account.principal().name(), 0, key, view.index(), 0))
                == null;
    return account.enrolment().isPresent()
        ? works.test(0)
        : account.keys().stream()
            .filter(it -> it.expiresAtMs() == 0)
            .mapToLong(JobKey.Stored::serial)
            .anyMatch(works);
  }
}
