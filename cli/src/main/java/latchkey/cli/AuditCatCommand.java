package latchkey.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import latchkey.audit.disk.AuditFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code latchkey audit cat}. */
@Command(
    name = "cat",
    description = "Print the lines of audit files as they are stored. It needs no cluster.",
    footer = "%nExits 1 if a file is damaged, after printing all that it can.")
final class AuditCatCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "A file, or a folder for all the audit files in and below it.")
  private List<Path> paths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    var found = new ArrayList<AuditFiles>();
    for (Path path : paths) {
      found.add(AuditFiles.in(path));
    }
    var out = new PrintStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
    int status = 0;
    for (AuditFiles files : found) {
      for (Path file : files.files()) {
        try {
          // What follows the last newline is being written, or was never acknowledged.
          files.readLines(file, line -> out.writeBytes((line + '\n').getBytes(ISO_8859_1)));
        } catch (IOException e) {
          new Output().warn("Cannot read all of " + file + ": " + e);
          status = 1;
        }
        if (out.checkError()) {
          return 1;
        }
      }
    }
    return status;
  }
}
