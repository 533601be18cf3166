package latchkey.drill;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import latchkey.api.AuditQuery;
import latchkey.api.ChangesRequest;
import latchkey.api.LocksReply;
import latchkey.api.MarkSpec;
import latchkey.api.MarksRequest;
import latchkey.api.Outcome;
import latchkey.api.PrincipalSpec;
import latchkey.api.SignInRequest;
import latchkey.api.SubjectKind;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.config.LabFile;
import latchkey.drill.history.Clock;
import latchkey.drill.history.FaultSpan;
import latchkey.drill.history.ShutOut;
import latchkey.drill.workload.Fault;
import latchkey.lab.demo.Answer;
import latchkey.lab.demo.Terminal;
import latchkey.model.credentials.JobKey;
import latchkey.runtime.Patience;

/**
 * A job with an open shell, which an admin shuts out of its region with a local lock. It then tries
 * every server there until the run ends. It is none of the load's jobs, so no other mark hits it.
 */
final class Intruder implements Actor {
  private static final Duration GAP = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final String COMMAND = "show version";

  private final LabFile lab;
  private final Fault fault;
  private final String name;
  private final JobKey key;
  private final LabFile.Region region;
  private final LabFile.Device router;
  private final Terminal terminal;
  private final HttpsTransport transport;
  private final Client near;
  private final Queue<ShutOut.Probe> probes = new ConcurrentLinkedQueue<>();
  private String credential = "";

  Intruder(LabFile lab, Fault fault, int number) throws IOException {
    this.lab = lab;
    this.fault = fault;
    name = "intruder-" + number;
    key = JobKey.generate(name, new SecureRandom());
    region = lab.regions().get(fault.region());
    router = lab.firstDevice(region.name(), "ios");
    terminal = new Terminal(router, name, "tty0");
    transport = new HttpsTransport(Path.of(lab.ca()), 1);
    near = client(region.servers());
  }

  /** Gets its account and its shell. */
  @Override
  public void prepare() {
    var job = PrincipalSpec.job(name, List.of("operator"), List.of(PrincipalSpec.Key.of(key)));
    var change =
        ChangesRequest.upserting(
            Client.newRequestId(), List.of(job), List.of(), List.of(), List.of());
    Patience.await(
        PATIENCE,
        () -> near.apply(signIn(near, lab.adminKey()), change).join().outcome() == Outcome.SAVED,
        () -> name + " was not saved");
    Patience.await(
        PATIENCE,
        () ->
            Answer.to(
                    near.signIn(SignInRequest.withKey(key.text())),
                    it -> credential = it.credential())
                .equals(Answer.YES),
        () -> name + " cannot sign in");
    terminal.logIn(
        region.servers().getFirst(), near.mint(credential, router.name()).join().token());
    Patience.await(
        PATIENCE,
        () ->
            region.servers().stream()
                .allMatch(server -> terminal.run(server, COMMAND).equals(Answer.YES)),
        () -> name + " has no shell");
  }

  /** Returns once the run is over, and the lock has had time to be saved. */
  @Override
  public ShutOut run(Clock clock, long endUs) throws InterruptedException {
    try (transport) {
      return shutOut(clock, endUs);
    }
  }

  private ShutOut shutOut(Clock clock, long endUs) throws InterruptedException {
    clock.sleepUntil(Clock.micros(fault.atS()));
    var probing =
        region.servers().stream()
            .map(server -> Background.start(() -> probe(server, clock, endUs)))
            .toList();
    long takenUs = lock(clock, endUs);
    probing.forEach(CompletableFuture::join);
    Client far =
        client(lab.servers().stream().filter(it -> !region.servers().contains(it)).toList());
    long untilUs = endUs + PATIENCE.toSeconds() * Clock.SECOND;
    List<String> locks = locksSeenBy(far);
    while (!locks.equals(List.of(LocksReply.BY_OPERATOR)) && clock.nowUs() < untilUs) {
      Thread.sleep(GAP);
      locks = locksSeenBy(far);
    }
    return new ShutOut(name, takenUs, List.copyOf(probes), locks, savingsSeenBy(far));
  }

  private long lock(Clock clock, long endUs) throws InterruptedException {
    var mark = MarkSpec.of("lock", SubjectKind.PRINCIPAL, name, "a drill");
    var request = new MarksRequest(Client.newRequestId(), List.of(mark));
    while (clock.nowUs() < endUs) {
      if (near.lockHere(lab.adminKey(), request).join().outcome() == Outcome.LOCAL) {
        return clock.nowUs();
      }
      Thread.sleep(GAP);
    }
    return FaultSpan.NEVER;
  }

  private LabFile.Server probe(LabFile.Server server, Clock clock, long endUs)
      throws InterruptedException {
    Client client = client(List.of(server));
    var requests = new LinkedHashMap<String, Supplier<Answer>>();
    requests.put("command", () -> terminal.run(server, COMMAND));
    requests.put("mint", () -> Answer.to(client.mint(credential, router.name()), _ -> {}));
    requests.put(
        "sign-in", () -> Answer.to(client.signIn(SignInRequest.withKey(key.text())), _ -> {}));
    while (clock.nowUs() < endUs) {
      requests.forEach(
          (what, request) -> {
            long sentUs = clock.nowUs();
            Answer answer = request.get();
            if (answer.decided()) {
              probes.add(new ShutOut.Probe(server.id(), what, sentUs, answer.equals(Answer.YES)));
            }
          });
      Thread.sleep(GAP);
    }
    return server;
  }

  private List<String> locksSeenBy(Client far) {
    return asAdmin(far, admin -> far.locks(admin, SubjectKind.PRINCIPAL, name)).stream()
        .flatMap(reply -> reply.locks().stream())
        .map(LocksReply.Lock::cause)
        .toList();
  }

  private long[] savingsSeenBy(Client far) {
    var query = new AuditQuery(name, null, "mark", null, null);
    return asAdmin(far, admin -> far.audit(admin, query, null, AuditQuery.MAX_LIMIT)).stream()
        .flatMap(page -> page.records().stream())
        .filter(record -> record.has("index"))
        .mapToLong(record -> Long.parseLong(record.path("index").asString()))
        .toArray();
  }

  /** Empty if a fault that outlasts the run keeps the answer away. */
  private <T> Optional<T> asAdmin(Client client, Function<String, CompletableFuture<T>> request) {
    return client
        .signIn(SignInRequest.withKey(lab.adminKey()))
        .thenCompose(admin -> request.apply(admin.credential()))
        .handle((reply, _) -> Optional.ofNullable(reply))
        .join();
  }

  private static String signIn(Client client, String key) {
    return client.signIn(SignInRequest.withKey(key)).join().credential();
  }

  private Client client(List<LabFile.Server> servers) {
    return new Client(transport, servers.stream().map(server -> URI.create(server.api())).toList());
  }
}
