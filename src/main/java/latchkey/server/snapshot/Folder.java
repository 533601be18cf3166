package latchkey.server.snapshot;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;

/** Snapshots as the files of one server's folder. */
public record Folder(Path path) implements Storage {
  private static final String DRAFT = "draft";

  @Override
  public Map<String, Long> list() throws IOException {
    var sizes = new HashMap<String, Long>();
    try (var files =
        Files.newDirectoryStream(Files.createDirectories(path), Files::isRegularFile)) {
      files.forEach(file -> sizes.put(file.getFileName().toString(), file.toFile().length()));
    }
    return sizes;
  }

  @Override
  public InputStream open(String name) throws IOException {
    return Files.newInputStream(path.resolve(name));
  }

  /** The folder is not synced: a rename that a power cut undoes is one more deleted snapshot. */
  @Override
  public void write(String name, Content content) throws IOException {
    Path draft = path.resolve(DRAFT);
    try (FileChannel file = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
      content.writeTo(Channels.newOutputStream(file));
      file.force(false);
      Files.move(draft, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }
}
