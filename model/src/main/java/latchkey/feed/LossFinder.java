package latchkey.feed;

import static java.util.stream.Collectors.toSet;
import static latchkey.feed.LossKeys.Kind.ACCOUNT;
import static latchkey.feed.LossKeys.Kind.LOCKED_DEVICE;
import static latchkey.feed.LossKeys.Kind.LOCKED_PRINCIPAL;
import static latchkey.feed.LossKeys.Kind.LOGINS_OF_PRINCIPAL;
import static latchkey.feed.LossKeys.Kind.LOGINS_ON_DEVICE;
import static latchkey.feed.LossKeys.Kind.SIGN_IN;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Policy;
import org.jspecify.annotations.Nullable;

/**
 * Works out the {@link LossKeys} of one delta.
 *
 * <p>Whatever the earlier view permits and the later one refuses must have a key (P6). What the
 * delta only gives has none, since a key makes requests wait. A new grant only gives, because a
 * command is permitted if any one of its user's roles permits it, but for {@link NewVetoes}.
 */
@SuppressWarnings("ReferenceEquality")
final class LossFinder {
  private static final int EVERYTHING = LossKeys.group(Names.EVERYTHING);

  /** A grant with more pairs of principals and devices is told by its principals alone. */
  private static final int MOST_PAIRS = 1024;

  private final View before;
  private final View after;
  private final IntStream.Builder keys = IntStream.builder();
  private @Nullable Set<String> grantedGroups;

  private LossFinder(View before, View after) {
    this.before = before;
    this.after = after;
  }

  /** Null if the delta may bear on everybody, so that no lease can do without it. */
  static @Nullable LossKeys of(View before, Delta delta, View.Step step) {
    var finder = new LossFinder(before, step.view());
    boolean isTold =
        switch (delta) {
          case Delta.Marked _, Delta.Staged _, Delta.Discarded _, Delta.HorizonMoved _ -> true;
          case Delta.Edited(List<Edit> edits) -> finder.addEdits(List.of(edits));
          case Delta.SwitchedOn(long bulk) -> finder.addEdits(before.chunksOf(bulk));
          case Delta.Raised _,
              Delta.Upgraded _,
              Delta.Grown _,
              Delta.Drained _,
              Delta.Lost _,
              Delta.Closed _,
              Delta.Salted _ ->
              false;
        };
    step.marks().forEach(finder::addMark);
    return isTold ? LossKeys.of(finder.keys.build()) : null;
  }

  private void addMark(Mark mark) {
    Subject subject = mark.subject();
    boolean locks = mark.kind() == Mark.Kind.LOCK;
    switch (subject.kind()) {
      case TOKEN -> {}
      case SIGN_IN -> keys.add(SIGN_IN.key(subject.principal()));
      case KEY, PRINCIPAL -> keys.add(ACCOUNT.key(subject.principal()));
      case DEVICE -> {
        addMarkOnDevice(subject.device(), locks);
        return;
      }
    }
    keys.add(LOGINS_OF_PRINCIPAL.key(subject.principal()));
    if (locks && subject.kind() == Subject.Kind.PRINCIPAL) {
      keys.add(LOCKED_PRINCIPAL.key(subject.principal()));
    }
  }

  private void addMarkOnDevice(String name, boolean locks) {
    keys.add(LOGINS_ON_DEVICE.key(name));
    if (locks) {
      keys.add(LOCKED_DEVICE.key(name));
    }
  }

  private boolean addEdits(List<List<Edit>> chunks) {
    Estate old = before.estate();
    Estate next = after.estate();
    if (!old.platforms().own().equals(next.platforms().own())
        || !old.upstreams().equals(next.upstreams())) {
      return false;
    }
    var vetoes = new NewVetoes(old, next);
    vetoes.grants().forEach(this::addVetoing);
    vetoes.principals().forEach(this::addRightsOf);
    // Devices go by the edits, since one that is only resealed differs too and has lost nothing.
    for (List<Edit> chunk : chunks) {
      for (Edit edit : chunk) {
        switch (edit) {
          case Edit.PutDevice(Device device) -> {
            addDevice(device.name());
            if (vetoes.reaches(device.name())) {
              addRightsOn(device);
            }
          }
          case Edit.RemoveDevice(String name) -> addDevice(name);
          case Edit.RemovePrincipal(String name) -> addRightsOf(name);
          default -> {}
        }
      }
    }
    next.accounts().notIn(old.accounts()).forEach(this::addAccount);
    if (old.policy() != next.policy()) {
      addPolicy(old.policy(), next.policy());
    }
    return true;
  }

  /** A record that gives up an address or takes one may pass a lock or a retired name with it. */
  private void addDevice(String name) {
    Device old = before.estate().devices().get(name);
    Device next = after.estate().devices().get(name);
    if (old != null && next != null && losesNothing(old, next)) {
      return;
    }
    if (old != null) {
      addRightsOn(old);
      for (Prefix address : old.addresses()) {
        addRightsOn(after.estate().deviceAt(address));
      }
    }
    if (next != null) {
      for (Prefix address : next.addresses()) {
        addRightsOn(before.estate().deviceAt(address));
      }
    }
  }

  private boolean losesNothing(Device old, Device next) {
    return next.sealedSecrets().containsAll(old.sealedSecrets())
        && old.withGroups(next.groups()).withSecrets(next.sealedSecrets()).equals(next)
        && old.groups().stream().allMatch(it -> next.groups().contains(it) || !isGranted(it));
  }

  /** A grant that this change adds may name the group too, but no server has that one yet. */
  private boolean isGranted(String deviceGroup) {
    if (grantedGroups == null) {
      grantedGroups =
          before.estate().policy().grants().values().stream()
              .flatMap(
                  it -> Stream.concat(it.deviceGroups().stream(), it.allDeviceGroups().stream()))
              .collect(toSet());
    }
    return grantedGroups.contains(deviceGroup);
  }

  /** A new account has a key too, so that its first sign-in waits and is not called wrong. */
  private void addAccount(Account account) {
    String name = account.principal().name();
    Account old = before.estate().accounts().get(name);
    if (old == null
        || !old.principal().equals(account.principal())
        || !old.keys().equals(account.keys())) {
      keys.add(ACCOUNT.key(name));
    }
    if (!Outline.onlyGains(account.principal(), before.estate())) {
      addRightsOf(name);
    }
  }

  private void addPolicy(Policy old, Policy next) {
    Set<String> editedRoles = new HashSet<>(old.roles().keySet());
    editedRoles.removeIf(name -> Objects.equals(old.roles().get(name), next.roles().get(name)));
    for (Map.Entry<String, Grant> entry : old.grants().entrySet()) {
      Grant grant = entry.getValue();
      Grant now = editedRoles.contains(grant.role()) ? null : next.grants().get(entry.getKey());
      if (!grant.equals(now) && !grant.lacksApproval()) {
        addGrant(grant, now != null && hasTheSameTerms(grant, now) ? now : null);
      }
    }
  }

  private void addVetoing(Grant grant) {
    if (grant.principalGroups().isEmpty()) {
      grant.principals().forEach(this::addRightsOf);
    } else {
      keys.add(LossKeys.rights(EVERYTHING, EVERYTHING));
    }
  }

  private static boolean hasTheSameTerms(Grant old, Grant next) {
    return old.equals(
        new Grant(
            next.name(),
            old.principalGroups(),
            old.deviceGroups(),
            next.role(),
            old.principals(),
            old.devices(),
            next.allDeviceGroups(),
            next.conditions(),
            next.onRequest(),
            next.request(),
            next.emergency()));
  }

  /** Adds what the old grant covers and the kept one does not. */
  private void addGrant(Grant old, @Nullable Grant kept) {
    Set<Integer> principals = principalsOf(old);
    Set<Integer> devices = devicesOf(old);
    Set<Integer> keptPrincipals = kept == null ? Set.of() : principalsOf(kept);
    var lostDevices = new HashSet<>(devices);
    lostDevices.removeAll(kept == null ? Set.of() : devicesOf(kept));
    for (int who : principals) {
      Set<Integer> lost = keptPrincipals.contains(who) ? lostDevices : devices;
      boolean isTooMany = (long) lost.size() * principals.size() > MOST_PAIRS;
      for (int where : isTooMany ? Collections.singleton(EVERYTHING) : lost) {
        keys.add(LossKeys.rights(who, where));
      }
    }
  }

  private static Set<Integer> principalsOf(Grant grant) {
    return sideOf(grant.principalGroups(), grant.principals());
  }

  /** Groups that a device must all be in are left out, which only widens the answer. */
  private static Set<Integer> devicesOf(Grant grant) {
    Set<Integer> side = sideOf(grant.deviceGroups(), grant.devices());
    return side.isEmpty() && !grant.allDeviceGroups().isEmpty() ? Set.of(EVERYTHING) : side;
  }

  private static Set<Integer> sideOf(List<String> groups, List<String> names) {
    return Stream.concat(groups.stream().map(LossKeys::group), names.stream().map(LossKeys::named))
        .collect(toSet());
  }

  private void addRightsOf(String principal) {
    keys.add(LossKeys.rights(LossKeys.named(principal), EVERYTHING));
  }

  private void addRightsOn(@Nullable Device device) {
    if (device != null) {
      keys.add(LossKeys.rights(EVERYTHING, LossKeys.named(device.name())));
    }
  }
}
