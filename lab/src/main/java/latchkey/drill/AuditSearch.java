package latchkey.drill;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import latchkey.api.AuditQuery;
import latchkey.api.AuditReply;
import latchkey.api.SignInRequest;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.config.LabFile;
import latchkey.drill.history.Change;
import latchkey.drill.history.Clock;
import latchkey.drill.history.History;
import latchkey.drill.history.Run;
import latchkey.drill.history.Search;
import latchkey.drill.history.SignIn;
import latchkey.drill.history.Trace;
import tools.jackson.databind.JsonNode;

/** Searches a cluster's audit log for a run's records, as an admin would (P13). */
public final class AuditSearch {
  /** A log with more records than this is searched for a sample of the devices. */
  private static final int MOST_RECORDS = 500_000;

  private static final int SAMPLED_DEVICES = 200;
  private static final List<String> EVENTS_OF_NO_DEVICE = List.of("sign_in", "change", "mark");

  /** A process that the run's last fault hit may still be starting. */
  private static final int TRIES = 10;

  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(2);

  private static final int READERS = 8;

  private final Run run;
  private final AuditReaders readers;
  private final Map<Trace, Integer> found = new ConcurrentHashMap<>();
  private final Set<String> unanswered = new ConcurrentSkipListSet<>();

  private AuditSearch(Run run, List<Client> clients, String adminKey) {
    this.run = run;
    String credential =
        clients.getFirst().signIn(SignInRequest.withKey(adminKey)).join().credential();
    readers =
        new AuditReaders(clients.stream().map(it -> reader(it, credential)).toList(), this::take);
  }

  private static AuditReaders.Reader reader(Client client, String credential) {
    return (query, after) -> client.audit(credential, query, after, AuditQuery.MAX_LIMIT).join();
  }

  /** All start in the first region, so that a cut hides the same regions from each. */
  private static Client client(int number, HttpsTransport transport, LabFile lab) {
    var servers = new ArrayList<>(lab.servers().stream().map(it -> URI.create(it.api())).toList());
    Collections.rotate(servers.subList(0, lab.regions().getFirst().servers().size()), -number);
    return new Client(transport, servers);
  }

  /** A search that the cluster refuses comes back with no region answered. */
  public static Search of(History history, LabFile lab) throws IOException, InterruptedException {
    Run run = history.run();
    long setUpUs = setUpUsOf(history);
    try (var transport = new HttpsTransport(Path.of(lab.ca()), READERS)) {
      var clients = IntStream.range(0, READERS).mapToObj(it -> client(it, transport, lab)).toList();
      var search = once(run, setUpUs, clients, lab);
      for (int left = TRIES - 1; left > 0 && !search.unanswered().isEmpty(); left--) {
        Thread.sleep(BETWEEN_TRIES);
        search = once(run, setUpUs, clients, lab);
      }
      return search;
    }
  }

  /** A session needs a sign-in, so none comes first. */
  private static long setUpUsOf(History history) {
    var longest = new LongAccumulator(Math::max, 0);
    history.forEach(
        entry -> {
          if (entry instanceof SignIn signIn) {
            longest.accumulate(-signIn.calls().getFirst().dueUs());
          } else if (entry instanceof Change change) {
            longest.accumulate(-change.calls().getFirst().dueUs());
          }
        });
    return longest.get();
  }

  private static Search once(Run run, long setUpUs, List<Client> clients, LabFile lab) {
    try {
      return new AuditSearch(run, clients, lab.adminKey()).search(setUpUs);
    } catch (CompletionException refused) {
      System.err.println("The search failed: " + Client.unwrap(refused).getMessage());
      return new Search(1, run.regions(), List.of(), setUpUs);
    }
  }

  private Search search(long setUpUs) {
    Instant zero = secondBefore(0);
    int fleet = run.devices().size();
    int stride = 1;
    if (!readers.readPeriod(zero, null, MOST_RECORDS)) {
      found.clear();
      stride = Math.ceilDiv(fleet, SAMPLED_DEVICES);
      var queries = new ArrayList<AuditQuery>();
      EVENTS_OF_NO_DEVICE.forEach(it -> queries.add(new AuditQuery(null, null, it, zero, null)));
      for (int device = 0; device < fleet; device += stride) {
        queries.add(new AuditQuery(null, run.devices().get(device).name(), null, zero, null));
      }
      readers.readAll(queries);
    }
    readers.readPeriod(secondBefore(-setUpUs), zero, Long.MAX_VALUE);
    var list = new ArrayList<Search.Found>();
    found.forEach((trace, count) -> list.add(new Search.Found(trace, count)));
    return new Search(stride, List.copyOf(unanswered), list, setUpUs);
  }

  /** A server's clock may be a little behind the load's. */
  private Instant secondBefore(long timeUs) {
    return Instant.ofEpochSecond((run.startEpochUs() + timeUs) / Clock.SECOND - 1);
  }

  private void take(AuditQuery query, AuditReply page) {
    unanswered.addAll(page.unanswered());
    for (JsonNode record : page.records()) {
      // A device's search also finds the marks on it, which have a search of their own.
      if (query.device() == null || !EVENTS_OF_NO_DEVICE.contains(text(record, "event"))) {
        traceOf(record).ifPresent(trace -> found.merge(trace, 1, Integer::sum));
      }
    }
  }

  private static Optional<Trace> traceOf(JsonNode record) {
    if (record.has("outcome") && !text(record, "outcome").equals("ok")) {
      return Optional.empty();
    }
    return Optional.ofNullable(
        switch (text(record, "event")) {
          case "sign_in" -> new Trace(Trace.Kind.SIGN_IN, text(record, "sign_in"));
          case "mint" -> new Trace(Trace.Kind.MINT, text(record, "token"));
          case "redeem" -> new Trace(Trace.Kind.REDEEM, text(record, "token"));
          case "change" -> new Trace(Trace.Kind.CHANGE, text(record, "index"));
          case "mark" -> new Trace(Trace.Kind.MARK, text(record, "index"));
          case "account" ->
              Trace.account(
                  text(record, "record"),
                  text(record, "user"),
                  text(record, "device"),
                  text(record, "server"));
          default -> null;
        });
  }

  private static String text(JsonNode record, String field) {
    return record.path(field).asString("");
  }
}
