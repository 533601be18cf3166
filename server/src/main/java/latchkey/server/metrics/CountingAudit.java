package latchkey.server.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import latchkey.audit.Health;
import latchkey.model.Refusal;
import latchkey.model.commands.Grammar;
import latchkey.runtime.Series;
import latchkey.server.Audit;
import latchkey.server.Recorder;

/**
 * Counts records on their way to the log, by their first field. That is always a word of this
 * program's own, such as an outcome, so the series are few.
 */
public final class CountingAudit implements Audit {
  /** By outcome. Permits are seldom audited, so the authorizer counts them itself. */
  final Map<String, LongAdder> denials = new ConcurrentHashMap<>();

  private final Audit log;

  private final Map<String, Counter> families;

  public CountingAudit(Audit log, PrometheusRegistry metrics) {
    this.log = log;

    families =
        Map.of(
            "sign_in",
            family(metrics, "latchkey_sign_ins_total", "Attempts to sign in.", "outcome", "ok"),
            "mint",
            family(metrics, "latchkey_mints_total", "Requests for a token.", "outcome", "ok"),
            "redeem",
            family(
                metrics,
                "latchkey_redemptions_total",
                "Devices' login requests.",
                "outcome",
                "ok",
                Refusal.ALREADY_USED.code()),
            "account",
            family(
                metrics,
                "latchkey_accounting_records_total",
                "Devices' accounting records.",
                "record",
                "stop"),
            "disconnect",
            family(
                metrics,
                "latchkey_disconnects_total",
                "RADIUS Disconnect-Requests, without their resends.",
                "outcome",
                "ok",
                "nak",
                "failed",
                "no_answer",
                "unreachable",
                "unsupported"));
  }

  @Override
  public CompletableFuture<Void> record(String event, String... fields) {
    count(event, fields);
    return log.record(event, fields);
  }

  @Override
  public void note(String event, String... fields) {
    count(event, fields);
    log.note(event, fields);
  }

  @Override
  public CompletableFuture<Void> recordVital(String event, String... fields) {
    count(event, fields);
    return log.recordVital(event, fields);
  }

  @Override
  public CompletableFuture<Void> recordDeposited(boolean vital, String event, String... fields) {
    count(event, fields);
    return log.recordDeposited(vital, event, fields);
  }

  /** The server that answered the request has counted it. */
  @Override
  public CompletableFuture<Void> recordLate(long wallMs, String event, String... fields) {
    return log.recordLate(wallMs, event, fields);
  }

  @Override
  public void noteStranger(String source, String event, String... fields) {
    count(event, fields);
    log.noteStranger(source, event, fields);
  }

  @Override
  public Recorder recorder(Executor home) {
    return new CountingRecorder(log.recorder(home));
  }

  @Override
  public String[] masked(String... fields) {
    return log.masked(fields);
  }

  @Override
  public Health.Room room() {
    return log.room();
  }

  private void count(String event, String[] fields) {
    if (fields.length > 1) {
      counterOf(event, fields[1]).run();
    }
  }

  private Runnable counterOf(String event, String first) {
    Counter family = families.get(event);
    if (family != null) {
      return family.labelValues(event.equals("sign_in") ? publicOutcome(first) : first)::inc;
    }
    return event.equals("authorize") && !first.equals("ok")
        ? denials.computeIfAbsent(first, _ -> new LongAdder())::increment
        : () -> {};
  }

  /** Prometheus sees no rise in a series that starts at 1, so those that alerts use start at 0. */
  private static Counter family(
      PrometheusRegistry metrics, String name, String help, String label, String... fromTheStart) {
    Counter counter = Series.counter(metrics, name, help, label);
    for (String value : fromTheStart) {
      counter.initLabelValues(value);
    }
    return counter;
  }

  /** Anyone may read metrics, and a lock counted apart would confirm a guessed password. */
  private static String publicOutcome(String outcome) {
    boolean lock =
        outcome.equals(Refusal.LOCKED.code()) || outcome.equals(Refusal.CODE_LOCKED.code());
    return lock ? Refusal.BAD_CREDENTIALS.code() : outcome;
  }

  /** Remembers its counters, because looking one up allocates. */
  private final class CountingRecorder implements Recorder {
    private final Recorder next;
    private final Map<String, Map<String, Runnable>> counters = new HashMap<>();

    /** The record's event until its first field has been counted, and then empty. */
    private String uncounted = "";

    CountingRecorder(Recorder next) {
      this.next = next;
    }

    @Override
    public void begin(String event) {
      uncounted = event;
      next.begin(event);
    }

    @Override
    public void begin(String event, Grammar grammar) {
      uncounted = event;
      next.begin(event, grammar);
    }

    @Override
    public void word(String name, String word) {
      countIfFirst(word);
      next.word(name, word);
    }

    @Override
    public void field(String name, String value) {
      countIfFirst(value);
      next.field(name, value);
    }

    @Override
    public void field(String name, byte[] bytes, int from, int to) {
      assert uncounted.isEmpty() : "a record starts with a word of this program's own";
      next.field(name, bytes, from, to);
    }

    @Override
    public void fields(SharedFields shared) {
      next.fields(shared);
    }

    @Override
    public boolean end(Waiter waiter, long tag) {
      return next.end(waiter, tag);
    }

    @Override
    public void endUnawaited() {
      next.endUnawaited();
    }

    private void countIfFirst(String value) {
      if (uncounted.isEmpty()) {
        return;
      }
      Map<String, Runnable> ofEvent = counters.computeIfAbsent(uncounted, _ -> new HashMap<>());
      Runnable counter = ofEvent.get(value);
      if (counter == null) {
        counter = counterOf(uncounted, value);
        ofEvent.put(value, counter);
      }
      counter.run();
      uncounted = "";
    }
  }
}
