package latchkey.drill;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import latchkey.api.ChangesRequest;
import latchkey.api.EmergencyCalls.ExtensionRequest;
import latchkey.api.EmergencyCalls.SignatureRequest;
import latchkey.api.Outcome;
import latchkey.api.SignInRequest;
import latchkey.api.TokenReply;
import latchkey.client.Client;
import latchkey.client.EmergencyClient;
import latchkey.client.HttpsTransport;
import latchkey.config.LabFile;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Night;
import latchkey.drill.history.Night.Ask;
import latchkey.drill.workload.Fault;
import latchkey.lab.OnCallEngineer;
import latchkey.lab.demo.Answer;
import latchkey.lab.demo.Terminal;
import latchkey.runtime.Patience;
import org.jspecify.annotations.Nullable;

/**
 * Two engineers who keep trying emergency access at a region's servers, whatever its state, until
 * the run ends. Past the ceiling they extend it, one some seconds after the other, and let it
 * lapse.
 */
final class NightShift implements Actor {
  private static final Duration GAP = Duration.ofMillis(200);
  private static final long BETWEEN_REQUESTS_US = 5 * Clock.SECOND;

  /** One sign-in, which is tried again even after it has ended. */
  private static final class Visit {
    final OnCallEngineer person;
    final int step;
    String credential = "";
    @Nullable Terminal shell;
    boolean isOver;

    Visit(OnCallEngineer person, int step) {
      this.person = person;
      this.step = step;
    }
  }

  private final LabFile lab;
  private final Fault fault;
  private final List<OnCallEngineer> people;
  private final List<LabFile.Server> servers;
  private final LabFile.Device router;
  private final LabFile.Device abroad;
  private final HttpsTransport transport;
  private final List<Night.Step> steps = new ArrayList<>();
  private final List<Visit> visits = new ArrayList<>();
  private long nextRequestUs;
  private int requests;

  NightShift(LabFile lab, Fault fault, int number) throws IOException {
    this.lab = lab;
    this.fault = fault;
    people =
        List.of(
            new OnCallEngineer("on-call-" + number + "a"),
            new OnCallEngineer("on-call-" + number + "b"));
    servers = lab.regions().get(fault.region()).servers();
    router = routerIn(fault.region());
    abroad = routerIn((fault.region() + 1) % lab.regions().size());
    transport = new HttpsTransport(Path.of(lab.ca()), 1);
  }

  @Override
  public void prepare() {
    Client client = clientOf(servers.getFirst());
    String admin = client.signIn(SignInRequest.withKey(lab.adminKey())).join().credential();
    ChangesRequest change = OnCallEngineer.adding(people);
    Patience.await(
        Duration.ofSeconds(30),
        () -> client.apply(admin, change).join().outcome() == Outcome.SAVED,
        () -> "the engineers on call were not saved");
  }

  @Override
  public Night run(Clock clock, long endUs) throws InterruptedException {
    try (transport) {
      clock.sleepUntil(Clock.micros(fault.atS()));
      for (int turn = 0; clock.nowUs() < endUs; turn++) {
        new Turn(clock, servers.get(turn % servers.size())).take();
        Thread.sleep(GAP);
      }
      return new Night(fault.region(), List.copyOf(steps));
    }
  }

  private final class Turn {
    final Clock clock;
    final LabFile.Server server;

    Turn(Clock clock, LabFile.Server server) {
      this.clock = clock;
      this.server = server;
    }

    void take() {
      for (OnCallEngineer person : people) {
        if (visits.stream().noneMatch(it -> it.person.equals(person) && !it.isOver)) {
          signIn(new Visit(person, steps.size()));
        }
      }
      visits.forEach(this::work);
    }

    void signIn(Visit visit) {
      var sent = new ArrayList<SignatureRequest>();
      Supplier<Answer> attempt =
          () ->
              Answer.to(
                  visit
                      .person
                      .proofFor(keyClientOf(server))
                      .thenCompose(
                          proof -> {
                            sent.add(proof);
                            return keyClientOf(server).signIn(proof);
                          }),
                  reply -> visit.credential = reply.credential());
      if (note(Ask.SIGN_IN, visit, attempt)) {
        visits.add(visit);
        for (LabFile.Server each : List.of(server, servers.getLast())) {
          note(
              Ask.REPLAY,
              visit,
              () -> Answer.to(keyClientOf(each).signIn(sent.getFirst()), _ -> {}));
        }
      }
    }

    void work(Visit visit) {
      var minted = new ArrayList<TokenReply>();
      note(
          Ask.MINT_ABROAD,
          visit,
          () -> Answer.to(clientOf(server).mint(visit.credential, abroad.name()), _ -> {}));
      note(
          Ask.MINT,
          visit,
          () -> Answer.to(clientOf(server).mint(visit.credential, router.name()), minted::add));
      String answer = steps.getLast().answer();
      visit.isOver |= answer.equals("no (not_cut)");
      for (TokenReply token : minted) {
        var terminal = new Terminal(router, token.user(), "tty" + steps.size());
        if (note(Ask.LOG_IN, visit, () -> terminal.logIn(server, token.token()))) {
          visit.shell = visit.shell == null ? terminal : visit.shell;
        }
      }
      Terminal shell = visit.shell;
      if (shell != null) {
        note(Ask.REPAIR, visit, () -> shell.run(server, OnCallEngineer.REPAIR));
        note(Ask.ROUTINE, visit, () -> shell.run(server, OnCallEngineer.ROUTINE));
      }
      if (answer.equals("no (stale)") && !visit.isOver) {
        extendIfItsTurn(visit);
      }
    }

    void extendIfItsTurn(Visit visit) {
      if (clock.nowUs() < nextRequestUs || !visit.person.equals(people.get(requests % 2))) {
        return;
      }
      var request = new ExtensionRequest(Client.newRequestId(), Night.EXTENSION_S + "s", "a drill");
      if (note(
          Ask.EXTEND,
          visit,
          () -> Answer.to(keyClientOf(server).extend(visit.credential, request), _ -> {}))) {
        long extendedUs = ++requests % 2 == 0 ? Night.EXTENSION_S * Clock.SECOND : 0;
        nextRequestUs = clock.nowUs() + extendedUs + BETWEEN_REQUESTS_US;
      }
    }

    boolean note(Ask ask, Visit visit, Supplier<Answer> request) {
      long sentUs = clock.nowUs();
      String answer = request.get().word();
      steps.add(
          new Night.Step(
              ask, visit.person.name, server.id(), visit.step, sentUs, clock.nowUs(), answer));
      return steps.getLast().granted();
    }
  }

  private LabFile.Device routerIn(int region) {
    return lab.firstDevice(lab.regions().get(region).name(), "ios");
  }

  private Client clientOf(LabFile.Server server) {
    return new Client(transport, List.of(URI.create(server.api())));
  }

  private EmergencyClient keyClientOf(LabFile.Server server) {
    return new EmergencyClient(transport, URI.create(server.api()));
  }
}
