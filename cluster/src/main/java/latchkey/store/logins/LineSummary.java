package latchkey.store.logins;

import java.util.List;
import java.util.Optional;
import latchkey.model.Decision;
import latchkey.model.Refusal;
import latchkey.model.marks.Minted;
import latchkey.wire.Since;

/**
 * Whether commands may run on a line.
 *
 * @param refusal empty if they may
 * @param markIndex the marks up to this index were taken into account
 * @param liveForMs how long a server may keep the yes: at most until its last login expires
 * @param offered it has no login, but a stand-in has lately offered its name
 * @param known the marks up to this index were too, by their notices; or 0
 * @param login the token of a live login, whose revocation would end the line
 * @param counted the serial of its newest token, if the shard must hear of its prompt or of each
 *     exec; or 0
 * @param from where its live logins came from, if its shells may name any address
 */
public record LineSummary(
    Optional<Refusal> refusal,
    long markIndex,
    long liveForMs,
    @Since(5) boolean offered,
    @Since(6) long known,
    @Since(6) Optional<Minted> login,
    @Since(6) long counted,
    @Since(6) List<String> from)
    implements Decision {
  public LineSummary(Optional<Refusal> refusal, long markIndex, long liveForMs) {
    this(refusal, markIndex, liveForMs, false, 0, Optional.empty(), 0, List.of());
  }

  public LineSummary knowing(long index) {
    return new LineSummary(refusal, markIndex, liveForMs, offered, index, login, counted, from);
  }

  /** For a reason that no other answer can lift. */
  public LineSummary refused(Refusal why) {
    return new LineSummary(Optional.of(why), markIndex, 0).knowing(known);
  }

  /** Whether it has a live login, and is barred only since another record may have its port. */
  public boolean isBarredUnlessAlone() {
    return refusal.isPresent() && login.isPresent();
  }

  /** Once no other record is found to have had a login on its port. */
  public LineSummary alone() {
    return isBarredUnlessAlone()
        ? new LineSummary(
            Optional.empty(), markIndex, liveForMs, offered, known, login, counted, from)
        : this;
  }
}
