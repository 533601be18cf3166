package latchkey.audit.proof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import latchkey.audit.Ranges;
import latchkey.audit.disk.AuditFiles;

/**
 * Checks audit files against signed checkpoints, with no cluster. It reads the files once for their
 * checkpoints and once for their records, and keeps only the hashes of what it cannot settle then.
 */
public final class Verification {
  /**
   * @param proved how many distinct records are just as they were signed
   */
  public record Verdict(long proved, List<Finding> findings) {}

  private record Source(AuditFiles among, Path file) {}

  private final List<Path> paths;
  private final Findings findings = new Findings();
  private final Chains chains;

  /** Where each stretch was found whole and sound. */
  private final Map<Stretch, Source> proved = new ConcurrentHashMap<>();

  private final Map<Stretch, Fragments> fragments = new ConcurrentHashMap<>();

  /**
   * @param paths files, or folders of them
   */
  public Verification(List<Path> paths, List<X509Certificate> authorities) {
    this.paths = paths;
    chains = new Chains(authorities, findings);
  }

  /**
   * Takes the checkpoints in a file that the auditor has kept, and trusts their certificates. Its
   * lines may have other text before a record, and other lines are passed over.
   */
  public void trustCheckpointsIn(Path file) throws IOException {
    var sound = new LongAdder();
    var unsound = new LongAdder();
    try (var lines = Files.lines(file, ISO_8859_1)) {
      lines
          .filter(it -> Checkpoint.isClaimedBy(it) && !it.contains(",\"piece\":\""))
          .forEach(line -> (chains.add(line, true) ? sound : unsound).increment());
    }
    if (sound.sum() == 0) {
      throw new IOException(file + " has no checkpoint whose signature holds");
    }
    if (unsound.sum() > 0) {
      findings.add(Finding.Kind.DAMAGED, unsound + " checkpoints in " + file + " do not hold");
    }
  }

  /** {@code nowMs} decides what the retention may have deleted. */
  public Verdict run(long nowMs) throws IOException {
    readEach(
        source ->
            read(
                source,
                line -> {
                  if (Checkpoint.isClaimedBy(line)) {
                    chains.add(line, false);
                  }
                },
                new Findings()));
    chains.link(nowMs);
    readEach(source -> check(source, findings, this::sort));
    addTheProvedCopiesOfFragments();
    var sound = new ArrayList<Ranges.Range>();
    for (Chains.Signed signed : chains.everyStretch()) {
      Fragments found = fragments.get(signed.stretch());
      boolean isWhole = proved.containsKey(signed.stretch());
      if (found != null || !isWhole) {
        isWhole = (found == null ? new Fragments(signed) : found).judge(chains, findings);
      }
      if (isWhole) {
        RunId run = signed.run();
        sound.add(
            new Ranges.Range(
                run.server(), run.run(), signed.stretch().first(), signed.stretch().end()));
      }
    }
    return new Verdict(new Ranges(sound).count(), findings.all());
  }

  private FileCheck.Listener sort(Source source) {
    return (signed, copies, isProved) -> {
      if (isProved) {
        proved.putIfAbsent(signed.stretch(), source);
      } else {
        fragments.computeIfAbsent(signed.stretch(), _ -> new Fragments(signed)).add(copies);
      }
    };
  }

  /** A fragment can be judged only beside the rest of its stretch. */
  private void addTheProvedCopiesOfFragments() throws IOException {
    var wanted = new HashSet<>(fragments.keySet());
    wanted.retainAll(proved.keySet());
    var sources = new HashSet<Path>();
    wanted.stream().map(proved::get).forEach(it -> sources.add(it.file()));
    Set<Stretch> lacking = ConcurrentHashMap.newKeySet();
    lacking.addAll(wanted);
    FileCheck.Listener adding =
        (signed, copies, isProved) -> {
          Fragments known = fragments.get(signed.stretch());
          if (isProved && known != null && lacking.remove(signed.stretch())) {
            known.add(copies);
          }
        };
    readEach(
        source -> {
          if (sources.contains(source.file())) {
            check(source, new Findings(), _ -> adding);
          }
        });
    if (!lacking.isEmpty()) {
      readEach(source -> check(source, new Findings(), _ -> adding)); // A file has been replaced.
    }
  }

  private void check(Source source, Findings to, Function<Source, FileCheck.Listener> listeners) {
    var check = new FileCheck(source.file(), chains, to, listeners.apply(source));
    read(source, check, to);
    check.end();
  }

  /**
   * In a folder that is in use, files are closed and replaced meanwhile, so it lists them again.
   */
  private void readEach(Consumer<Source> reader) throws IOException {
    for (Path path : paths) {
      var done = new HashSet<Path>();
      for (int round = 0; round < 5; round++) {
        AuditFiles found = AuditFiles.in(path);
        List<Path> fresh = found.files().stream().filter(done::add).toList();
        if (fresh.isEmpty()) {
          break;
        }
        fresh.parallelStream().forEach(file -> reader.accept(new Source(found, file)));
      }
    }
  }

  private static void read(Source source, Consumer<String> reader, Findings to) {
    try {
      source.among().readLines(source.file(), reader);
    } catch (NoSuchFileException _) {
      // It has been replaced, or has expired.
    } catch (IOException e) {
      to.add(Finding.Kind.DAMAGED, source.file() + " cannot be read to its end: " + e.getMessage());
    }
  }
}
