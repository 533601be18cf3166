package latchkey.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import latchkey.linux.DurableFile;

/** A file that only its owner may read. */
public final class SecretFile {
  public static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private SecretFile() {}

  /** Creates the folder, and any missing above it, with mode 0700. */
  public static void createFolder(Path folder) throws IOException {
    DurableFile.createFolder(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** The one line that it holds. */
  public static String read(Path file) throws IOException {
    String secret;
    try {
      secret = Files.readString(file).replace("\uFEFF", "").strip();
    } catch (FileSystemException namesTheFile) {
      throw namesTheFile;
    } catch (IOException e) {
      throw new IOException(file + " is not a text file in UTF-8", e);
    }
    if (secret.isEmpty() || secret.lines().count() > 1) {
      throw new IOException(file + " must hold one line, with the secret alone");
    }
    return secret;
  }

  /** It has mode 0600 before it has any content, and replaces any earlier one whole. */
  public static void write(Path file, String text) throws IOException {
    Path folder = requireNonNull(file.toAbsolutePath().getParent());
    Path draft = Files.createTempFile(folder, file.getFileName() + ".", ".draft", OWNER_ONLY);
    DurableFile.replace(file, draft, out -> out.write(text.getBytes(UTF_8)));
  }
}
