package latchkey.drill;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import latchkey.api.ChangesRequest;
import latchkey.api.EmergencyCalls.ChallengeReply;
import latchkey.api.EmergencyCalls.ChallengeRequest;
import latchkey.api.EmergencyCalls.ExtensionReply;
import latchkey.api.EmergencyCalls.ExtensionRequest;
import latchkey.api.EmergencyCalls.SignatureRequest;
import latchkey.api.Outcome;
import latchkey.api.SignInReply;
import latchkey.api.SignInRequest;
import latchkey.api.StatusReply;
import latchkey.api.TokenReply;
import latchkey.api.TokenRequest;
import latchkey.client.Client;
import latchkey.client.HttpsTransport;
import latchkey.config.LabFile;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Night;
import latchkey.drill.history.Night.Ask;
import latchkey.drill.history.Probe;
import latchkey.drill.workload.Fault;
import latchkey.lab.OnCallEngineer;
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
  private String waiting = "";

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
    var client = new Client(transport, List.of(URI.create(servers.getFirst().api())));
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
        new Turn(new Prober(lab, servers.get(turn % servers.size()), transport, clock)).take();
        Thread.sleep(GAP);
      }
      return new Night(fault.region(), lab.devices().indexOf(router), List.copyOf(steps));
    }
  }

  private final class Turn {
    final Prober at;

    Turn(Prober at) {
      this.at = at;
    }

    void take() {
      Probe status = at.call("/v1/status", null, null, StatusReply.class, StatusReply::state);
      steps.add(new Night.Step(Ask.STATUS, "", steps.size(), status));
      for (OnCallEngineer person : people) {
        if (visits.stream().noneMatch(it -> it.person.equals(person) && !it.isOver)) {
          signIn(new Visit(person, steps.size()));
        }
      }
      visits.forEach(this::work);
    }

    void signIn(Visit visit) {
      var drawn = new ArrayList<ChallengeReply>();
      var asking = new ChallengeRequest(visit.person.name);
      Probe challenge =
          at.call("/v1/emergency/challenges", null, asking, ChallengeReply.class, into(drawn));
      if (!challenge.granted()) {
        note(Ask.SIGN_IN, visit, challenge);
        return;
      }
      SignatureRequest proof = visit.person.sign(drawn.getFirst());
      var given = new ArrayList<SignInReply>();
      if (note(Ask.SIGN_IN, visit, send(at, proof, given)).granted()) {
        visit.credential = given.getFirst().credential();
        visits.add(visit);
        note(Ask.REPLAY, visit, send(at, proof, given));
        var last = new Prober(lab, servers.getLast(), transport, at.clock());
        note(Ask.REPLAY, visit, send(last, proof, given));
      }
    }

    static Probe send(Prober to, SignatureRequest proof, List<SignInReply> given) {
      return to.call("/v1/emergency/sign-ins", null, proof, SignInReply.class, into(given));
    }

    void work(Visit visit) {
      var minted = new ArrayList<TokenReply>();
      note(Ask.MINT_ABROAD, visit, mint(visit, abroad, new ArrayList<>()));
      String refusal = note(Ask.MINT, visit, mint(visit, router, minted)).reason();
      visit.isOver |= refusal.equals("not_cut");
      for (TokenReply token : minted) {
        var terminal = new Terminal(router, token.user(), "tty" + steps.size());
        if (note(Ask.LOG_IN, visit, at.logIn(terminal, token.token())).granted()) {
          visit.shell = visit.shell == null ? terminal : visit.shell;
        }
      }
      Terminal shell = visit.shell;
      if (shell != null) {
        note(Ask.REPAIR, visit, at.run(shell, OnCallEngineer.REPAIR));
        note(Ask.ROUTINE, visit, at.run(shell, OnCallEngineer.ROUTINE));
      }
      if (refusal.equals("stale") && !visit.isOver) {
        extendIfItsTurn(visit);
      }
    }

    Probe mint(Visit visit, LabFile.Device device, List<TokenReply> minted) {
      var request = new TokenRequest(device.name());
      return at.call("/v1/tokens", visit.credential, request, TokenReply.class, into(minted));
    }

    void extendIfItsTurn(Visit visit) {
      if (at.clock().nowUs() < nextRequestUs || visit.person.name.equals(waiting)) {
        return;
      }
      var request = new ExtensionRequest(Client.newRequestId(), Night.EXTENSION_S + "s", "a drill");
      Probe probe =
          at.call(
              "/v1/emergency/extensions",
              visit.credential,
              request,
              ExtensionReply.class,
              ExtensionReply::state);
      if (note(Ask.EXTEND, visit, probe).granted()) {
        boolean waits = probe.reason().equals(Night.WAITING);
        waiting = waits ? visit.person.name : "";
        long extendedUs = waits ? 0 : Night.EXTENSION_S * Clock.SECOND;
        nextRequestUs = at.clock().nowUs() + extendedUs + BETWEEN_REQUESTS_US;
      }
    }

    Probe note(Ask ask, Visit visit, Probe probe) {
      steps.add(new Night.Step(ask, visit.person.name, visit.step, probe));
      return probe;
    }
  }

  private static <T> Function<T, String> into(List<T> replies) {
    return reply -> {
      replies.add(reply);
      return "";
    };
  }

  private LabFile.Device routerIn(int region) {
    return lab.firstDevice(lab.regions().get(region).name(), "ios");
  }
}
