package latchkey.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import latchkey.api.PrincipalSpec;
import latchkey.config.SecretFile;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Settings;
import latchkey.model.credentials.JobKey;
import latchkey.model.credentials.Passwords;
import latchkey.model.credentials.ServicePassword;
import latchkey.model.credentials.Totp;
import latchkey.model.names.LoginName;
import latchkey.model.platforms.Platform;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey new}: makes the secrets of a principal, and the file that applies them. */
@Command(
    description = "Make a principal's secrets, and a file for 'latchkey apply'.",
    synopsisSubcommandLabel = "KIND")
final class NewCommand {
  @Command(
      description =
          "Ask for a password, write NAME.yaml, and print the link for an authenticator app.")
  void engineer(@Mixin Target target) throws IOException {
    target.check();
    String password = Secrets.askNewPassword();
    var random = new SecureRandom();
    String codeSecret = Totp.newSecret(random);
    target.writeRecord(
        "engineer",
        "password_hash: '" + Passwords.hash(password, random) + "'",
        "totp_secret: " + codeSecret);
    System.out.println(Totp.link(target.name(), codeSecret));
  }

  @Command(description = "Write a key to NAME.key, and its hash to NAME.yaml.")
  void job(@Mixin Target target, @Mixin Origin origin, @Mixin Lifetime lifetime)
      throws IOException {
    target.check();
    JobKey key = JobKey.generate(target.name(), new SecureRandom());
    target.writeRecord(
        "job", origin.field() + keysField(List.of(lifetime.limit(PrincipalSpec.Key.of(key)))));
    target.write(".key", key.text() + "\n");
  }

  @Command(
      description =
          "For a program that stores a password: write its login name and password to NAME.password, and the hash to NAME.yaml.")
  void service(@Mixin Target target, @Mixin Origin origin, @Mixin Lifetime lifetime)
      throws IOException {
    target.check();
    if (origin.field().isEmpty()) {
      throw new IllegalArgumentException("a service needs --from, with its addresses");
    }
    var password = ServicePassword.generate(target.name(), new SecureRandom());
    target.writeRecord(
        "service",
        origin.field() + keysField(List.of(lifetime.mustLimit(PrincipalSpec.Key.of(password)))));
    target.write(".password", fileOf(password));
    tellOtherSpellings(password);
  }

  @Command(
      description = "Write a service's next password, and print the 'keys' field that has both.")
  void password(
      @Parameters(paramLabel = "OLD_FILE", description = "The password that the service has now.")
          Path oldFile,
      @Parameters(paramLabel = "NEW_FILE", description = "Where to write the new one.")
          Path newFile,
      @Mixin Lifetime lifetime)
      throws IOException {
    List<String> lines = Files.readString(oldFile).strip().lines().map(String::strip).toList();
    ServicePassword old =
        Optional.of(lines)
            .filter(it -> it.size() == 2)
            .flatMap(
                it ->
                    ServicePassword.parse(LoginName.parse(it.getFirst()).principal(), it.getLast()))
            .orElseThrow(
                () -> new IOException(oldFile + " does not hold a login name and a password"));
    var next = ServicePassword.generate(Names.principal(old.service()), new SecureRandom());
    String both =
        keysField(
            List.of(PrincipalSpec.Key.of(old), lifetime.mustLimit(PrincipalSpec.Key.of(next))));
    create(newFile, fileOf(next));
    tellOtherSpellings(next);
    System.out.print(both.indent(4));
  }

  private static String fileOf(ServicePassword password) {
    return password.loginName().text() + "\n" + password.secret().text() + "\n";
  }

  private static void tellOtherSpellings(ServicePassword password) {
    for (Platform platform : Platform.FIRST_SIX) {
      String spelt = password.loginName().textOn(platform);
      if (!spelt.equals(password.loginName().text())) {
        System.err.println("On " + platform + ", spell the login name " + spelt);
      }
    }
  }

  @Command(description = "Write another key for a job, and print the 'keys' field that has both.")
  void key(
      @Parameters(paramLabel = "OLD_FILE", description = "The key that the job has now.")
          Path oldFile,
      @Parameters(paramLabel = "NEW_FILE", description = "Where to write the new key.")
          Path newFile,
      @Mixin Lifetime lifetime)
      throws IOException {
    JobKey old =
        JobKey.parse(Secrets.inFile(oldFile))
            .orElseThrow(() -> new IOException(oldFile + " holds no job key"));
    JobKey key = JobKey.generate(old.subject().principal(), new SecureRandom());
    String both =
        keysField(List.of(PrincipalSpec.Key.of(old), lifetime.limit(PrincipalSpec.Key.of(key))));
    create(newFile, key.text() + "\n");
    System.out.print(both.indent(4));
  }

  private static String keysField(List<PrincipalSpec.Key> keys) {
    return keys.stream()
        .map(
            key ->
                "\n  - id: "
                    + key.id()
                    + "\n    hash: "
                    + key.hash()
                    + (key.expires() == null ? "" : "\n    expires: '" + key.expires() + "'"))
        .collect(joining("", "keys:", ""));
  }

  private static void create(Path file, String text) throws IOException {
    Files.writeString(Files.createFile(file, SecretFile.OWNER_ONLY), text);
    System.err.println("Wrote " + file);
  }

  static final class Origin {
    @Option(
        names = "--from",
        split = ",",
        paramLabel = "PREFIX",
        description = "The addresses or networks that it works from.")
    private List<String> prefixes = new ArrayList<>();

    /** With its line end, or empty. */
    String field() {
      prefixes.forEach(Prefix::parse);
      return prefixes.isEmpty()
          ? ""
          : prefixes.stream().collect(joining("', '", "from_addresses: ['", "']\n"));
    }
  }

  static final class Lifetime {
    @Option(names = "--expires", paramLabel = "TIME", description = "How long it works, like 90d.")
    private @Nullable String time;

    PrincipalSpec.Key limit(PrincipalSpec.Key key) {
      return time == null
          ? key
          : key.expiringAt(
              Instant.now().plus(Settings.parseDuration(time)).truncatedTo(ChronoUnit.SECONDS));
    }

    PrincipalSpec.Key mustLimit(PrincipalSpec.Key password) {
      if (time == null) {
        throw new IllegalArgumentException("a service's password needs --expires, like 90d");
      }
      return limit(password);
    }
  }

  static final class Target {
    @Parameters(paramLabel = "NAME")
    private String name = "";

    @Option(names = "--groups", split = ",", paramLabel = "GROUP", description = "Its groups.")
    private List<String> groups = new ArrayList<>();

    @Option(names = "--dir", paramLabel = "D", description = "Where to write (default: here).")
    private Path dir = Path.of("");

    String name() {
      return Names.principal(name);
    }

    /** Fails before a password is asked for, or one file of two is written. */
    void check() throws IOException {
      quotedGroups();
      for (Path file :
          Stream.of(".key", ".password", ".yaml").map(it -> dir.resolve(name() + it)).toList()) {
        if (Files.exists(file)) {
          throw new FileAlreadyExistsException(file.toString());
        }
      }
    }

    private List<String> quotedGroups() {
      return groups.stream().map(group -> "'" + Names.label("group", group) + "'").toList();
    }

    void writeRecord(String kind, String... lines) throws IOException {
      write(
          ".yaml",
          """
          principals:
            - name: '%s'
              kind: %s
              groups: %s
          %s"""
              .formatted(name(), kind, quotedGroups(), String.join("\n", lines).indent(4)));
    }

    void write(String ending, String text) throws IOException {
      create(dir.resolve(name() + ending), text);
    }
  }
}
