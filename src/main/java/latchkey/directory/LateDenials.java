package latchkey.directory;

import java.util.List;
import java.util.stream.Stream;
import latchkey.directory.Restore.Known;
import latchkey.feed.View;
import latchkey.model.Edit;
import latchkey.model.Estate;
import latchkey.model.Mark;
import latchkey.model.Subject;

/**
 * What a witness knows that a {@link Restore} did not. It can only deny, so it needs no admin, and
 * gives back nothing that an admin has taken away since the restore. A record that an admin has
 * meanwhile made the same as the witness's is left alone.
 *
 * @param index that of the witness, in the lost directory's numbering
 * @param marks locks, and revocations of keys
 * @param accounts as the witness has them, where that is not as they were restored. They are locked
 * @param removedAccounts those among them that are known to have been removed. They are removed
 * @param devices those that were removed, renamed or moved. They are locked
 * @param grants as the witness has them, where they or their roles differ. They are removed
 */
record LateDenials(
    long index,
    List<Mark> marks,
    List<Known> accounts,
    List<String> removedAccounts,
    List<String> devices,
    List<Known> grants) {
  LateDenials {
    if (!marks.stream().allMatch(mark -> mark.kind().revokes())) {
      throw new IllegalArgumentException("a witness can only deny");
    }
  }

  List<Edit> removalsFrom(Estate estate) {
    return Stream.<Edit>concat(
            removedAccounts.stream().map(Edit.RemovePrincipal::new),
            grants.stream()
                .filter(late -> !late.equals(Known.grant(late.name(), estate)))
                .map(late -> new Edit.RemoveGrant(late.name())))
        .filter(estate::differs)
        .toList();
  }

  /** For the view that the removals have led to. */
  List<Mark> marksNewTo(View view) {
    Stream<Mark> locks =
        Stream.concat(
                accounts.stream()
                    .filter(late -> !late.equals(Known.account(late.name(), view.estate())))
                    .map(late -> Subject.principal(late.name())),
                devices.stream().map(Subject::device))
            .filter(subject -> view.estate().mayHave(subject))
            .map(subject -> new Mark(Mark.Kind.LOCK, subject, 0));
    return Stream.concat(marks.stream(), locks)
        .distinct()
        .filter(mark -> !view.marks().isRevokedForGood(mark.subject()))
        .filter(mark -> mark.kind() != Mark.Kind.LOCK || view.marks().lockOn(mark.subject()) == 0)
        .toList();
  }
}
