package latchkey.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import latchkey.config.LabFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster a command talks to, and as whom. */
final class ClusterOptions {
  static {
    WarmUp.start();
  }

  @Mixin private final ServerOptions where = new ServerOptions();

  @Mixin private final KeyOption key = new KeyOption();

  @Option(
      names = "--lab",
      paramLabel = "DIR",
      description = "Use the servers and the keys of the lab in this folder.")
  private @Nullable Path labDir;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "With --lab, or in an emergency: use only this region's servers.")
  private @Nullable String labRegion;

  Optional<LabFile> lab() {
    return Optional.ofNullable(labDir).map(dir -> LabFile.read(LabFile.in(dir)));
  }

  @Nullable String region() {
    return labRegion;
  }

  /** The servers say which region each is of, so {@code --region} needs no lab. */
  Connection connectForAnEmergency() throws IOException {
    return labDir == null ? where.connect(null) : connect();
  }

  /** See {@link ServerOptions#asVariables}. */
  Map<String, String> serversAsVariables() {
    return where.asVariables();
  }

  /** The job key that the caller gave, if any. */
  Optional<String> key() throws IOException {
    return key.get();
  }

  /** Connects as the given key, or else as the lab's admin, or else as the last login. */
  Connection connect() throws IOException {
    return connect(LabFile::adminKey);
  }

  Connection connect(Function<LabFile, String> labKey) throws IOException {

    Optional<LabFile> lab = lab();
    if (lab.isPresent()) {
      List<LabFile.Server> known =
          labRegion == null ? lab.get().servers() : lab.get().region(labRegion).servers();
      List<URI> urls = known.stream().map(server -> URI.create(server.api())).toList();
      return where.connectOr(
          urls, Path.of(lab.get().ca()), key().orElseGet(() -> labKey.apply(lab.get())));
    }
    if (labRegion != null) {
      throw new IllegalArgumentException("--region needs --lab");
    }
    return where.connect(key().orElse(null));
  }
}
