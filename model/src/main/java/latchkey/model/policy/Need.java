package latchkey.model.policy;

import static java.util.stream.Collectors.joining;

import java.util.List;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.estate.Principal;

/** Whom a request is for: admins, and whoever has any one of some rights. */
public enum Need {
  ADMIN,
  /** Anybody at all. */
  SIGNED_IN,
  READ(AdminRight.READ),
  READ_DEVICES(AdminRight.READ, AdminRight.INVENTORY),
  READ_LOCKS(AdminRight.READ, AdminRight.UNLOCK),
  READ_LOCAL_LOCKS(AdminRight.READ, AdminRight.REVOKE, AdminRight.UNLOCK),
  REVOKE(AdminRight.REVOKE),
  UNLOCK(AdminRight.UNLOCK),
  MARK(AdminRight.REVOKE, AdminRight.UNLOCK),
  INVITE(AdminRight.INVITE),
  EDIT_DEVICES(AdminRight.INVENTORY),
  SYNC(AdminRight.SYNC),
  EXTEND(AdminRight.EXTEND);

  @SuppressWarnings("ImmutableEnumChecker") // List.of gives an immutable list.
  private final List<AdminRight> anyOf;

  Need(AdminRight... anyOf) {
    this.anyOf = List.of(anyOf);
  }

  public boolean isMetBy(Principal principal) {
    return this == SIGNED_IN
        || principal.admin()
        || anyOf.stream().anyMatch(principal.adminRights()::contains);
  }

  Refused refusal() {
    return anyOf.isEmpty()
        ? new Refused(Refusal.NOT_ADMIN)
        : new Refused(
            Refusal.NOT_ADMIN,
            "Only an admin may do this, or a principal with the admin right %s."
                .formatted(anyOf.stream().map(AdminRight::word).collect(joining(" or "))));
  }
}
