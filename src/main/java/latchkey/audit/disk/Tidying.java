package latchkey.audit.disk;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shelf's background work: it reads what the files hold, compresses them, and deletes them. */
final class Tidying implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Tidying.class);

  /** Going through all the files takes at most about one part in this many of the time. */
  private static final int SURVEY_SHARE = 50;

  private final Catalogue catalogue;
  private final RotatingFile file;
  private final ExecutorService writer;
  private final Inflow inflow;
  private final Compression compression;
  private final Retention retention;
  private volatile boolean loaded;
  private boolean liveIsLoaded;
  private long nextSurveyNs = System.nanoTime();
  private String trouble = "";

  Tidying(
      Catalogue catalogue,
      RotatingFile file,
      ExecutorService writer,
      Inflow inflow,
      Compression compression,
      Retention retention) {
    this.inflow = inflow;
    this.compression = compression;
    this.catalogue = catalogue;
    this.file = file;
    this.writer = writer;
    this.retention = retention;
  }

  boolean hasLoaded() {
    return loaded;
  }

  @Override
  public void run() {
    try {
      tidy();
      trouble = "";
    } catch (RejectedExecutionException closing) {
      // The shelf is being closed.
    } catch (IOException
        | ExecutionException
        | InterruptedException
        | RuntimeException
        | LinkageError e) {
      if (!trouble.equals(e.toString())) {
        LOG.error("Cannot look after the audit files in {}: {}", catalogue.folder(), e.toString());
      }
      trouble = e.toString();
    }
  }

  private void tidy() throws IOException, ExecutionException, InterruptedException {
    if (!loaded) {
      load();
    }
    inflow.closeForsaken();
    if (System.nanoTime() - nextSurveyNs >= 0) {
      long startNs = System.nanoTime();
      catalogue.refresh();
      retention.prepare();
      List<Volume> doomed = doomed();
      nextSurveyNs = startNs + SURVEY_SHARE * (System.nanoTime() - startNs);
      for (Volume volume : doomed) {
        catalogue.delete(volume);
      }
    }
    if (retention.compresses()) {
      compress();
    }
  }

  private void load() throws IOException, ExecutionException, InterruptedException {
    Zstandard.load();
    if (!liveIsLoaded) {
      RotatingFile.Inherited found = writer.submit(file::inherited).get();
      found.volume().loadStart(found.length());
      catalogue.recount();
      liveIsLoaded = true;
    }
    catalogue.refresh();
    loaded = true;
  }

  private List<Volume> doomed() {
    List<Volume> closed = catalogue.closed();
    return IntStream.range(0, closed.size())
        .filter(i -> mayDelete(closed.get(i), closed.size() - 1 - i))
        .mapToObj(closed::get)
        .toList();
  }

  /** Until its records have numbers, nobody can say whether they are held or wanted elsewhere. */
  private boolean mayDelete(Volume volume, int newerFiles) {
    return !(volume.hasUnnumbered() && retention.compresses())
        && retention.mayDelete(volume.extent(), newerFiles);
  }

  /** The newest file first, and one at a time, so that a backlog holds up nothing else. */
  private void compress() throws IOException, ExecutionException, InterruptedException {
    if (catalogue.live().hasUnnumbered()) {
      writer.submit(this::rotate).get();
    }
    if (!compressFirst(it -> !it.isIndexed()) && retention.sorts()) {
      compressFirst(Volume::isMixed);
    }
  }

  private boolean compressFirst(Predicate<Volume> due) throws IOException {
    for (Volume volume : catalogue.closed().reversed()) {
      if (due.test(volume) && volume.isAtRest()) {
        if (volume.isSegment()
            && volume.extent().ranges().isEmpty()
            && !volume.hasUnreadableEnd()) {
          catalogue.delete(volume);
        } else {
          compression.compress(volume, retention.hasSegments());
        }
        return true;
      }
    }
    return false;
  }

  private boolean rotate() throws IOException {
    file.rotate();
    return true;
  }
}
