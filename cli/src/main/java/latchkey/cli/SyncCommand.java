package latchkey.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import latchkey.api.SyncRequest;
import latchkey.cli.ldap.LdapPeople;
import latchkey.config.LdapSyncFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey sync}. */
@Command(
    description = "Bring engineers and their groups in from the company's directory.",
    subcommands = SyncCommand.Ldap.class)
final class SyncCommand {
  @Command(
      name = "ldap",
      description = "Add and change engineers as an LDAP directory has them, and revoke leavers.",
      footer = ChangeOptions.EXIT_CODES)
  static final class Ldap implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "YAML that names the directory and its groups.")
    private @Nullable Path path;

    @Option(names = "--dry-run", description = "Show the diff, but change nothing.")
    private boolean dryRun;

    @Option(names = "--confirm-removals", description = "Let many engineers be revoked at once.")
    private boolean confirmRemovals;

    @Mixin private final ChangeOptions change = new ChangeOptions();

    /** The request's age counts from before the read, so a slow run cannot undo a later one. */
    @Override
    public Integer call() throws IOException {
      LdapSyncFile file = LdapSyncFile.read(requireNonNull(path));
      return change.submit(
          (client, credential, id) -> client.sync(credential, request(file, id)),
          ApplyCommand::enforcement,
          "");
    }

    private SyncRequest request(LdapSyncFile file, String id) {
      try {
        LdapPeople.Found found = LdapPeople.read(file);
        found.warnings().forEach(it -> change.warn("Warning: " + Terminal.oneLine(it)));
        return new SyncRequest(
            id, dryRun, file.job(), file.issuer().orElse(null), found.people(), confirmRemovals);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
