package latchkey.directory;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import latchkey.feed.Notice;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;

/** The records that some notices edit, themselves or by their roles, platforms and upstreams. */
final class TouchedRecords {
  private final Estate after;
  private final Set<String> accounts = new HashSet<>();
  private final Set<String> grants = new HashSet<>();
  private final Set<String> roles = new HashSet<>();
  private final Set<String> platforms = new HashSet<>();
  private final Set<String> upstreams = new HashSet<>();
  private final Set<String> regrouped = new TreeSet<>();

  TouchedRecords(List<Notice> notices, Estate after) {
    this.after = after;
    for (Notice notice : notices) {
      notice.rules().forEach(this::note);
      notice.regrouped().forEach(it -> regrouped.add(it.device()));
    }
  }

  private void note(Edit edit) {
    switch (edit) {
      case Edit.PutPrincipal it -> accounts.add(it.principal().name());
      case Edit.RemovePrincipal(String name) -> accounts.add(name);
      case Edit.PutGrant it -> grants.add(it.grant().name());
      case Edit.RemoveGrant(String name) -> grants.add(name);
      case Edit.PutRole it -> roles.add(it.role().name());
      case Edit.PutPlatform it -> platforms.add(it.profile().name());
      case Edit.RemovePlatform(String name) -> platforms.add(name);
      case Edit.PutUpstream it -> upstreams.add(it.upstream().name());
      // A new enrolment never equals an old one, and what is in use cannot be removed.
      default -> {}
    }
  }

  boolean hasAccount(String name) {
    return accounts.contains(name);
  }

  boolean hasGrant(String name) {
    Grant grant = after.policy().grants().get(name);
    return grants.contains(name) || (grant != null && roles.contains(grant.role()));
  }

  boolean hasDevice(String name) {
    Device device = after.devices().get(name);
    return regrouped.contains(name)
        || (device != null
            && (platforms.contains(device.platform().label())
                || upstreams.contains(device.upstream())));
  }

  /** As the notices leave them. */
  List<Role> roles() {
    return after.policy().roles().values().stream()
        .filter(it -> roles.contains(it.name()))
        .toList();
  }

  Stream<String> regrouped() {
    return regrouped.stream();
  }
}
