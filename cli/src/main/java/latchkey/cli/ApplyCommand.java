package latchkey.cli;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.api.ChangeReply;
import latchkey.api.ChangesRequest;
import latchkey.api.ListReply;
import latchkey.api.MarkSpec;
import latchkey.api.Outcome;
import latchkey.api.files.EstateFiles;
import latchkey.api.files.Import;
import latchkey.client.Client;
import latchkey.client.NoAnswerException;
import latchkey.client.ProblemException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey apply}. */
@Command(
    description = "Apply principals, inventory and policy, all or nothing.",
    footer = ChangeOptions.EXIT_CODES)
final class ApplyCommand implements Callable<Integer> {
  private static final int ERRORS_SHOWN = 100;
  private static final int MANY_DEVICES = 50_000;
  private static final int REPORT_EVERY_S = 10;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "YAML, or devices as CSV.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--dry-run",
      description = "Check the files and show the diff, but change nothing.")
  private boolean dryRun;

  @Option(
      names = "--against",
      paramLabel = "PERIOD",
      description =
          "With --dry-run, say which commands of the last period, such as 24h, would get another answer. Exits 1 if there was none to judge, and 4 if a region did not answer.")
  private @Nullable String against;

  @Option(
      names = "--prune",
      split = ",",
      paramLabel = "LIST",
      description =
          "Remove the principals, devices, roles, grants, platforms or upstreams that the files do not name.")
  private List<String> prune = new ArrayList<>();

  @Option(names = "--confirm-prune", description = "Let --prune remove much of a list.")
  private boolean confirmPrune;

  @Option(
      names = "--place",
      paramLabel = "PLACE=REGION",
      description =
          "The region of a CSV file's rows with this site or region. * is every other row of a NetBox export.")
  private Map<String, String> regions = new HashMap<>();

  @Option(
      names = "--platform",
      paramLabel = "NAME=PLATFORM",
      description = "What a platform's name in a CSV file stands for. * is every unknown name.")
  private Map<String, String> platforms = new HashMap<>();

  @Option(
      names = "--status",
      split = ",",
      paramLabel = "LIST",
      description = "The statuses of the exported rows to take. The default is active.")
  private Set<String> statuses = new HashSet<>();

  @Option(
      names = "--device-secret-file",
      paramLabel = "FILE",
      description = "The secret of new devices that are given none.")
  private @Nullable Path deviceSecretFile;

  @Mixin private final ChangeOptions change = new ChangeOptions();

  @Override
  public Integer call() throws IOException {
    if (against != null && !dryRun) {
      throw new IllegalArgumentException("--against needs --dry-run");
    }
    String secret = deviceSecretFile == null ? null : Secrets.inFile(deviceSecretFile);
    var how =
        new Import(
            regions,
            platforms,
            this::ownPlatforms,
            statuses.isEmpty() ? Import.PLAIN.statuses() : statuses,
            rows -> change.warn("Read " + rows + " rows."));
    EstateFiles estate;
    try {
      estate = EstateFiles.read(files, how);
    } catch (NoAnswerException | ProblemException e) {
      return change.unsent(e);
    }
    estate.skips().forEach(change::warn);
    if (!estate.errors().isEmpty()) {
      estate.errors().stream().limit(ERRORS_SHOWN).map(Terminal::oneLine).forEach(change::warn);
      throw new IllegalArgumentException(
          "Errors in the files: " + estate.errors().size() + ". Nothing was changed.");
    }
    try {
      return change.submit(
          (client, credential, id) -> send(estate, secret, id, it -> apply(client, credential, it)),
          ApplyCommand::enforcement,
          "");
    } catch (ProblemException e) {
      Stream.ofNullable(e.problem().errors())
          .flatMap(List::stream)
          .map(estate::locate)
          .map(Terminal::oneLine)
          .forEach(change::warn);
      // This release has read the files, so a field that the server lacks is no misspelling.
      if (e.problem().detail().contains(" The fields are ")) {
        change.warn(
            "The server is of an earlier release, and lacks a list or field that these files use."
                + " Upgrade every process, and then run: latchkey upgrade");
      }
      throw e;
    }
  }

  private CompletableFuture<ChangeReply> apply(
      Client client, String credential, ChangesRequest request) {
    if (against == null) {
      return client.apply(credential, request);
    }
    return client
        .replay(credential, request, against)
        .thenApply(
            reply -> {
              if (reply.outcome() == Outcome.CHECKED && reply.replay() == null) {
                throw new IllegalStateException("the server is of a release that cannot replay");
              }
              return reply;
            });
  }

  private CompletableFuture<ChangeReply> send(
      EstateFiles estate,
      @Nullable String secret,
      String id,
      Function<ChangesRequest, CompletableFuture<ChangeReply>> apply) {
    ChangesRequest request = estate.request(id, dryRun, prune, confirmPrune, secret);
    int devices = requireNonNull(request.devices()).size();
    if (devices >= MANY_DEVICES) {
      change.warn("Sending " + devices + " devices to be checked.");
    }
    CompletableFuture<ChangeReply> reply = apply.apply(request);
    if (devices >= MANY_DEVICES) {
      reportUntil(reply, REPORT_EVERY_S);
    }
    return reply.exceptionallyCompose(
        failure -> {
          List<String> skipped =
              Client.unwrap(failure) instanceof ProblemException told
                  ? estate.skipTakenAddresses(
                      requireNonNullElse(told.problem().errors(), List.of()))
                  : List.of();
          skipped.stream().map(Terminal::oneLine).forEach(change::warn);
          return skipped.isEmpty() ? failedFuture(failure) : send(estate, secret, id, apply);
        });
  }

  /** As after a lock, no credential that an edit has ended can be had again. */
  static @Nullable Enforcement enforcement(
      Client client, String credential, long index, List<String> revoked) {
    List<MarkSpec> marks =
        revoked.stream().map(id -> MarkCommand.markOn("lock", id, null)).toList();
    return marks.isEmpty() ? null : Enforcement.of(client, credential, marks, index);
  }

  private void reportUntil(CompletableFuture<?> reply, int waitedS) {
    delayedExecutor(REPORT_EVERY_S, SECONDS)
        .execute(
            () -> {
              if (!reply.isDone()) {
                change.warn("Still waiting for the cluster after " + waitedS + " s.");
                reportUntil(reply, waitedS + REPORT_EVERY_S);
              }
            });
  }

  /** An earlier release has none. A caller who may not read them will have the change refused. */
  private List<String> ownPlatforms() {
    try (Connection connection = change.connect()) {
      var page =
          connection
              .client()
              .list(
                  connection.credential(),
                  "platforms",
                  Map.of("only", "own"),
                  null,
                  ListReply.MAX_LIMIT);
      return Connection.await(page).records().stream()
          .map(it -> it.path("name").asString())
          .toList();
    } catch (ProblemException e) {
      if (e.problem().status() == HTTP_NOT_FOUND || e.problem().status() == HTTP_FORBIDDEN) {
        return List.of();
      }
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
