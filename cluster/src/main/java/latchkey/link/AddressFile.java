package latchkey.link;

import java.io.IOException;
import java.io.StringWriter;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import latchkey.linux.DurableFile;

/**
 * Names and their addresses, as a properties file.
 *
 * @param writable false for a command that borrows the file of a process
 */
public record AddressFile(Path path, boolean writable) implements AddressBook.Memory {
  @Override
  public Map<String, InetAddress> read() throws IOException {
    try (var in = Files.newInputStream(path)) {
      var lines = new Properties();
      lines.load(in);
      var addresses = new HashMap<String, InetAddress>();
      for (String name : lines.stringPropertyNames()) {
        addresses.put(name, InetAddress.ofLiteral(lines.getProperty(name)));
      }
      return addresses;
    } catch (NoSuchFileException _) {
      return Map.of();
    } catch (IllegalArgumentException e) {
      throw new IOException(path + " is damaged", e);
    }
  }

  @Override
  public void write(Map<String, InetAddress> addresses) throws IOException {
    if (writable) {
      var lines = new Properties();
      addresses.forEach((name, address) -> lines.setProperty(name, address.getHostAddress()));
      var text = new StringWriter();
      lines.store(text, "The last address of each name, for when names do not resolve");
      DurableFile.createFolder(path.resolveSibling(""));
      DurableFile.replace(path, text.toString());
    }
  }
}
