package latchkey.drill.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import latchkey.drill.history.Answer;

/** What the checker found. */
public final class Findings {
  private static final String UNEXPLAINED = "unexplained";
  private static final int EXAMPLES = 3;

  /** A reason can be any text of a server's. Symptoms past this many are kept as one. */
  private static final int SYMPTOMS_PER_CHECK = 100;

  private static final class Counts<K extends Enum<K>> {
    private final Map<K, long[]> counts;

    Counts(Class<K> keys) {
      counts = new EnumMap<>(keys);
    }

    void add(K key) {
      counts.computeIfAbsent(key, _ -> new long[1])[0]++;
    }

    long of(K key) {
      return counts.getOrDefault(key, new long[1])[0];
    }
  }

  private final Counts<Check> violations = new Counts<>(Check.class);
  private final Counts<Check> checked = new Counts<>(Check.class);
  private final Counts<Cause> denials = new Counts<>(Cause.class);
  private final Counts<Operation> requests = new Counts<>(Operation.class);
  private final Counts<Operation> unexplained = new Counts<>(Operation.class);
  private final Map<String, Map<String, Symptom>> symptoms = new LinkedHashMap<>();
  private final Map<String, EndedShells> endedShells = new TreeMap<>();

  private long healToReopenMaxUs;
  private long unansweredCommands;
  private long unsentCommands;
  private long revokedAndExpired;
  private boolean sawWrongYes;

  Findings() {}

  /** How many answers broke this check. */
  public long violations(Check check) {
    return violations.of(check);
  }

  /** How many cases could have broken it. */
  public long checked(Check check) {
    return checked.of(check);
  }

  /** How many denials this explains. */
  public long denials(Cause cause) {
    return denials.of(cause);
  }

  /** How many tries there were from time zero on. */
  public long requests(Operation operation) {
    return requests.of(operation);
  }

  /**
   * How many tries, those of the set-up too, got neither yes nor no, with no fault to explain it.
   */
  public long unexplained(Operation operation) {
    return unexplained.of(operation);
  }

  /** How many authorizations, probes included, got no yes or no with no fault to explain it. */
  public long unansweredCommands() {
    return unansweredCommands;
  }

  /** How many authorizations the load itself could not send. */
  public long unsentCommands() {
    return unsentCommands;
  }

  /** How many commands came from a revoked shell that had outlived its login. */
  public long revokedAndExpired() {
    return revokedAndExpired;
  }

  /** By platform. Shells that chose the standing name are apart, as in {@code eos_standing}. */
  public Map<String, EndedShells> endedShells() {
    return endedShells;
  }

  /** Whether some violation is a yes, which no lateness of the load can account for. */
  public boolean sawWrongYes() {
    return sawWrongYes;
  }

  /** The longest after its heal that a region past the ceiling still denied a good request. */
  public long healToReopenMaxUs() {
    return healToReopenMaxUs;
  }

  /** The symptoms of each violated check, and then of unexplained silence. */
  public List<Symptom> symptoms() {
    return symptoms.values().stream()
        .flatMap(ofCheck -> ofCheck.values().stream())
        .sorted(Comparator.comparing(symptom -> symptom.check().equals(UNEXPLAINED)))
        .toList();
  }

  /** Counts one case, and a violation unless it {@code held}. */
  void test(Check check, boolean held, Supplier<Example> example) {
    checked.add(check);
    if (!held) {
      violations.add(check);
      keep(check.key(), example.get());
    }
  }

  void countDenial(Cause cause) {
    denials.add(cause);
  }

  void noteClosedAfterHeal(long us) {
    healToReopenMaxUs = Math.max(healToReopenMaxUs, us);
  }

  void countRequest(Operation operation) {
    requests.add(operation);
  }

  void countRevokedAndExpired() {
    revokedAndExpired++;
  }

  void countGoodShell(String platform, boolean ended) {
    endedShells.merge(platform, new EndedShells(1, ended ? 1 : 0), EndedShells::plus);
  }

  void noteWrongYes() {
    sawWrongYes = true;
  }

  void countUnexplained(Request request, Example example) {
    unexplained.add(request.operation());
    if (request.need() == Need.LINE && request.answer() == Answer.NOT_SENT) {
      unsentCommands++;
    } else if (request.need() == Need.LINE) {
      unansweredCommands++;
    }
    keep(UNEXPLAINED, example);
  }

  private void keep(String check, Example example) {
    var ofCheck = symptoms.computeIfAbsent(check, _ -> new LinkedHashMap<>());
    boolean fits = ofCheck.size() < SYMPTOMS_PER_CHECK || ofCheck.containsKey(example.what());
    var what = fits ? example.what() : "other symptoms";
    var known = ofCheck.getOrDefault(what, new Symptom(check, what, 0, new ArrayList<>()));
    if (known.cases() < EXAMPLES) {
      known.examples().add(example.context().get());
    }
    ofCheck.put(what, new Symptom(check, what, known.cases() + 1, known.examples()));
  }
}
