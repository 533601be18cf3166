package latchkey.cli;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import latchkey.client.NoAnswerException;
import latchkey.client.ProblemException;
import latchkey.server.audit.Redaction;
import latchkey.wire.Level;
import latchkey.wire.Release;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The list of commands, and what they share: {@code --help}, and errors of one line. */
@Command(
    name = "latchkey",
    description = "Short-lived, single-use logins for routers and switches.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = Commands.Version.class,
    footer = {
      "",
      "From a checkout, './latchkey test' runs the test suite.",
      "From a release, 'latchkey rehearse' records a cache that speeds up every start."
    })
final class Commands {
  private static final int FAILED = 1;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(
      names = "--version",
      versionHelp = true,
      description = "Show the release and its feature level.")
  boolean version;

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Latchkey " + Release.NAME, "Feature level " + Level.NEWEST};
    }
  }

  private static Map<String, Supplier<Object>> all() {
    var all = new LinkedHashMap<String, Supplier<Object>>();
    // For engineers and jobs.
    all.put("enrol", () -> new EnrolCommand());
    all.put("login", () -> new LoginCommand());
    all.put("logout", () -> new LogoutCommand());
    all.put("extend", () -> new ExtendCommand());
    all.put("token", () -> new TokenCommand());
    all.put("tokens", () -> new TokensCommand());
    all.put("ssh", () -> new SshCommand());
    all.put("scp", () -> new ScpCommand());
    all.put("whoami", () -> new WhoamiCommand());
    all.put("access", () -> new AccessCommand());
    all.put("request", () -> new RequestCommands.Request());
    all.put("requests", () -> new RequestCommands.Requests());
    all.put("approve", () -> new RequestCommands.Approve());
    all.put("deny", () -> new RequestCommands.Deny());

    // For operators.
    all.put("init", () -> new InitCommand());
    all.put("issue", () -> new IssueCommand());
    all.put("rotate", () -> new RotateCommand());
    all.put("directory", () -> new ProcessCommands.Directory());
    all.put("store", () -> new ProcessCommands.Store());
    all.put("server", () -> new ProcessCommands.Server());
    all.put("vouch", () -> new VouchCommand());
    all.put("revoke", () -> new MarkCommand.Revoke());
    all.put("lock", () -> new MarkCommand.Lock());
    all.put("unlock", () -> new MarkCommand.Unlock());
    all.put("apply", () -> new ApplyCommand());
    all.put("revert", () -> new RevertCommand());
    all.put("import", () -> new ImportCommand());
    all.put("sync", () -> new SyncCommand());
    all.put("get", () -> new GetCommand());
    all.put("export", () -> new ExportCommand());
    all.put("new", () -> new NewCommand());
    all.put("invite", () -> new InviteCommand());
    all.put("reseal", () -> new ResealCommand());
    all.put("upgrade", () -> new UpgradeCommand());
    all.put("backup", () -> new BackupCommand());
    all.put("restore", () -> new RestoreCommand());
    all.put("grow", () -> new GrowCommand());
    all.put("drain", () -> new DrainCommand.Drain());
    all.put("undrain", () -> new DrainCommand.Undrain());
    all.put("logins", () -> new LoginsCommand());
    all.put("audit", () -> new AuditCommand());
    all.put("policy", () -> new PolicyCommand());
    all.put("status", () -> new StatusCommand());

    // For trying it out.
    all.put("demo", () -> new DemoCommand());
    all.put("lab", () -> new LabCommand());
    all.put("drill", () -> new DrillCommand());
    return all;
  }

  static @Nullable Object named(String name) {
    Supplier<Object> command = all().get(name);
    return command == null ? null : command.get();
  }

  /** Loads only the command that the arguments name, if any: reflection on all of them is slow. */
  static CommandLine parserFor(String... args) {
    var commands = all();
    if (args.length > 0 && (commands.containsKey(args[0]) || args[0].equals("--version"))) {
      commands.keySet().removeIf(name -> !name.equals(args[0]));
    }
    // Making a command starts to load what it connects with, which goes on while the parser loads.
    var made = new LinkedHashMap<String, Object>();
    commands.forEach((name, command) -> made.put(name, command.get()));
    var parser = new CommandLine(new Commands());
    made.forEach(parser::addSubcommand);
    return parser
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(withoutCredentials(parser.getParameterExceptionHandler()))
        .setExecutionExceptionHandler((failure, _, _) -> report(failure));
  }

  /**
   * The parser's complaints repeat an argument, which may be a key or a token put there in error.
   */
  private static IParameterExceptionHandler withoutCredentials(IParameterExceptionHandler usual) {
    return (failure, args) -> {
      String message = String.valueOf(failure.getMessage());
      String masked = Redaction.apply(message);
      return usual.handleParseException(
          masked.equals(message)
              ? failure
              : new ParameterException(failure.getCommandLine(), masked),
          args);
    };
  }

  /** Prints the failure, and returns the exit status. */
  static int report(Exception failure) {
    System.err.println("latchkey: " + Redaction.apply(describe(failure)));
    if (System.getenv("LATCHKEY_DEBUG") != null) {
      failure.printStackTrace(System.err);
    }
    return FAILED;
  }

  static String describe(Exception failure) {
    return switch (failure) {
      case UncheckedIOException wrapper when wrapper.getCause() != null ->
          describe(wrapper.getCause());
      case CompletionException wrapper when wrapper.getCause() instanceof Exception cause ->
          describe(cause);
      case NoAnswerException silence ->
          "no server answered. Check the network, --server and --ca. The last one tried was "
              + Terminal.oneLine(String.valueOf(silence.getMessage()));
      case ProblemException problem -> Terminal.oneLine(String.valueOf(problem.getMessage()));
      case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
      case FileAlreadyExistsException taken -> taken.getFile() + " is already there";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
