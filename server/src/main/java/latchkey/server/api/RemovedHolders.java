package latchkey.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import latchkey.audit.ClusterSearch;
import latchkey.audit.Key;
import latchkey.audit.Place;
import latchkey.audit.Search;
import latchkey.feed.View;
import latchkey.model.FormerNames;
import latchkey.model.Marks;
import latchkey.model.SsoIdentity;
import latchkey.model.Subject;
import latchkey.model.Synced;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds whom a lock is meant for, where its principal was removed before the marks noted {@link
 * FormerNames}. Only the audit log has that. Any thread may call it.
 */
final class RemovedHolders {
  /** The key of a person who may be anybody, because the log could not be read. */
  static final String ANYBODY = "";

  private static final int PAGE_RECORDS = 1000;

  private final BiFunction<Search, Set<String>, CompletableFuture<ClusterSearch.Answer>> log;
  private final Map<Marks.Lock, List<String>> known = new ConcurrentHashMap<>();

  RemovedHolders(BiFunction<Search, Set<String>, CompletableFuture<ClusterSearch.Answer>> log) {
    this.log = log;
  }

  CompletableFuture<List<FormerNames.Holder>> in(View view) {
    List<Marks.Lock> locks = view.marks().locks().filter(it -> lacksItsHolder(it, view)).toList();
    known.keySet().retainAll(Set.copyOf(locks));
    var holders = new ArrayList<FormerNames.Holder>();
    // A member that has kept one search waiting is not asked again.
    Set<String> silent = ConcurrentHashMap.newKeySet();
    CompletableFuture<?> found = completedFuture(holders);
    for (Marks.Lock lock : locks) {
      String name = lock.subject().principal();
      found =
          found
              .thenCompose(_ -> keysOf(lock, silent))
              .thenAccept(
                  keys -> keys.forEach(it -> holders.add(new FormerNames.Holder(name, it))));
    }
    return found.thenApply(_ -> holders);
  }

  private static boolean lacksItsHolder(Marks.Lock lock, View view) {
    String name = lock.subject().principal();
    return lock.subject().kind() == Subject.Kind.PRINCIPAL
        && view.estate().accounts().get(name) == null
        && view.marks().formerNames().vacatedAt(name) == 0;
  }

  private CompletableFuture<List<String>> keysOf(Marks.Lock lock, Set<String> silent) {
    List<String> keys = known.get(lock);
    return keys != null
        ? completedFuture(keys)
        : read(lock, Place.before(0), Optional.empty(), silent);
  }

  /** {@code last} is the record as its newest removal so far found it. */
  private CompletableFuture<List<String>> read(
      Marks.Lock lock, Place after, Optional<JsonNode> last, Set<String> silent) {
    String name = lock.subject().principal();
    var keys = List.of(new Key(Key.Kind.USER, name), new Key(Key.Kind.EVENT, "edit"));
    return log.apply(new Search(keys, after, Long.MAX_VALUE, PAGE_RECORDS), Set.copyOf(silent))
        .thenCompose(
            answer -> {
              silent.addAll(answer.silent());
              Optional<JsonNode> removed = lastRemoved(name, answer.found().lines()).or(() -> last);
              if (answer.found().through().isPresent()) {
                return read(lock, answer.found().through().get(), removed, silent);
              }
              if (removed.isEmpty()
                  && !answer.unanswered().isEmpty()
                  && !answer.silent().isEmpty()) {
                return completedFuture(List.of(ANYBODY));
              }
              List<String> found = removed.map(RemovedHolders::keysIn).orElse(List.of());
              known.put(lock, found);
              return completedFuture(found);
            });
  }

  private static Optional<JsonNode> lastRemoved(String name, String lines) {
    JsonMapper json = JsonMapper.shared();
    return lines
        .lines()
        .map(json::readTree)
        .filter(it -> it.path("principal").asString("").equals(name))
        .filter(it -> it.path("action").asString("").equals("remove") && !it.has("part"))
        .map(it -> json.readTree(it.path("before").asString("{}")))
        .reduce((_, later) -> later);
  }

  private static List<String> keysIn(JsonNode principal) {
    JsonNode synced = principal.path("synced");
    JsonNode sso = principal.path("sso");
    return FormerNames.keysOf(
        Optional.of(synced)
            .filter(it -> it.has("id"))
            .map(it -> new Synced(it.path("by").asString(), it.path("id").asString())),
        Optional.of(sso)
            .filter(it -> it.has("subject"))
            .map(
                it ->
                    new SsoIdentity(it.path("issuer").asString(), it.path("subject").asString())));
  }
}
