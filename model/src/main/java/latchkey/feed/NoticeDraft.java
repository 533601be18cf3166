package latchkey.feed;

import java.util.ArrayList;
import java.util.List;
import latchkey.model.Device;
import latchkey.model.Edit;
import latchkey.model.Estate;
import latchkey.model.Mark;
import latchkey.model.Place;
import latchkey.model.Prefix;
import latchkey.model.Subject;
import latchkey.wire.Feature;

/** Works out the {@link Notice} of one change to an estate, a chunk at a time. */
final class NoticeDraft {
  final Estate base;
  int chunks;
  private final List<Edit> rules = new ArrayList<>();
  private final List<Notice.Groups> regrouped = new ArrayList<>();
  private final List<String> moved = new ArrayList<>();
  private final List<Prefix> taken = new ArrayList<>();
  private final boolean exact;
  private boolean whole = true;

  NoticeDraft(View before) {
    base = before.estate();
    exact = Feature.NOTICES_EVERYWHERE.isOnAt(before.level());
  }

  void add(List<Edit> chunk) {
    chunks++;
    for (Edit edit : chunk) {
      switch (edit) {
        case Edit.PutDevice(Device device) -> put(device);
        case Edit.RemoveDevice(String name) -> moved.add(name);
        case Edit.PutPrincipal _,
            Edit.RemovePrincipal _,
            Edit.PutEnrolment _,
            Edit.PutRole _,
            Edit.RemoveRole _,
            Edit.PutGrant _,
            Edit.RemoveGrant _ ->
            rules.add(edit);
        case Edit.PutPlatform _,
            Edit.RemovePlatform _,
            Edit.PutUpstream _,
            Edit.RemoveUpstream _ -> {
          rules.add(edit);
          whole = exact;
        }
        // What new keys end, they end by the marks that they imply.
        case Edit.PutKeys _, Edit.ResealCodeSecret _, Edit.ResealDevice _ -> {}
      }
    }
  }

  /** Whether a notice can say all that the change takes away. */
  boolean isWhole() {
    return whole;
  }

  int size() {
    return rules.size() + regrouped.size() + moved.size() + taken.size();
  }

  /** A device that the change marks is also one that it moves, which is shorter to say. */
  Notice done(long index, List<Mark> implied) {
    List<Mark> marks =
        implied.stream().filter(it -> it.subject().kind() != Subject.Kind.DEVICE).toList();
    return new Notice(index, marks, rules, regrouped, moved, taken);
  }

  private void put(Device device) {
    Device old = base.devices().get(device.name());
    if (old != null
        && Place.of(old).equals(Place.of(device))
        && old.addresses().equals(device.addresses())
        && old.upstream().equals(device.upstream())) {
      // Only a server can tell whether a secret that is sealed anew is the same.
      boolean losesASecret = !device.sealedSecrets().containsAll(old.sealedSecrets());
      var change =
          new Notice.Groups(
              device.name(),
              device.groups(),
              losesASecret ? device.sealedSecrets() : List.of(),
              old.noFallback() && !device.noFallback());
      // A grant that goes ahead may name a group that the device has only just joined.
      if (exact ? !change.appliedTo(old).equals(old) : !device.groups().containsAll(old.groups())) {
        regrouped.add(change);
      }
      return;
    }
    if (old != null) {
      moved.add(device.name());
    }
    for (Prefix address : device.addresses()) {
      Device holder = base.deviceAt(address);
      if (holder == null || holder.name().equals(device.name())) {
        continue;
      }
      if (exact && !holder.prefix().isHost() && !holder.addresses().contains(address)) {
        taken.add(address);
      } else {
        moved.add(holder.name());
      }
    }
  }
}
