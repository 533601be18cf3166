package latchkey.audit.proof;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one stretch's records that were not found whole and sound in one place: those at a
 * file's ends, and those that have been tampered with. For any thread.
 */
final class Fragments {
  /** A record, as one file has it. */
  record Copy(long seq, byte[] hash, Path file) {}

  private final Chains.Signed signed;
  private final Stretch stretch;
  private final List<Copy> copies = new ArrayList<>();

  Fragments(Chains.Signed signed) {
    this.signed = signed;
    stretch = signed.stretch();
  }

  synchronized void add(List<Copy> more) {
    copies.addAll(more);
  }

  /** Reports what is wrong, and says whether some choice of the copies is what was signed. */
  synchronized boolean judge(Chains chains, Findings findings) {
    byte[][] first = choose(null);
    if (Arrays.asList(first).contains(null)) {
      reportMissing(first, chains, findings);
      return false;
    }
    var files = new LinkedHashSet<Path>();
    copies.forEach(copy -> files.add(copy.file()));
    byte[][] truth =
        Stream.concat(
                Stream.<byte[][]>of(first, commonest(first)), files.stream().map(this::choose))
            .filter(it -> stretchOf(it).equals(stretch))
            .findFirst()
            .orElse(null);
    if (truth == null) {
      reportChanged(first, findings);
      return false;
    }
    for (Copy copy : copies) {
      if (!Arrays.equals(copy.hash(), truth[placeOf(copy)])) {
        findings.add(Finding.Kind.CHANGED, signed.run(), copy.seq(), "in " + copy.file());
      }
    }
    return true;
  }

  private void reportChanged(byte[][] found, Findings findings) {
    OptionalLong one = stretch.oneChangedIn(stretchOf(found));
    if (one.isPresent()) {
      findings.add(Finding.Kind.CHANGED, signed.run(), one.getAsLong(), "");
    } else {
      String why = "several of these differ, or have changed places";
      findings.add(Finding.Kind.CHANGED, signed.run(), stretch.first(), stretch.end(), why);
    }
    reportDisagreements(found, findings);
  }

  private void reportMissing(byte[][] found, Chains chains, Findings findings) {
    Statement statement = signed.statement();
    boolean isCheckpoint = stretch.kind() == Stretch.Kind.CHECKPOINT;
    boolean expired = chains.hasExpired(isCheckpoint ? statement.sinceMs() : statement.oldestMs());
    for (int place = 0; place < found.length; place++) {
      long seq = stretch.first() + place;
      if (found[place] != null) {
        findings.add(Finding.Kind.UNCHECKED, signed.run(), seq, "");
      } else if (stretch.kind() != Stretch.Kind.REFUSED) {
        findings.add(expired ? Finding.Kind.EXPIRED : Finding.Kind.MISSING, signed.run(), seq, "");
      }
    }
    reportDisagreements(found, findings);
  }

  private void reportDisagreements(byte[][] found, Findings findings) {
    for (Copy copy : copies) {
      if (!Arrays.equals(copy.hash(), found[placeOf(copy)])) {
        findings.add(Finding.Kind.CHANGED, signed.run(), copy.seq(), "its copies differ");
      }
    }
  }

  /** For each record its first copy in that file, or else its first of all, or null. */
  private byte[][] choose(@Nullable Path preferred) {
    var chosen = new byte[stretch.count()][];
    copies.reversed().forEach(copy -> chosen[placeOf(copy)] = copy.hash());
    copies.reversed().stream()
        .filter(copy -> copy.file().equals(preferred))
        .forEach(copy -> chosen[placeOf(copy)] = copy.hash());
    return chosen;
  }

  /** For each record what most of its copies have, by Boyer and Moore's vote. */
  private byte[][] commonest(byte[][] first) {
    byte[][] chosen = first.clone();
    var lead = new int[chosen.length];
    for (Copy copy : copies) {
      int place = placeOf(copy);
      chosen[place] = lead[place] == 0 ? copy.hash() : chosen[place];
      lead[place] += Arrays.equals(chosen[place], copy.hash()) ? 1 : -1;
    }
    return chosen;
  }

  private Stretch stretchOf(byte[][] hashes) {
    var hasher = new Hasher();
    Arrays.stream(hashes).forEach(hasher::add);
    return hasher.end(stretch.first(), stretch.kind());
  }

  private int placeOf(Copy copy) {
    return (int) (copy.seq() - stretch.first());
  }
}
