package latchkey.server.device;

import java.time.Duration;
import java.util.List;
import latchkey.model.Rights;
import latchkey.model.Role;
import latchkey.server.device.junos.JunosPatterns;
import org.jspecify.annotations.Nullable;

/** What a device is told about a shell that may open. */
record Shell(int privilege, @Nullable Rights rights, Duration lifetime) {
  /** A receipt still answers yes after the last grant is gone. That shell may run nothing. */
  private static final Role NO_ROLE = new Role("no-role", 0, List.of());

  /** That of the role of highest privilege. */
  String roleName() {
    return (rights == null ? NO_ROLE : rights.roles().getFirst()).name();
  }

  JunosPatterns junosPatterns() {
    return rights == null ? JunosPatterns.of(List.of(NO_ROLE)) : JunosPatterns.of(rights);
  }

  boolean hasFullPrivilege() {
    return privilege == Role.FULL_PRIVILEGE;
  }
}
