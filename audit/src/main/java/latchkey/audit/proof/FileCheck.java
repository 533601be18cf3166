package latchkey.audit.proof;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import latchkey.audit.Piece;
import latchkey.audit.Stored;
import org.jspecify.annotations.Nullable;

/** Goes through the lines of one file, and hands on each stretch's copies as they end. */
final class FileCheck implements Consumer<String> {
  /** Takes adjacent lines of one stretch, and whether they are all of it, as it was signed. */
  interface Listener {
    void found(Chains.Signed signed, List<Fragments.Copy> copies, boolean isProved);
  }

  /** How far this file has come with one run. */
  private static final class Progress {
    long highestSeq = Long.MIN_VALUE;
    Chains.@Nullable Signed signed;
    List<Fragments.Copy> copies = new ArrayList<>();
  }

  private final Path file;
  private final Chains chains;
  private final Findings findings;
  private final Listener listener;
  private final boolean isInOrder;
  private final Hasher hasher = new Hasher();
  private final Map<RunId, Progress> runs = new HashMap<>();
  private long lines;
  private long unnumbered;
  private long strays;
  private long firstStray;

  FileCheck(Path file, Chains chains, Findings findings, Listener listener) {
    this.file = file;
    this.chains = chains;
    this.findings = findings;
    this.listener = listener;
    isInOrder = isWrittenInOrder(file);
  }

  @Override
  public void accept(String line) {
    lines++;
    Stored record = Stored.parse(line);
    if (record != null) {
      check(record);
    } else if (Stored.lacksNumber(line)) {
      unnumbered++;
    } else if (strays++ == 0) {
      firstStray = lines;
    }
  }

  /** Call it after the last line. */
  void end() {
    runs.values().forEach(this::endStretch);
    if (unnumbered > 0) {
      findings.add(Finding.Kind.UNSIGNED, unnumbered + " records with no number, in " + file);
    }
    if (strays > 0) {
      String more = strays > 1 ? ", nor are " + (strays - 1) + " more" : "";
      findings.add(
          Finding.Kind.DAMAGED, "line " + firstStray + " of " + file + " is no record" + more);
    }
  }

  private void check(Stored record) {
    var run = new RunId(record.server(), record.run());
    Progress progress = runs.computeIfAbsent(run, _ -> new Progress());
    if (isInOrder && record.seq() <= progress.highestSeq) {
      String where = "it comes again or too late, after " + progress.highestSeq + ", in " + file;
      findings.add(Finding.Kind.MOVED, run, record.seq(), where);
    }
    progress.highestSeq = Math.max(progress.highestSeq, record.seq());
    Chains.Signed signed = progress.signed;
    if (signed == null
        || record.seq() >= signed.stretch().end()
        || record.seq() != progress.copies.getLast().seq() + 1) {
      endStretch(progress);
      signed = progress.signed = chains.covering(run, record.seq());
    }
    List<Chains.Signed> sealed = chains.sealing(run, record.seq());
    if (signed == null && sealed.isEmpty()) {
      judgeUncovered(run, record);
      return;
    }
    byte[] hash = hasher.hashOf(record.json(), 0, record.json().length()).clone();
    var copy = new Fragments.Copy(record.seq(), hash, file);
    if (signed != null) {
      progress.copies.add(copy);
    }
    sealed.forEach(it -> listener.found(it, List.of(copy), false));
  }

  /** A checkpoint that was written after the checkpoints were read is like any newer record. */
  private void judgeUncovered(RunId run, Stored record) {
    String line = record.json();
    if (Checkpoint.isClaimedBy(line) && !chains.hasSeen(line)) {
      chains.addLate(line);
    }
    if (!Checkpoint.isClaimedBy(line) || !chains.hasSeen(line)) {
      Finding.Kind kind = chains.judgeUncovered(run, record);
      findings.add(kind, run, record.seq(), kind.isAlarm() ? "in " + file : "");
    } else if (!chains.isSound(line)) {
      findings.add(Finding.Kind.CHANGED, run, record.seq(), "its signature is wrong, in " + file);
    }
  }

  private void endStretch(Progress progress) {
    Chains.Signed signed = progress.signed;
    if (signed != null) {
      progress.copies.forEach(copy -> hasher.add(copy.hash()));
      Stretch found = hasher.end(progress.copies.getFirst().seq(), signed.stretch().kind());
      listener.found(signed, progress.copies, found.equals(signed.stretch()));
      progress.signed = null;
      progress.copies = new ArrayList<>();
    }
  }

  /** A writer's own files and its segments are. A member's others take repairs in any order. */
  private static boolean isWrittenInOrder(Path file) {
    String name = file.getFileName().toString();
    if (Piece.namesSegment(name)) {
      return !name.startsWith(Piece.FILE_PREFIX);
    }
    return name.startsWith("audit")
        && !file.toAbsolutePath().resolve("..").normalize().endsWith("copies");
  }
}
