package latchkey.server.device;

import java.time.Duration;
import java.util.List;
import latchkey.model.Rights;
import latchkey.model.Role;
import org.jspecify.annotations.Nullable;

/** What a device is told about a shell that may open. The role is the one of highest privilege. */
record Shell(int privilege, Role role, Duration lifetime) {
  private static final int FULL_PRIVILEGE = 15;

  /** A receipt still answers yes after the last grant is gone. That shell may run nothing. */
  private static final Role NO_ROLE = new Role("no-role", 0, List.of());

  static Shell of(int privilege, @Nullable Rights rights, Duration lifetime) {
    return new Shell(privilege, rights == null ? NO_ROLE : rights.roles().getFirst(), lifetime);
  }

  boolean hasFullPrivilege() {
    return privilege == FULL_PRIVILEGE;
  }
}
