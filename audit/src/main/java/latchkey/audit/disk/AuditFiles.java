package latchkey.audit.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import latchkey.audit.Page;
import latchkey.audit.columns.ColumnPage;

/**
 * Audit files of any release, read with no cluster. Nothing is changed.
 *
 * @param files each folder's by name, but with its live file last
 * @param badJournals those that could not be read, so that some segments may be short
 */
public record AuditFiles(List<Path> files, JournalContents journals, List<Path> badJournals) {
  /** This file, or each audit file in and below this folder. */
  public static AuditFiles in(Path path) throws IOException {
    List<Path> all;
    try (var found = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      all = found.filter(Files::isRegularFile).toList();
    }
    List<Path> files =
        Files.isDirectory(path)
            ? all.stream()
                .filter(it -> it.toString().matches(".*\\.(jsonl|jsonl\\.zst|columns)"))
                .sorted(Comparator.comparing(Path::getParent).thenComparing(Path::getFileName))
                .toList()
            : List.of(path);
    if (files.isEmpty()) {
      throw new IOException(path + " holds no audit file");
    }
    var journals = new JournalContents();
    var bad = new ArrayList<Path>();
    for (Path journal : all.stream().filter(JournalContents::isJournal).toList()) {
      try {
        journals.add(journal);
      } catch (IOException _) {
        bad.add(journal);
      }
    }
    return new AuditFiles(files, journals, bad);
  }

  /** Writes the file's lines as they are stored. If it is damaged, it throws after those before. */
  public void print(Path file, OutputStream out) throws IOException {
    Zstandard.load();
    if (Encoding.of(file) == Encoding.COLUMNS) {
      printColumns(file, out);
      return;
    }
    try (InputStream stored = journals.open(file);
        // A segment that was still growing has no end.
        var lines =
            Encoding.of(file) == Encoding.PLAIN
                ? stored
                : new ZstdInputStream(stored).setContinuous(true)) {
      lines.transferTo(out);
    }
  }

  /**
   * The same for each line, without its newline. Each byte is one character. Gives what follows the
   * last newline.
   */
  public String readLines(Path file, Consumer<String> reader) throws IOException {
    var line = new ByteArrayOutputStream();
    print(
        file,
        new OutputStream() {
          @Override
          public void write(int letter) {
            write(new byte[] {(byte) letter}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            var text = new String(bytes, offset, length, ISO_8859_1);
            int start = 0;
            for (int end; (end = text.indexOf('\n', start)) >= 0; start = end + 1) {
              String rest = text.substring(start, end);
              reader.accept(line.size() == 0 ? rest : line.toString(ISO_8859_1) + rest);
              line.reset();
            }
            line.write(bytes, offset + start, length - start);
          }
        });
    return line.toString(ISO_8859_1);
  }

  /** It needs no index, and so also reads a file that is being copied, or has lost its end. */
  private void printColumns(Path file, OutputStream out) throws IOException {
    try (InputStream in = journals.open(file)) {
      for (byte[] head; ColumnPage.starts(head = in.readNBytes(ColumnPage.HEAD_BYTES)); ) {
        var page = new ByteArrayOutputStream(Page.BYTES);
        page.writeBytes(head);
        page.writeBytes(in.readNBytes(ColumnPage.of(head).length() - head.length));
        ColumnPage.of(page.toByteArray()).printAll(out::write);
      }
    }
    if (FileNumbers.isNumbered(file)) {
      try (var archive = Archive.open(file)) {
        for (Page page : archive.all()) {
          archive.columns(page);
        }
      }
    }
  }
}
