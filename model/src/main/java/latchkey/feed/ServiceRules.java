package latchkey.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Account;
import latchkey.model.estate.Estate;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Subject;
import latchkey.model.platforms.Line;

/**
 * A service's password is one long sign-in, with the password's own serial and a name that only a
 * mark on the device changes. Its next login would revive a revoked shell, so any other revocation
 * or lock ends the password too.
 */
public final class ServiceRules {
  private ServiceRules() {}

  public static SignIn signInBy(String service, JobKey.Stored password, long epoch, long salt) {
    return new SignIn(
        service, password.serial(), password.serial(), epoch, password.limit(Long.MAX_VALUE), salt);
  }

  public static boolean isAPasswords(SignIn signIn, Estate estate) {
    return signIn.serial() == signIn.keySerial()
        && !passwordsOf(signIn.principal(), estate).isEmpty();
  }

  /** Whether the line's name is that of a password which is not revoked. */
  public static boolean hasAPasswordsName(Line line, View view) {
    return passwordsOf(line.user(), view.estate()).stream()
        .filter(it -> !view.marks().isRevokedForGood(Subject.key(line.user(), it.serial())))
        .anyMatch(
            it ->
                view.names()
                    .passwordName(line.user(), it.serial(), line.device())
                    .equals(line.loginName()));
  }

  /**
   * For a restore that may lack a revocation: locks each password that still works. Unlike any
   * other lock, these leave the password as it was once they are lifted. Gives those passwords.
   */
  public static List<Subject> holdPasswords(Mirror mirror) {
    List<Subject> passwords = workingPasswords(mirror.view());
    if (!passwords.isEmpty()) {
      mirror.jumpTo(withPasswordsHeld(mirror.view()));
    }
    return passwords;
  }

  /** The same for an override, which has heard no region when it takes effect. */
  public static View withPasswordsHeld(View view) {
    List<Mark> locks =
        workingPasswords(view).stream().map(it -> new Mark(Mark.Kind.LOCK, it, 0)).toList();
    return locks.isEmpty() ? view : view.withOnly(locks);
  }

  private static List<Subject> workingPasswords(View view) {
    return view.estate()
        .accounts()
        .values()
        .filter(Account::isAService)
        .flatMap(
            it -> it.keys().stream().map(key -> Subject.key(it.principal().name(), key.serial())))
        .filter(it -> !view.marks().isRevokedForGood(it) && view.marks().lockOn(it) == 0)
        .sorted(Comparator.comparing(Subject::id))
        .toList();
  }

  /** These marks, and a revocation of each password that one of them may hit. */
  static List<Mark> withTheirPasswords(List<Mark> marks, Estate estate) {
    var more = new ArrayList<Mark>();
    for (Mark mark : marks) {
      Subject subject = mark.subject();
      if (mark.kind().revokes()) {
        for (JobKey.Stored password : passwordsOf(subject.principal(), estate)) {
          Mark ofIt = Mark.revoke(Subject.key(subject.principal(), password.serial()));
          if (mayHit(subject, password) && !mark.equals(ofIt) && !more.contains(ofIt)) {
            more.add(ofIt);
          }
        }
      }
    }
    if (more.isEmpty()) {
      return marks;
    }
    more.addAll(0, marks);
    return List.copyOf(more);
  }

  private static boolean mayHit(Subject subject, JobKey.Stored password) {
    return switch (subject.kind()) {
      case PRINCIPAL -> true;
      case KEY, SIGN_IN -> subject.serial() == password.serial();
      case TOKEN ->
          new Minted(
                  signInBy(subject.principal(), password, 0, 0),
                  subject.device(),
                  subject.serial(),
                  0)
              .namesItsSignIn();
      case DEVICE -> false;
    };
  }

  private static List<JobKey.Stored> passwordsOf(String name, Estate estate) {
    Account account = estate.accounts().get(name);
    return account != null && account.isAService() ? account.keys() : List.of();
  }
}
