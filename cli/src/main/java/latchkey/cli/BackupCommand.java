package latchkey.cli;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import latchkey.api.BackupReply;
import latchkey.client.Client;
import latchkey.config.SecretFile;
import latchkey.feed.Backup;
import latchkey.linux.DurableFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey backup}. */
@Command(
    description = "Write a sealed backup of the directory, while it runs.",
    footer =
        "%nOnly the cluster's sealing key opens it, so keep a copy of the cluster's folder too.")
final class BackupCommand implements Callable<Integer> {
  private static final int PIECES_AT_ONCE = 4;

  @Parameters(
      paramLabel = "FILE",
      description = "An earlier backup of this cluster is replaced, once the new one is whole.")
  private Path file = Path.of("");

  @Option(
      names = "--verify",
      description = "Take no backup, but check that FILE is whole. It needs no cluster and no key.")
  private boolean verify;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final Output output = new Output();

  private record Report(String file, String cluster, long index, Instant time, long bytes) {}

  @Override
  public Integer call() throws IOException {
    Backup.Heading heading = verify ? check(file) : take();
    Instant time = Instant.ofEpochMilli(heading.timeMs());
    output.report(
        new Report(file.toString(), heading.cluster(), heading.index(), time, Files.size(file)),
        "%s is a whole backup of cluster %s at index %d. It has every change that was saved before %s."
            .formatted(
                file,
                Terminal.oneLine(heading.cluster()),
                heading.index(),
                time.truncatedTo(ChronoUnit.SECONDS)));
    return 0;
  }

  private Backup.Heading take() throws IOException {
    Path folder = file.toAbsolutePath().getParent();
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder. Name a file in it");
    }
    if (!Files.isDirectory(requireNonNull(folder))) {
      throw new NoSuchFileException(folder.toString());
    }
    if (Files.exists(file) && !isReplaceable(file)) {
      throw new IOException(
          file + " is no backup that this release reads, so it is not replaced. Name another file");
    }
    Path draft =
        Files.createTempFile(folder, file.getFileName() + ".", ".draft", SecretFile.OWNER_ONLY);
    try (Connection connection = cluster.connect()) {
      Iterator<byte[]> pieces = pieces(connection.client(), connection.credential());
      DurableFile.writeDraft(draft, out -> Backup.write(pieces, out));
      return replace(file, draft);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Throws unless the draft is whole, and has all that a whole backup in the file has. */
  static Backup.Heading replace(Path file, Path draft) throws IOException {
    Backup.Heading fresh = check(draft);
    Backup.Heading old = wholeBackupIn(file).orElse(fresh);
    if (!old.cluster().equals(fresh.cluster())) {
      throw new IOException(
          "%s is a backup of cluster %s, so it is not replaced. Name another file"
              .formatted(file, Terminal.oneLine(old.cluster())));
    }
    requireAsFar(file, old.index(), fresh.index());
    requireAsFar(file, old.newest(), fresh.newest());
    DurableFile.rename(draft, file);
    return fresh;
  }

  private static void requireAsFar(Path file, long old, long fresh) throws IOException {
    if (old > fresh) {
      throw new IOException(
          "%s is at index %d and the server only at %d, so it is not replaced. The server's region may be cut off: ask another one, or name another file"
              .formatted(file, old, fresh));
    }
  }

  private static Optional<Backup.Heading> wholeBackupIn(Path file) {
    try {
      return Optional.of(check(file));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** A slip of the hand must not cost a key. */
  private static boolean isReplaceable(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream in = Files.newInputStream(file)) {
      return Files.size(file) == 0 || Backup.begins(in);
    }
  }

  private static Iterator<byte[]> pieces(Client client, String credential) {
    BackupReply backup = Connection.await(client.beginBackup(credential));
    return IntStream.range(0, backup.pieces())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                PIECES_AT_ONCE,
                piece ->
                    Connection.await(client.backupPiece(credential, backup.id(), piece)).bytes()))
        .iterator();
  }

  private static Backup.Heading check(Path file) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      try {
        return Backup.check(in);
      } catch (IOException e) {
        throw new IOException(file + " is no whole backup: " + e.getMessage(), e);
      }
    }
  }
}
