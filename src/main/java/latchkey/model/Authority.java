package latchkey.model;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one principal may ask of the cluster. It says nothing of whether a sign-in is live.
 *
 * <p>An admin may do everything. Anyone else is kept from whatever could end in their having more
 * than they have. Each check throws {@link Refusal#NOT_ADMIN}.
 */
public final class Authority {
  private final Estate estate;
  private final Principal caller;

  private Authority(Estate estate, Principal caller) {
    this.estate = estate;
    this.caller = caller;
  }

  /** A name that the estate lacks has no rights. */
  public static Authority of(Estate estate, String principal) {
    Account account = estate.accounts().get(principal);
    return new Authority(
        estate,
        account == null
            ? new Principal(principal, Principal.Kind.JOB, List.of(), false)
            : account.principal());
  }

  public boolean meets(Need need) {
    return need.isMetBy(caller);
  }

  public void require(Need need) {
    if (!meets(need)) {
      // A member's answer is the same in every release, for a principal that they all can store.
      throw (caller.isPrivileged() ? need : Need.ADMIN).refusal();
    }
  }

  /** That an admin remains is checked apart from this, and holds for admins' marks too. */
  public void checkMayMark(List<Mark> marks) {
    if (!caller.admin()) {
      marks.stream().filter(mark -> !mark.isOwnedBy(caller.name())).forEach(this::checkMayMark);
    }
  }

  private void checkMayMark(Mark mark) {
    Subject subject = mark.subject();
    if (mark.kind() == Mark.Kind.UNLOCK) {
      require(Need.UNLOCK);
      Account owner = estate.accounts().get(subject.principal());
      if (subject.kind() == Subject.Kind.DEVICE
          || (owner != null && owner.principal().isPrivileged())) {
        throw onlyAnAdmin("unlock a device, or a principal with admin rights: " + subject.id());
      }
      return;
    }
    require(Need.REVOKE);
    // A lock stays, so the last admin is safe from it. These could be repeated without end.
    boolean endsSignIns =
        subject.kind() == Subject.Kind.PRINCIPAL || subject.kind() == Subject.Kind.SIGN_IN;
    if (mark.kind() != Mark.Kind.LOCK && endsSignIns && estate.isAdmin(subject.principal())) {
      throw onlyAnAdmin("revoke an admin's sign-ins. Lock " + subject.principal() + " instead");
    }
  }

  /** Whoever holds an invitation can become its engineer, and its maker is the first to hold it. */
  public void checkMayInvite(Principal engineer) {
    Refused refusal = againstInviting(engineer);
    if (refusal != null) {
      throw refusal;
    }
  }

  @Nullable Refused againstInviting(Principal engineer) {
    if (caller.admin()) {
      return null;
    }
    if (!meets(Need.INVITE)) {
      return Need.INVITE.refusal();
    }
    if (engineer.isPrivileged()) {
      return onlyAnAdmin("invite " + engineer.name() + ", who has admin rights");
    }
    return grantBeyondReach(engineer)
        .map(
            grant ->
                onlyAnAdmin(
                    "invite %s, whose grant %s is for none of your groups or invite_groups"
                        .formatted(engineer.name(), grant.name())))
        .orElse(null);
  }

  private Optional<Grant> grantBeyondReach(Principal engineer) {
    if (caller.inviteGroups().contains(Names.EVERYTHING)) {
      return Optional.empty();
    }
    List<String> reach =
        Stream.concat(caller.groups().stream(), caller.inviteGroups().stream()).toList();
    return estate.policy().grants().values().stream()
        .filter(grant -> grant.covers(engineer) && !grant.isForAnyOf(reach))
        .findFirst();
  }

  /** A lock is on a name, so giving a locked box another name would be an unlock. */
  public void checkMayEdit(Stream<Edit> edits, Marks marks) {
    if (caller.admin()) {
      return;
    }
    require(Need.EDIT_DEVICES);
    Set<String> locked =
        marks
            .locks()
            .map(Marks.Lock::subject)
            .filter(subject -> subject.kind() == Subject.Kind.DEVICE)
            .map(Subject::device)
            .filter(name -> estate.devices().get(name) != null)
            .collect(toSet());
    edits.forEach(
        edit -> {
          switch (edit) {
            case Edit.PutDevice(Device device) -> checkStaysLocked(device, locked);
            case Edit.RemoveDevice(String name) -> checkNotAmong(locked, name);
            default -> throw onlyAnAdmin("change anything but devices");
          }
        });
  }

  private void checkStaysLocked(Device device, Set<String> locked) {
    if (locked.isEmpty()) {
      return;
    }
    Device old = estate.devices().get(device.name());
    if (old != null && old.addresses().equals(device.addresses())) {
      return;
    }
    checkNotAmong(locked, device.name());
    for (Prefix address : device.addresses()) {
      Device there = estate.deviceAt(address);
      if (there != null) {
        checkNotAmong(locked, there.name());
      }
    }
  }

  private static void checkNotAmong(Set<String> locked, String device) {
    if (locked.contains(device)) {
      throw onlyAnAdmin(
          "remove the locked device " + device + ", or change what is at its address");
    }
  }

  private static Refused onlyAnAdmin(String action) {
    return new Refused(Refusal.NOT_ADMIN, "Only an admin may " + action + ".");
  }
}
