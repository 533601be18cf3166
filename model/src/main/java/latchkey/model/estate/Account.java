package latchkey.model.estate;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.JobKey;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * A principal with what it signs in with: an engineer's enrolment, a job's keys, or a service's
 * passwords.
 *
 * @param rank higher for one that was added later. An abbreviation that fits several principals
 *     means the lowest. It is 0 unless some platform's abbreviations were short enough to collide
 */
public record Account(
    Principal principal,
    Optional<Enrolment> enrolment,
    List<JobKey.Stored> keys,
    @Since(5) int rank) {
  public Account(Principal principal, Optional<Enrolment> enrolment, List<JobKey.Stored> keys) {
    this(principal, enrolment, keys, 0);
  }

  /** The edits that make this account out of nothing. */
  public List<Edit> edits() {
    var edits = new ArrayList<Edit>(List.of(new Edit.PutPrincipal(principal)));
    enrolment.ifPresent(known -> edits.add(new Edit.PutEnrolment(principal.name(), known)));
    if (!keys.isEmpty()) {
      edits.add(new Edit.PutKeys(principal.name(), keys));
    }
    return edits;
  }

  /**
   * The stored form of a key or a password that was shown from this address. Throws {@link Refused}
   * unless it may be used, marks aside.
   */
  public JobKey.Stored accept(JobKey.Stored shown, @Nullable String address, long nowMs) {
    JobKey.Stored key =
        keys.stream()
            .filter(shown::isTheSameAs)
            .findAny()
            .orElseThrow(() -> new Refused(Refusal.BAD_CREDENTIALS));
    if (key.limit(Long.MAX_VALUE) <= nowMs) {
      throw new Refused(Refusal.KEY_EXPIRED);
    }
    if (!principal.mayComeFrom(address)) {
      throw new Refused(Refusal.WRONG_ADDRESS);
    }
    return key;
  }

  public boolean isAService() {
    return principal.kind() == Principal.Kind.SERVICE;
  }

  /** The help desk that may know its password. */
  public Optional<Inviter> inviter() {
    return enrolment.flatMap(Enrolment::inviter);
  }

  public long enrolmentVersion() {
    return enrolment.map(Enrolment::version).orElse(0L);
  }
}
