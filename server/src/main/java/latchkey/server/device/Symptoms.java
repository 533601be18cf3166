package latchkey.server.device;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import latchkey.server.Audit;

/**
 * Puts in the audit log what an operator needs to tell why one device's logins fail or are slow, so
 * that {@code audit --device} shows it. No sender can raise its rate. Any thread may call it.
 */
final class Symptoms {
  static final long SLOW_MS = 1000;
  static final long REPEAT_MS = MINUTES.toMillis(10);

  private static final int MOST_REMEMBERED = 65_536;

  private record Symptom(String device, String what) {}

  private final Audit audit;
  private final LongSupplier monotonicMs;
  private final Map<Symptom, Long> notedAtMs = new ConcurrentHashMap<>();

  Symptoms(Audit audit, LongSupplier monotonicMs) {
    this.audit = audit;
    this.monotonicMs = monotonicMs;
  }

  Symptoms(Audit audit) {
    this(audit, () -> NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** Anybody can send from a device's address, so this counts as a stranger's record. */
  void dropped(String device, InetAddress sender, String protocol, String problem) {
    if (isNews(device, problem)) {
      String source = sender.getHostAddress();
      audit.noteStranger(
          source,
          "dropped",
          "device",
          device,
          "protocol",
          protocol,
          "source",
          source,
          "details",
          asASentence(problem));
    }
  }

  /** The log masks any other details as it would a device's own text, as in "wrong key: ...". */
  private static String asASentence(String problem) {
    return problem.isEmpty() || problem.endsWith(".")
        ? problem
        : Character.toUpperCase(problem.charAt(0)) + problem.substring(1) + ".";
  }

  /** For a device that has two secrets. {@code field} is that of its record which it has used. */
  void usedSecret(String device, String field) {
    if (isNews(device, field)) {
      audit.note("secret_used", "device", device, "field", field);
    }
  }

  /** Notes a login that is decided late, whatever the decision. */
  void time(String device, String protocol, CompletableFuture<?> login) {
    long beganMs = monotonicMs.getAsLong();
    login.whenComplete(
        (_, _) -> {
          long tookMs = monotonicMs.getAsLong() - beganMs;
          if (tookMs >= SLOW_MS && isNews(device, "slow")) {
            audit.note(
                "slow_login",
                "device",
                device,
                "protocol",
                protocol,
                "took_ms",
                Long.toString(tookMs));
          }
        });
  }

  private boolean isNews(String device, String what) {
    var symptom = new Symptom(device, what);
    long nowMs = monotonicMs.getAsLong();
    Long lastMs = notedAtMs.get(symptom);
    if (lastMs != null && nowMs - lastMs < REPEAT_MS) {
      return false;
    }
    if (notedAtMs.size() >= MOST_REMEMBERED) {
      notedAtMs.clear();
    }
    notedAtMs.put(symptom, nowMs);
    return true;
  }
}
