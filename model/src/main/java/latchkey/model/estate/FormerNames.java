package latchkey.model.estate;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.credentials.SsoIdentity;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Subject;
import latchkey.wire.Since;

/**
 * Who has given up which name. A mark is on a name, and these notes lead from it to the person.
 *
 * <p>They are kept among the marks' standings. The horizon drops one unless its name is locked.
 */
public record FormerNames(Marks marks) {
  /** A principal that had this {@link #keysOf key} left the name at this index. */
  public record Note(String name, String key, long index) {}

  /** One key of the person who has or had a name. */
  @Since(6)
  public record Holder(String name, String key) {
    public String id() {
      return LEFT + name + ':' + key;
    }
  }

  /** No subject's id starts so. */
  private static final String LEFT = "left:";

  /** What tells a person under any name. Two jobs may sync one directory, so neither is named. */
  public static List<String> keysOf(Optional<Synced> synced, Optional<SsoIdentity> sso) {
    return Stream.concat(
            synced.map(Synced::id).filter(id -> !id.isEmpty()).map(id -> "id " + id).stream(),
            sso.map(FormerNames::keyOf).stream())
        .toList();
  }

  /** The notes on a principal that leaves its name. One has no key. */
  public static Stream<Holder> leaving(Principal left) {
    return Stream.concat(Stream.of(new Holder(left.name(), "")), holding(left));
  }

  private static Stream<Holder> holding(Principal person) {
    return keysOf(person.synced(), person.sso()).stream()
        .map(key -> new Holder(person.name(), key));
  }

  /** Whom these locks are meant for, in a fixed order, for a directory that has lost that. */
  public List<Holder> under(List<Marks.Lock> locks, Estate estate) {
    Set<String> names =
        locks.stream()
            .map(Marks.Lock::subject)
            .filter(it -> it.kind() == Subject.Kind.PRINCIPAL)
            .map(Subject::principal)
            .collect(toSet());
    Stream<Holder> present =
        names.stream()
            .flatMap(it -> Optional.ofNullable(estate.accounts().get(it)).stream())
            .flatMap(it -> holding(it.principal()));
    Stream<Holder> former =
        notes()
            .filter(it -> names.contains(it.name()) && !it.key().isEmpty())
            .map(it -> new Holder(it.name(), it.key()));
    return Stream.concat(present, former)
        .distinct()
        .sorted(Comparator.comparing(Holder::id))
        .toList();
  }

  /** The index at which the name last lost its holder, or 0 if that is not remembered. */
  public long vacatedAt(String name) {
    Marks.Standing note = marks.standings().get(LEFT + name + ':');
    return note == null ? 0 : note.revokedAt();
  }

  /** Whether an engineer has lost this identity since the index, which revoked that engineer. */
  public boolean wasGivenUpSince(SsoIdentity identity, long index) {
    String key = keyOf(identity);
    return notes(it -> it.revokedAt() > index).anyMatch(it -> it.key().equals(key));
  }

  /** In no order. */
  public Stream<Note> notes() {
    return notes(_ -> true);
  }

  /** Locks for the present names of those who left a name while one of these was on it. */
  public List<LocalLock> passOn(List<LocalLock> locks, Estate estate) {
    var passed = new ArrayList<LocalLock>();
    for (LocalLock lock : locks) {
      String name = lock.subject().principal();
      if (lock.subject().kind() != Subject.Kind.PRINCIPAL || vacatedAt(name) <= lock.index()) {
        continue;
      }
      List<String> keys =
          notes(it -> it.revokedAt() > lock.index())
              .filter(it -> it.name().equals(name))
              .filter(it -> !marks.settles(lock) || it.index() < marks.settledAt(lock))
              .map(Note::key)
              .toList();
      estate
          .accounts()
          .values()
          .map(Account::principal)
          .filter(it -> !it.name().equals(name))
          .filter(it -> keysOf(it.synced(), it.sso()).stream().anyMatch(keys::contains))
          .sorted(Comparator.comparing(Principal::name))
          .forEach(it -> passed.add(lock.passedTo(it, vacatedAt(name))));
    }
    return passed;
  }

  /** Whether the standing is a note on a name that is locked. */
  public boolean isUnderALock(Marks.Standing standing) {
    return isANote(standing) && marks.lockOn(Subject.principal(noteIn(standing).name())) != 0;
  }

  private Stream<Note> notes(Predicate<Marks.Standing> wanted) {
    return marks.standings(Marks.Sort.FORMER_NAME).filter(wanted).map(FormerNames::noteIn);
  }

  public static boolean isANote(Marks.Standing standing) {
    return standing.subjectId().startsWith(LEFT);
  }

  private static Note noteIn(Marks.Standing standing) {
    String id = standing.subjectId();
    int colon = id.indexOf(':', LEFT.length());
    return new Note(
        id.substring(LEFT.length(), colon), id.substring(colon + 1), standing.revokedAt());
  }

  private static String keyOf(SsoIdentity identity) {
    return "sso " + identity.issuer() + '\n' + identity.subject();
  }
}
