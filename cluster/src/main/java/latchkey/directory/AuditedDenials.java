package latchkey.directory;

import java.util.List;
import latchkey.model.Prefix;
import latchkey.model.estate.LostVeto;
import latchkey.model.marks.Mark;
import latchkey.wire.Since;

/**
 * What a change denied that an override has lost, as a server has read it in the audit log.
 *
 * @param index that of the lost change, or 0 for marks that were only asked for
 * @param origin what its locks stand for. See {@link LockOrigins}
 * @param grants those to be removed
 * @param addresses those of boxes whose records were lost
 * @param ends nothing more of that change is to be taken, now or at a later reading
 * @param vetoes those to be added
 */
public record AuditedDenials(
    long index,
    long origin,
    List<Mark> marks,
    List<String> grants,
    List<Prefix> addresses,
    boolean ends,
    @Since(7) List<LostVeto> vetoes) {
  public AuditedDenials(
      long index,
      long origin,
      List<Mark> marks,
      List<String> grants,
      List<Prefix> addresses,
      boolean ends) {
    this(index, origin, marks, grants, addresses, ends, List.of());
  }

  public AuditedDenials {
    if (!marks.stream().allMatch(mark -> mark.kind().revokes())) {
      throw new IllegalArgumentException("the audit log can only deny");
    }
  }
}
