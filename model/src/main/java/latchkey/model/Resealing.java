package latchkey.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import latchkey.model.Keyring.Purpose;
import latchkey.wire.Bytes;

/**
 * What it takes to have every secret of an estate sealed by a keyring's first key.
 *
 * @param edits one for each engineer, device and upstream that another key sealed
 * @param unchanged how many need none
 */
public record Resealing(List<Edit> edits, int unchanged) {
  /** Throws {@link Refused} if no key opens some secret. */
  public static Resealing of(Estate estate, Keyring keyring) {
    var all = new ArrayList<Edit>();
    for (Account account : estate.accounts().values().toList()) {
      String name = account.principal().name();
      account
          .enrolment()
          .map(Enrolment::sealedCodeSecret)
          .map(
              old ->
                  new Edit.ResealCodeSecret(
                      name, old, again(keyring, Purpose.CODE_SECRET, old, name)))
          .ifPresent(all::add);
    }
    var shared = new HashMap<List<Bytes>, List<Bytes>>();
    for (Device device : Stream.concat(estate.devices().values(), kept(estate, keyring)).toList()) {
      List<Bytes> resealed =
          shared.computeIfAbsent(
              device.sealedSecrets(),
              old ->
                  old.stream()
                      .map(each -> again(keyring, Purpose.DEVICE_SECRET, each, device.name()))
                      .toList());
      all.add(new Edit.ResealDevice(device.name(), device.sealedSecrets(), resealed));
    }
    for (Upstream old : estate.upstreams().values()) {
      all.add(
          new Edit.PutUpstream(
              old.withSecret(
                  old.sealedSecret()
                      .map(it -> again(keyring, Purpose.DEVICE_SECRET, it, old.name())))));
    }
    List<Edit> needed = all.stream().filter(estate::differs).toList();
    return new Resealing(needed, all.size() - needed.size());
  }

  /** Removed ones that still get Disconnect-Requests. Nobody could mend one that does not open. */
  private static Stream<Device> kept(Estate estate, Keyring keyring) {
    return estate
        .lineages()
        .byName()
        .values()
        .flatMap(lineage -> lineage.removed().stream())
        .filter(
            device ->
                device.sealedSecrets().stream()
                    .allMatch(it -> keyring.open(Purpose.DEVICE_SECRET, it).isPresent()));
  }

  private static Bytes again(Keyring keyring, Purpose purpose, Bytes sealed, String owner) {
    return keyring
        .open(purpose, sealed)
        .map(plain -> keyring.seal(purpose, plain))
        .orElseThrow(
            () ->
                new Refused(
                    Refusal.CONFLICT,
                    "This server's keyring does not open the secret of " + owner + "."));
  }
}
