package latchkey.server.metrics;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import latchkey.audit.Health;
import latchkey.model.Refusal;
import latchkey.runtime.Metrics;
import latchkey.server.Audit;

/**
 * Counts records on their way to the log, by their first field. That is always a word of this
 * program's own, such as an outcome, so the series are few.
 */
public final class CountingAudit implements Audit {
  private final class Family {
    private final String name;
    private final String help;
    private final String label;
    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();

    /**
     * Prometheus sees no rise in a series that starts at 1, so those that alerts use start at 0.
     */
    Family(String name, String help, String label, String... fromTheStart) {
      this.name = name;
      this.help = help;
      this.label = label;
      for (String value : fromTheStart) {
        counter(value);
      }
    }

    LongAdder counter(String value) {
      LongAdder known = counters.get(value);
      return known != null
          ? known
          : counters.computeIfAbsent(value, _ -> metrics.counter(name, help, label, value));
    }
  }

  static final String AUTHORIZATIONS = "latchkey_authorizations_total";
  static final String AUTHORIZATIONS_HELP = "Requests for a shell or a command.";

  private final Audit log;
  private final Metrics metrics;
  private final Map<String, Family> families;

  public CountingAudit(Audit log, Metrics metrics) {
    this.log = log;
    this.metrics = metrics;
    families =
        Map.of(
            "sign_in",
            new Family("latchkey_sign_ins_total", "Attempts to sign in.", "outcome", "ok"),
            "mint",
            new Family("latchkey_mints_total", "Requests for a token.", "outcome", "ok"),
            "redeem",
            new Family(
                "latchkey_redemptions_total",
                "Devices' login requests.",
                "outcome",
                "ok",
                Refusal.ALREADY_USED.code()),
            "authorize",
            new Family(AUTHORIZATIONS, AUTHORIZATIONS_HELP, "outcome"),
            "account",
            new Family(
                "latchkey_accounting_records_total",
                "Devices' accounting records.",
                "record",
                "stop"),
            "disconnect",
            new Family(
                "latchkey_disconnects_total",
                "RADIUS Disconnect-Requests, without their resends.",
                "outcome",
                "ok",
                "nak",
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
  public void noteStranger(String source, String event, String... fields) {
    count(event, fields);
    log.noteStranger(source, event, fields);
  }

  @Override
  public Health.Room room() {
    return log.room();
  }

  private void count(String event, String[] fields) {
    Family family = families.get(event);
    // Permits are seldom audited, so the authorizer counts them itself.
    if (family != null && !(event.equals("authorize") && fields[1].equals("ok"))) {
      family.counter(event.equals("sign_in") ? publicOutcome(fields[1]) : fields[1]).increment();
    }
  }

  /** Anyone may read metrics, and a lock counted apart would confirm a guessed password. */
  private static String publicOutcome(String outcome) {
    boolean lock =
        outcome.equals(Refusal.LOCKED.code()) || outcome.equals(Refusal.CODE_LOCKED.code());
    return lock ? Refusal.BAD_CREDENTIALS.code() : outcome;
  }
}
