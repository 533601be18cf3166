package latchkey.audit.disk;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import latchkey.audit.DamagedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shelf's background work: it reads what the files hold, compresses them, and deletes them. */
final class Tidying implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Tidying.class);

  /** Going through all the files takes at most about one part in this many of the time. */
  private static final int SURVEY_SHARE = 50;

  private interface Step {
    void run() throws IOException, ExecutionException, InterruptedException;
  }

  private final Catalogue catalogue;
  private final RotatingFile file;
  private final ExecutorService writer;
  private final ExecutorService settler;
  private final Inflow inflow;
  private final Journal journal;
  private final Compression compression;
  private final Packing packing;
  private final Indexing indexing;
  private final Retention retention;
  private volatile boolean loaded;
  private boolean liveIsLoaded;
  private long nextSurveyNs = System.nanoTime();

  /** How each step failed last time, so that it is logged once. */
  private final Map<String, String> troubles = new HashMap<>();

  Tidying(
      Catalogue catalogue,
      RotatingFile file,
      ExecutorService writer,
      ExecutorService settler,
      Inflow inflow,
      Journal journal,
      Compression compression,
      Packing packing,
      Indexing indexing,
      Retention retention) {
    this.packing = packing;
    this.indexing = indexing;
    this.inflow = inflow;
    this.journal = journal;
    this.compression = compression;
    this.catalogue = catalogue;
    this.file = file;
    this.writer = writer;
    this.settler = settler;
    this.retention = retention;
  }

  boolean hasLoaded() {
    return loaded;
  }

  /** Whether the last pass left nothing to try again, and nothing to compress. */
  boolean isDone() {
    return loaded
        && troubles.isEmpty()
        && packing.isIdle()
        && !catalogue.live().hasUnnumbered()
        && catalogue.closed().stream().allMatch(Volume::isIndexed);
  }

  /** A step that fails stops no other: deleting may be what makes room for it. */
  @Override
  public void run() {
    if (!loaded) {
      attempt("read", this::load);
    }
    if (!loaded) {
      return;
    }
    if (retention.hasJournal()) {
      inflow.shareSyncs();
      attempt("settle", () -> inflow.settleJournal(settler));
    }
    attempt("close", inflow::closeForsaken);
    attempt("prepare", retention::prepare);
    if (System.nanoTime() - nextSurveyNs >= 0) {
      long startNs = System.nanoTime();
      attempt("list", catalogue::refresh);
      List<Volume> doomed = doomed();
      nextSurveyNs = startNs + SURVEY_SHARE * (System.nanoTime() - startNs);
      attempt("delete", () -> delete(doomed));
    }
    attempt("check", () -> onWriter(file::check));
    if (retention.compresses()) {
      attempt("compress", this::compress);
    }
    if (retention.packs()) {
      attempt("pack", packing::step);
    }
    if (retention.isSearched()) {
      attempt("index", indexing::step);
    }
  }

  private void attempt(String what, Step step) {
    try {
      step.run();
      troubles.remove(what);
    } catch (RejectedExecutionException closing) {
      // The shelf is being closed.
    } catch (IOException
        | ExecutionException
        | InterruptedException
        | RuntimeException
        | LinkageError e) {
      if (!e.toString().equals(troubles.put(what, e.toString()))) {
        LOG.error("Cannot look after the audit files in {}: {}", catalogue.folder(), e.toString());
      }
    }
  }

  private void delete(List<Volume> doomed) throws IOException {
    IOException first = null;
    for (Volume volume : doomed) {
      try {
        catalogue.delete(volume);
      } catch (IOException e) {
        first = first == null ? e : first;
      }
    }
    if (first != null) {
      throw first;
    }
  }

  private void load() throws IOException, ExecutionException, InterruptedException {
    Zstandard.load();
    if (!liveIsLoaded) {
      onWriter(file::check);
      RotatingFile.Inherited found = writer.submit(file::inherited).get();
      try {
        found.volume().loadStart(found.length());
      } catch (DamagedException e) {
        catalogue.unreadable(found.volume(), e);
        onWriter(file::check);
      }
      catalogue.recount();
      liveIsLoaded = true;
    }
    journal.recover();
    catalogue.refresh();
    retention.load(catalogue.held());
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
      onWriter(file::rotate);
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

  private void onWriter(Step step) throws ExecutionException, InterruptedException {
    writer
        .submit(
            () -> {
              step.run();
              return true;
            })
        .get();
  }
}
