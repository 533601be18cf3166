package latchkey.model.estate;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import latchkey.model.Prefix;
import latchkey.model.tables.Packing;
import latchkey.model.tables.Table;
import latchkey.wire.Bytes;

/**
 * The secrets that the inventory has taken from each address. A box may still use one, and would
 * run a revoked shell's commands if it got no reply that it can read. Immutable.
 */
public record FormerKeys(Table<Prefix, Lost> byAddress) {
  public static final Packing<Prefix, Lost> BY_ADDRESS = Packing.flat(Lost.class, Lost::address);

  public static final FormerKeys NONE = new FormerKeys(Table.empty(BY_ADDRESS));

  private static final int MAX_OF_AN_ADDRESS = 8;

  /**
   * The newest secret comes first.
   *
   * @param device the record that had it
   */
  public record Lost(Prefix address, String device, List<Bytes> sealedSecrets) {
    private Lost resealed(Map<Bytes, Bytes> anew) {
      return new Lost(
          address, device, sealedSecrets.stream().map(it -> anew.getOrDefault(it, it)).toList());
    }

    private Lost after(Lost earlier) {
      Stream<Bytes> all = Stream.concat(sealedSecrets.stream(), earlier.sealedSecrets.stream());
      return new Lost(address, device, all.distinct().limit(MAX_OF_AN_ADDRESS).toList());
    }
  }

  public FormerKeys with(Collection<Lost> more) {
    if (more.isEmpty()) {
      return this;
    }
    var table = byAddress.edit();
    for (Lost lost : more) {
      Lost earlier = byAddress.get(lost.address());
      table.put(lost.address(), earlier == null ? lost : lost.after(earlier));
    }
    return new FormerKeys(table.done());
  }

  /** Those of this address, and of each network around it. */
  public List<Bytes> at(Prefix address) {
    return IntStream.rangeClosed(0, address.length())
        .mapToObj(length -> byAddress.get(address.shortenedTo(length)))
        .filter(Objects::nonNull)
        .flatMap(lost -> lost.sealedSecrets().stream())
        .toList();
  }

  /** After a change from the one estate to the other, which had these among its edits. */
  public FormerKeys after(Estate before, Estate after, List<Edit.ResealDevice> reseals) {
    var anew = new HashMap<Bytes, Bytes>();
    for (Edit.ResealDevice reseal : reseals) {
      for (int i = 0; i < Math.min(reseal.from().size(), reseal.to().size()); i++) {
        anew.put(reseal.from().get(i), reseal.to().get(i));
      }
    }
    FormerKeys kept =
        anew.isEmpty() ? this : NONE.with(byAddress.values().map(it -> it.resealed(anew)).toList());
    return kept.with(
        before
            .devices()
            .notIn(after.devices())
            .flatMap(
                old ->
                    old.addresses().stream()
                        .map(at -> new Lost(at, old.name(), old.sealedSecrets())))
            .map(it -> it.resealed(anew))
            .filter(it -> !isStillIn(after, it))
            .toList());
  }

  private static boolean isStillIn(Estate estate, Lost lost) {
    Device now = estate.deviceAt(lost.address());
    return now != null && now.sealedSecrets().containsAll(lost.sealedSecrets());
  }
}
