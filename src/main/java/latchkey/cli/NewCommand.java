package latchkey.cli;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import latchkey.model.JobKey;
import latchkey.model.Names;
import latchkey.model.Passwords;
import latchkey.model.Totp;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code latchkey new}: makes the secrets of a principal, and the file that applies them. */
@Command(
    description = "Make a principal's secrets, and a file for 'latchkey apply'.",
    synopsisSubcommandLabel = "KIND")
final class NewCommand {
  private static final int LEAST_PASSWORD_LENGTH = 12;

  @Command(
      description =
          "Ask for a password, write NAME.yaml, and print the link for an authenticator app.")
  void engineer(@Mixin Target target) throws IOException {
    String password = Secrets.ask("Password");
    if (password.length() < LEAST_PASSWORD_LENGTH || password.length() > Passwords.MAX_LENGTH) {
      throw new IllegalArgumentException(
          "a password has "
              + LEAST_PASSWORD_LENGTH
              + " to "
              + Passwords.MAX_LENGTH
              + " characters");
    }
    if (Secrets.areTyped() && !password.equals(Secrets.ask("Again"))) {
      throw new IllegalArgumentException("the two passwords differ");
    }
    var random = new SecureRandom();
    String codeSecret = Totp.newSecret(random);
    target.writeRecord(
        "engineer",
        "password_hash: '" + Passwords.hash(password, random) + "'",
        "totp_secret: " + codeSecret);
    System.out.println(
        "otpauth://totp/Latchkey:" + target.name() + "?issuer=Latchkey&secret=" + codeSecret);
  }

  @Command(description = "Write a key to NAME.key, and its hash to NAME.yaml.")
  void job(@Mixin Target target) throws IOException {
    JobKey key = JobKey.generate(target.name(), new SecureRandom());
    String hash = HexFormat.of().formatHex(key.stored().hash().array());
    target.writeRecord("job", "keys:", "  - id: " + key.subject().id(), "    hash: " + hash);
    target.write(".key", key.text() + "\n");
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

    void writeRecord(String kind, String... lines) throws IOException {
      if (Files.exists(dir.resolve(name() + ".key"))) {
        throw alreadyThere(".key");
      }
      List<String> quoted =
          groups.stream().map(group -> "'" + Names.label("group", group) + "'").toList();
      write(
          ".yaml",
          """
          principals:
            - name: '%s'
              kind: %s
              groups: %s
          %s"""
              .formatted(name(), kind, quoted, String.join("\n", lines).indent(4)));
    }

    void write(String ending, String text) throws IOException {
      Path file = dir.resolve(name() + ending);
      try {
        Files.writeString(Files.createFile(file, Secrets.OWNER_ONLY), text);
      } catch (FileAlreadyExistsException e) {
        throw alreadyThere(ending);
      }
      System.err.println("Wrote " + file);
    }

    private IOException alreadyThere(String ending) {
      return new IOException(dir.resolve(name() + ending) + " is already there");
    }
  }
}
