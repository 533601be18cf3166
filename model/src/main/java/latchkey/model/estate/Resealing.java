package latchkey.model.estate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.Keyring;
import latchkey.model.credentials.Keyring.Purpose;
import latchkey.wire.Bytes;

/**
 * What it takes to have every secret of an estate sealed by a keyring's first key.
 *
 * @param edits for each engineer, device and upstream that another key sealed
 * @param unchanged how many need none
 */
public record Resealing(List<Edit> edits, int unchanged) {
  private record Secrets(String device, List<Bytes> sealed) {
    static Secrets of(Device device) {
      return new Secrets(device.name(), device.sealedSecrets());
    }

    boolean openWith(Keyring keyring) {
      return sealed.stream().allMatch(it -> keyring.open(Purpose.DEVICE_SECRET, it).isPresent());
    }

    List<Bytes> resealed(Keyring keyring) {
      return sealed.stream().map(it -> again(keyring, Purpose.DEVICE_SECRET, it, device)).toList();
    }
  }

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
    Stream.concat(estate.devices().values().map(Secrets::of), kept(estate.lineages(), keyring))
        .distinct()
        .forEach(
            it ->
                all.add(
                    new Edit.ResealDevice(
                        it.device(),
                        it.sealed(),
                        shared.computeIfAbsent(it.sealed(), _ -> it.resealed(keyring)))));
    for (Upstream old : estate.upstreams().values()) {
      all.add(
          new Edit.PutUpstream(
              old.withSecret(
                  old.sealedSecret()
                      .map(it -> again(keyring, Purpose.DEVICE_SECRET, it, old.name())))));
    }
    List<Edit> needed = all.stream().filter(estate::differs).toList();
    return new Resealing(needed, recordsIn(all) - recordsIn(needed));
  }

  public int changed() {
    return recordsIn(edits);
  }

  /** A device's former secrets have edits of their own. */
  private static int recordsIn(List<Edit> edits) {
    return (int)
        edits.stream()
            .<Object>map(it -> it instanceof Edit.ResealDevice device ? device.name() : it)
            .distinct()
            .count();
  }

  /** Those of removed records and former addresses. Nobody could mend one that does not open. */
  private static Stream<Secrets> kept(Lineages lineages, Keyring keyring) {
    return Stream.concat(
            lineages.removedRecipients().map(Secrets::of),
            lineages
                .keys()
                .byAddress()
                .values()
                .map(it -> new Secrets(it.device(), it.sealedSecrets())))
        .filter(it -> it.openWith(keyring));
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
