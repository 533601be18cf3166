package latchkey.model.estate;

import java.util.Collections;
import java.util.List;
import latchkey.model.policy.Policy;
import latchkey.wire.Feature;

/** What one job's sync may do. Whatever else its engineers have, an admin gave them. */
public record SyncScope(Principal job, Policy policy) {
  public boolean keeps(Principal engineer) {
    return engineer.synced().filter(it -> it.by().equals(job.name())).isPresent();
  }

  public boolean gives(String group) {
    return Collections.binarySearch(job.syncGroups(), group) >= 0;
  }

  public List<String> groupsFromAnAdmin(Principal engineer) {
    return engineer.groups().stream().filter(it -> !gives(it)).toList();
  }

  /**
   * The sync may not say who signs in as such an engineer, or it would gain what the admin gave.
   */
  public boolean hasMoreThanItGives(Principal engineer) {
    return engineer.isPrivileged()
        || !engineer.emergencyKeys().isEmpty()
        || policy.names(engineer)
        || !groupsFromAnAdmin(engineer).isEmpty();
  }

  /** Each edit is judged by itself, since a large change comes in pieces. */
  public boolean allows(Edit edit, Estate estate, int level) {
    return switch (edit) {
      case Edit.RemovePrincipal(String name) -> {
        Account old = estate.accounts().get(name);
        yield old == null || keeps(old.principal());
      }
      case Edit.PutPrincipal(Principal engineer) -> {
        Account old = estate.accounts().get(engineer.name());
        yield keeps(engineer)
            && (old == null || keeps(old.principal()))
            && (!hasMoreThanItGives(engineer)
                || (old != null && onlyRetains(old.principal(), engineer))
                || (old != null
                    && Feature.FORMER_NAMES.isOnAt(level)
                    && inheritsNoGrant(old.principal(), engineer)));
      }
      default -> false;
    };
  }

  private boolean onlyRetains(Principal old, Principal engineer) {
    return engineer.equals(old.with(engineer.groups(), engineer.sso(), engineer.synced()))
        && old.groups().containsAll(groupsFromAnAdmin(engineer))
        && (engineer.sso().isEmpty() || engineer.sso().equals(old.sso()));
  }

  /**
   * It is somebody else, whose coming strikes the name from grants, or nobody can sign on as it.
   */
  private boolean inheritsNoGrant(Principal old, Principal engineer) {
    return !engineer.isPrivileged()
        && old.emergencyKeys().containsAll(engineer.emergencyKeys())
        && groupsFromAnAdmin(engineer).isEmpty()
        && (engineer.sso().isEmpty() || !EstateEditor.isTheSame(old, engineer));
  }
}
