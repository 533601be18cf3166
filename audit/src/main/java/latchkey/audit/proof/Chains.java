package latchkey.audit.proof;

import static java.util.Comparator.comparingLong;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import latchkey.audit.Stored;
import org.jspecify.annotations.Nullable;

/** The checkpoints that a check goes by, run by run. Add them all, and then {@link #link} them. */
final class Chains {
  /** From this level on, every process signs. */
  private static final int SIGNING_LEVEL = 7;

  /**
   * Members seal a run within seconds of each other. A later seal may be of records that were put
   * on its member's disk since, and does not count.
   */
  private static final long SEALS_APART_MS = 300_000;

  /** A stretch, and the statement that it is in. */
  record Signed(RunId run, Stretch stretch, Statement statement) {}

  /** One run's statements by their first numbers, but for the opening one, which covers none. */
  private static final class Chain {
    final TreeMap<Long, Statement> statements = new TreeMap<>();
    final TreeMap<Long, Signed> stretches = new TreeMap<>();
    @Nullable Statement opening;

    /** They may overlap each other, and the run's own. */
    final List<Signed> sealed = new ArrayList<>();

    long sealedFrom = Long.MAX_VALUE;
  }

  private final List<X509Certificate> authorities;
  private final Findings findings;
  private final Map<RunId, Chain> chains = new HashMap<>();
  private final Map<RunId, List<Statement>> seals = new HashMap<>();
  private final Set<RunId> untrusted = new HashSet<>();
  private final Set<X509Certificate> trusted = new HashSet<>();

  /**
   * By the hash of a checkpoint's fields, whether it is sound. Its copies are checked only once.
   */
  private final Map<String, Boolean> seen = new ConcurrentHashMap<>();

  private final Set<RunId> begunMeanwhile = ConcurrentHashMap.newKeySet();

  private long expiredBeforeMs = Long.MIN_VALUE;
  private long allSignFromMs = Long.MAX_VALUE;

  Chains(List<X509Certificate> authorities, Findings findings) {
    this.authorities = authorities;
    this.findings = findings;
  }

  /**
   * For any thread. Says whether the line's signature holds.
   *
   * @param isAuditors whether the auditor has kept it, so that its certificate needs no authority
   */
  boolean add(String line, boolean isAuditors) {
    String id = idOf(line);
    Boolean known = seen.get(id);
    if (known != null) {
      return known;
    }
    try {
      Checkpoint checkpoint = Checkpoint.in(line);
      if (seen.put(id, true) == null) {
        add(checkpoint, isAuditors);
      }
      return true;
    } catch (GeneralSecurityException _) {
      seen.put(id, false);
      return false;
    }
  }

  boolean isSound(String line) {
    return seen.getOrDefault(idOf(line), false);
  }

  boolean hasSeen(String line) {
    return seen.containsKey(idOf(line));
  }

  /** For any thread. Takes a checkpoint that was not there yet when the others were added. */
  void addLate(String line) {
    try {
      Checkpoint late = Checkpoint.in(line);
      if (!late.statement.isSeal()
          && (trusted.contains(late.certificate) || isSignedByAnAuthority(late.certificate))) {
        begunMeanwhile.add(new RunId(late.statement.server(), late.statement.run()));
      }
    } catch (GeneralSecurityException _) {
      // It is then judged like any record that no checkpoint covers.
    }
  }

  /** Reports each break in a chain. */
  void link(long nowMs) {
    findWhatHasExpired(nowMs);
    chains.forEach(
        (run, chain) -> {
          Statement before = chain.opening;
          for (Statement next : chain.statements.values()) {
            link(run, before, next);
            before = next;
            next.stretches()
                .forEach(it -> chain.stretches.put(it.first(), new Signed(run, it, next)));
            if (next.level() >= SIGNING_LEVEL) {
              allSignFromMs = Math.min(allSignFromMs, next.timeMs());
            }
          }
          if (before != null && !before.isLast()) {
            takeSeals(run, chain, before.end());
          }
        });
  }

  /** A run that was only paused has gone on to sign what was sealed then. */
  private void takeSeals(RunId run, Chain chain, long signedUntil) {
    List<Statement> needed =
        seals.getOrDefault(run, List.of()).stream()
            .filter(it -> it.end() > signedUntil)
            .sorted(comparingLong(Statement::timeMs))
            .toList();
    var known = new HashSet<Stretch>();
    for (Statement seal : needed) {
      if (seal.timeMs() - needed.getFirst().timeMs() <= SEALS_APART_MS) {
        chain.sealedFrom = Math.min(chain.sealedFrom, seal.first());
        seal.stretches().stream()
            .filter(known::add)
            .forEach(it -> chain.sealed.add(new Signed(run, it, seal)));
      }
    }
    if (!needed.isEmpty()) {
      Statement first = needed.getFirst();
      String how = "first by " + first.sealedBy() + " at " + Instant.ofEpochMilli(first.timeMs());
      chain.sealed.stream()
          .map(Signed::stretch)
          .filter(it -> it.end() > signedUntil)
          .forEach(
              it ->
                  findings.add(
                      Finding.Kind.SEALED, run, Math.max(it.first(), signedUntil), it.end(), how));
    }
  }

  List<Signed> sealing(RunId run, long seq) {
    Chain chain = chains.get(run);
    return chain == null || seq < chain.sealedFrom
        ? List.of()
        : chain.sealed.stream()
            .filter(it -> it.stretch().first() <= seq && seq < it.stretch().end())
            .toList();
  }

  @Nullable Signed covering(RunId run, long seq) {
    Chain chain = chains.get(run);
    Map.Entry<Long, Signed> found = chain == null ? null : chain.stretches.floorEntry(seq);
    return found != null && seq < found.getValue().stretch().end() ? found.getValue() : null;
  }

  List<Signed> everyStretch() {
    return chains.values().stream()
        .flatMap(it -> Stream.concat(it.stretches.values().stream(), it.sealed.stream()))
        .toList();
  }

  boolean hasExpired(long timeMs) {
    return timeMs < expiredBeforeMs;
  }

  /** What to say of a record that no stretch covers, and that is no sound checkpoint. */
  Finding.Kind judgeUncovered(RunId run, Stored record) {
    Chain chain = chains.get(run);
    if (untrusted.contains(run)) {
      return Finding.Kind.UNTRUSTED;
    }
    if (chain == null) {
      boolean wouldBeSigned =
          record.timeMs() > allSignFromMs
              && !mayHaveLostItsStart(record)
              && !begunMeanwhile.contains(run);
      return wouldBeSigned ? Finding.Kind.ADDED : Finding.Kind.UNSIGNED;
    }
    Statement last = chain.statements.isEmpty() ? null : chain.statements.lastEntry().getValue();
    boolean isPastTheEnd = last != null && last.isLast() && record.seq() >= last.end();
    return isPastTheEnd || record.seq() < 1 ? Finding.Kind.ADDED : Finding.Kind.UNSIGNED;
  }

  /** A run's checkpoints are never much older than its last record, but may expire first. */
  private boolean mayHaveLostItsStart(Stored record) {
    return hasExpired(record.timeMs() - 2 * Notary.LONGEST_UNSIGNED_MS);
  }

  private synchronized void add(Checkpoint checkpoint, boolean isAuditors) {
    Statement statement = checkpoint.statement;
    var run = new RunId(statement.server(), statement.run());
    if (isAuditors || isSignedByAnAuthority(checkpoint.certificate)) {
      trusted.add(checkpoint.certificate);
    }
    if (!trusted.contains(checkpoint.certificate)) {
      if (!statement.isSeal()) {
        untrusted.add(run);
      }
      return;
    }
    if (statement.isSeal()) {
      seals.computeIfAbsent(run, _ -> new ArrayList<>()).add(statement);
      return;
    }
    Chain chain = chains.computeIfAbsent(run, _ -> new Chain());
    if (statement.isFirst()) {
      chain.opening = chain.opening == null ? statement : chain.opening;
      return;
    }
    Statement other = chain.statements.putIfAbsent(statement.first(), statement);
    if (other != null && !other.equals(statement)) {
      String why = "two checkpoints differ on these, so their writer's key has been misused";
      findings.add(Finding.Kind.CHANGED, run, statement.first(), statement.end(), why);
    }
  }

  private boolean isSignedByAnAuthority(X509Certificate certificate) {
    for (X509Certificate authority :
        trusted.contains(certificate) ? List.<X509Certificate>of() : authorities) {
      try {
        certificate.verify(authority.getPublicKey());
        return true;
      } catch (GeneralSecurityException _) {
        // Another may have signed it.
      }
    }
    return false;
  }

  private void link(RunId run, @Nullable Statement before, Statement next) {
    long from = before == null ? 1 : before.end();
    if (from < next.first()) {
      if (hasExpired(next.sinceMs())) {
        findings.add(Finding.Kind.EXPIRED, run, from, next.first(), "");
      } else if (!untrusted.contains(run)) {
        findings.add(Finding.Kind.MISSING, run, from, next.first(), "the checkpoints of these");
      }
    } else if (before != null && !before.hash().equals(next.previous())) {
      String why = "their checkpoint is not the one that the next follows";
      findings.add(Finding.Kind.CHANGED, run, before.first(), Math.max(from, 2), why);
    }
  }

  /** Each run's retention may have been at work until its writer's next run began. */
  private void findWhatHasExpired(long nowMs) {
    var byServer = new HashMap<String, List<Statement>>();
    for (Chain chain : chains.values()) {
      Collection<Statement> all = chain.statements.values();
      Statement any = all.isEmpty() ? chain.opening : all.iterator().next();
      if (any != null) {
        byServer.computeIfAbsent(any.server(), _ -> new ArrayList<>()).add(any);
      }
    }
    for (List<Statement> runs : byServer.values()) {
      runs.sort(comparingLong(Statement::sinceMs));
      for (int i = 0; i < runs.size(); i++) {
        long untilMs = i + 1 < runs.size() ? runs.get(i + 1).sinceMs() : nowMs;
        if (runs.get(i).retentionMs() > 0) {
          expiredBeforeMs = Math.max(expiredBeforeMs, untilMs - runs.get(i).retentionMs());
        }
      }
    }
  }

  private static String idOf(String line) {
    return Hasher.hexOf(
        Checkpoint.FIELDS.stream().sorted().map(it -> Stored.field(line, it)).toList().toString());
  }
}
