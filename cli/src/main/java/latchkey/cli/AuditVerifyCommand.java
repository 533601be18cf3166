package latchkey.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import latchkey.audit.disk.Shelf;
import latchkey.audit.proof.Finding;
import latchkey.audit.proof.Verification;
import latchkey.config.LabFile;
import latchkey.link.Pem;
import latchkey.model.Refused;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey audit verify}. */
@Command(
    name = "verify",
    description = "Check audit files against their signed checkpoints. It needs no cluster.",
    footer = {
      "%nExits 1 if a record is changed, missing, moved or added, or a file is damaged. Otherwise",
      "exits 4 if nothing could be proved or a signer is unknown, and else 0."
    })
final class AuditVerifyCommand implements Callable<Integer> {
  private static final int UNSURE = 4;

  private record Entry(String kind, String records, String detail) {}

  private record Report(long proved, List<Entry> findings) {}

  @Parameters(
      paramLabel = "DIR",
      description = "Folders of audit files, or single files. Give all of a region's.")
  private List<Path> paths = new ArrayList<>();

  @Option(
      names = "--checkpoints",
      paramLabel = "FILE",
      description = "Exported records that you have kept. Their checkpoints are trusted.")
  private List<Path> kept = new ArrayList<>();

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The cluster's authority, and each earlier one (default: LATCHKEY_CA).")
  private List<Path> authorityFiles = new ArrayList<>();

  @Option(names = "--lab", paramLabel = "DIR", description = "Use this lab's files and authority.")
  private @Nullable Path lab;

  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    var verification = new Verification(folders(), authorities());
    for (Path file : kept) {
      verification.trustCheckpointsIn(file);
    }
    Verification.Verdict verdict = verification.run(System.currentTimeMillis());
    List<Finding> findings = verdict.findings();
    boolean alarm = findings.stream().anyMatch(it -> it.kind().isAlarm());
    boolean unknown = findings.stream().anyMatch(it -> it.kind() == Finding.Kind.UNTRUSTED);
    List<Entry> entries =
        findings.stream()
            .map(it -> new Entry(it.kind().label(), it.records(), it.detail()))
            .toList();
    var text = new StringJoiner("\n");
    entries.forEach(entry -> text.add(line(entry)));
    text.add(
        "%d records are as they were signed.%s"
            .formatted(
                verdict.proved(), alarm ? " The files are NOT all as they were written." : ""));
    output.report(new Report(verdict.proved(), entries), text.toString());
    if (unknown) {
      output.warn("Some signers are unknown. If the authority was replaced, give each with --ca.");
    }
    if (kept.isEmpty()) {
      output.warn("Without --checkpoints, a run that was cut short or removed whole goes unseen.");
    }
    return alarm ? 1 : unknown || verdict.proved() == 0 ? UNSURE : 0;
  }

  private List<Path> folders() throws IOException {
    if (paths.isEmpty() && lab == null) {
      throw Refused.invalid("Name the folders of audit files, or give --lab.");
    }
    return paths.isEmpty() && lab != null ? auditFoldersIn(lab) : paths;
  }

  private static List<Path> auditFoldersIn(Path lab) throws IOException {
    try (var live = Files.find(lab, 4, (path, _) -> path.endsWith(Shelf.LIVE_FILE))) {
      return live.map(Path::getParent).toList();
    }
  }

  private List<X509Certificate> authorities() throws IOException {
    var files = new ArrayList<>(authorityFiles);
    if (lab != null) {
      files.add(Path.of(LabFile.read(LabFile.in(lab)).ca()));
    } else if (files.isEmpty()) {
      ServerOptions.variable("LATCHKEY_CA").map(Path::of).ifPresent(files::add);
    }
    if (files.isEmpty() && kept.isEmpty()) {
      throw Refused.invalid("Say whose signatures count, with --ca or --checkpoints.");
    }
    var all = new ArrayList<X509Certificate>();
    for (Path file : files) {
      all.addAll(Pem.readCertificates(file));
    }
    return all;
  }

  /** A forged record may have any bytes for its server's name. */
  private static String line(Entry entry) {
    String detail = entry.records().isEmpty() || entry.detail().isEmpty() ? "" : ": ";
    String line = "%-9s %s%s%s".formatted(entry.kind(), entry.records(), detail, entry.detail());
    return line.replaceAll("[\\p{Cc}\\p{Cf}]", "?");
  }
}
