package latchkey.drill;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import latchkey.api.ChangeReply;
import latchkey.api.ChangesRequest;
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
import latchkey.drill.history.Probe;
import latchkey.drill.history.Rotation;
import latchkey.drill.history.Rotation.With;
import latchkey.drill.workload.Fault;
import latchkey.lab.demo.Answer;
import latchkey.lab.demo.Terminal;
import latchkey.model.credentials.ServicePassword;
import latchkey.runtime.Patience;

/**
 * A service that keeps logging in to a switch with both of its passwords, all on one port. At the
 * fault's time an admin revokes the older one.
 */
final class RotatingService implements Actor {
  private static final Duration GAP = Duration.ofMillis(250);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final String HOME = "192.0.2.20";
  private static final String ELSEWHERE = "198.51.100.20";
  private static final String COMMAND = "show version";

  private final LabFile lab;
  private final Fault fault;
  private final List<LabFile.Server> servers;
  private final LabFile.Device device;
  private final ServicePassword old;
  private final ServicePassword next;
  private final HttpsTransport transport;
  private final Client client;
  private final List<Rotation.Try> tries = new ArrayList<>();

  RotatingService(LabFile lab, Fault fault, int number) throws IOException {
    this.lab = lab;
    this.fault = fault;
    LabFile.Region region = lab.regions().get(fault.region());
    servers = region.servers();
    device = lab.firstDevice(region.name(), "nxos");
    old = ServicePassword.generate("service-" + number, new SecureRandom());
    next = ServicePassword.generate(old.service(), new SecureRandom());
    transport = new HttpsTransport(Path.of(lab.ca()), 1);
    client = new Client(transport, lab.servers().stream().map(it -> URI.create(it.api())).toList());
  }

  @Override
  public void prepare() {
    Instant expiry = Instant.now().plus(Duration.ofDays(30));
    var passwords =
        Stream.of(old, next).map(it -> PrincipalSpec.Key.of(it).expiringAt(expiry)).toList();
    var service =
        PrincipalSpec.service(old.service(), List.of("read-only"), passwords, List.of(HOME));
    var change =
        ChangesRequest.upserting(
            Client.newRequestId(), List.of(service), List.of(), List.of(), List.of());
    Patience.await(
        PATIENCE, () -> saves(admin -> client.apply(admin, change)), () -> "no service was saved");
    for (LabFile.Server server : servers) {
      Patience.await(
          PATIENCE,
          () -> Stream.of(old, next).allMatch(it -> logsIn(it, server)),
          () -> old.service() + " cannot log in");
    }
  }

  @Override
  public Rotation run(Clock clock, long endUs) throws InterruptedException {
    try (transport) {
      long submittedUs = Clock.micros(fault.atS());
      CompletableFuture<Long> savedUs = Background.start(() -> revoke(clock, submittedUs, endUs));
      for (int turn = 0; clock.nowUs() < endUs; turn++) {
        var at = new Prober(lab, servers.get(turn % servers.size()), transport, clock);
        note(With.OLD_PASSWORD, at.logIn(terminal(old, HOME), old.secret().text()));
        note(With.NEW_PASSWORD, at.logIn(terminal(next, HOME), next.secret().text()));
        note(With.ANOTHER_ADDRESS, at.logIn(terminal(next, ELSEWHERE), next.secret().text()));
        note(With.OLD_SHELL, at.run(terminal(old, HOME), COMMAND));
        note(With.NEW_SHELL, at.run(terminal(next, HOME), COMMAND));
        Thread.sleep(GAP);
      }
      return new Rotation(
          fault.region(),
          lab.devices().indexOf(device),
          submittedUs,
          savedUs.join(),
          List.copyOf(tries));
    }
  }

  private long revoke(Clock clock, long atUs, long endUs) throws InterruptedException {
    var mark = MarkSpec.of("revoke", SubjectKind.KEY, old.subject().id(), "a drill");
    var request = new MarksRequest(Client.newRequestId(), List.of(mark));
    for (clock.sleepUntil(atUs); clock.nowUs() < endUs; Thread.sleep(GAP)) {
      if (saves(admin -> client.mark(admin, request))) {
        return clock.nowUs();
      }
    }
    return FaultSpan.NEVER;
  }

  private boolean saves(Function<String, CompletableFuture<ChangeReply>> change) {
    return client
        .signIn(SignInRequest.withKey(lab.adminKey()))
        .thenCompose(admin -> change.apply(admin.credential()))
        .handle((reply, _) -> reply != null && reply.outcome() == Outcome.SAVED)
        .join();
  }

  private void note(With with, Probe probe) {
    tries.add(new Rotation.Try(with, probe));
  }

  private boolean logsIn(ServicePassword password, LabFile.Server server) {
    return terminal(password, HOME).logIn(server, password.secret().text()).equals(Answer.YES);
  }

  private Terminal terminal(ServicePassword password, String from) {
    return new Terminal(device, password.loginName().text(), "0", from);
  }
}
