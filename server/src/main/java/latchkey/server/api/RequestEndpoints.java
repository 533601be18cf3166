package latchkey.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import latchkey.api.ChangeReply;
import latchkey.api.DecisionRequest;
import latchkey.api.Diff;
import latchkey.api.Json;
import latchkey.api.RequestsReply;
import latchkey.api.RequestsReply.Requested;
import latchkey.api.RoleRequest;
import latchkey.directory.Footprint;
import latchkey.feed.View;
import latchkey.model.Digest;
import latchkey.model.Names;
import latchkey.model.Refused;
import latchkey.model.Settings;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.policy.AccessRequest;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Need;
import latchkey.model.policy.Requests;
import latchkey.server.Broker;
import latchkey.server.api.EstateEdits.IfLate;
import latchkey.server.api.http.Call;
import latchkey.server.api.http.Reply;

/** Requests for a role, and their approval. Each step is a change of the estate. */
record RequestEndpoints(Broker broker, EstateEdits edits) {
  private interface Step {
    Grant take(Requests requests, View view, long nowMs);
  }

  CompletableFuture<Reply> list(Call call) {
    return broker
        .bearers()
        .judge(call.bearer(), Need.SIGNED_IN)
        .thenApplyAsync(
            by -> {
              Requests requests = requestsOf(by.principal(), broker.view());
              return Bodies.reply(
                  new RequestsReply(requests.visible().map(it -> shown(it, requests)).toList()));
            });
  }

  CompletableFuture<ChangeReply> ask(Call call) {
    RoleRequest request = Bodies.read(call.body(), RoleRequest.class);
    String requestId = Specs.requestId(request.requestId());
    String role = Names.label("role", Specs.required(request.role(), "role"));
    long durationMs =
        Settings.parseDuration(Specs.required(request.duration(), "duration")).toMillis();
    List<String> names = Specs.listed(request.devices(), "devices");
    String reason = Specs.reason(request.reason());
    if (names.isEmpty() || reason.isBlank()) {
      throw Refused.invalid("A request needs at least one device, and a reason.");
    }
    long hash = Digest.of(callerOf(call) + ' ' + requestId).high();
    String id = Footprint.REQUEST_PREFIX + HexFormat.of().toHexDigits(hash, 10);
    return save(
        call,
        "request",
        requestId,
        request,
        (requests, view, nowMs) -> {
          List<Device> devices = names.stream().map(it -> Specs.knownDevice(view, it)).toList();
          return requests.ask(
              id, role, devices, durationMs, reason, nowMs, broker.knowledge()::isLocked);
        });
  }

  CompletableFuture<ChangeReply> decide(Call call, boolean approve) {
    DecisionRequest request = Bodies.read(call.body(), DecisionRequest.class);
    String id = Names.label("request", Specs.required(request.id(), "id"));
    return save(
        call,
        approve ? "approve" : "deny",
        Specs.requestId(request.requestId()),
        request,
        (requests, _, nowMs) -> approve ? requests.approve(id, nowMs) : requests.deny(id, nowMs));
  }

  private CompletableFuture<ChangeReply> save(
      Call call, String action, String requestId, Object body, Step step) {
    Digest content = Digest.of(action + new String(Json.write(body), UTF_8));
    return edits.edit(
        call,
        new EstateEdits.Editing(
            Need.SIGNED_IN,
            action.equals("deny") ? IfLate.NOTHING : IfLate.A_CHANGE_OF_ITS_RECORDS,
            requestId,
            content,
            false,
            ground -> plan(callerOf(call), ground.basis().view(), action, step)));
  }

  private EstateEdits.Planned plan(String caller, View view, String action, Step step) {
    Requests requests = requestsOf(caller, view);
    long nowMs = broker.timeMs();
    Grant grant = step.take(requests, view, nowMs);
    var all = new ArrayList<Edit>(List.of(new Edit.PutGrant(grant)));
    requests.outdated(nowMs).forEach(old -> all.add(new Edit.RemoveGrant(old.name())));
    var entry =
        new Diff.Entry(
            action.equals("request") ? "add" : "change",
            "request",
            grant.name(),
            List.of(),
            null,
            null);
    int added = entry.action().equals("add") ? 1 : 0;
    return new EstateEdits.Planned(
        all,
        footprintOf(grant, view.level()),
        new Diff(added, 1 - added, 0, 0, List.of(entry), List.of()),
        List.of(auditRecord(action, shown(grant, requests))).iterator());
  }

  private static Footprint footprintOf(Grant asked, int level) {
    var premises =
        List.of(
            new Footprint.Named(Footprint.Kind.PRINCIPAL, asked.principals().getFirst()),
            new Footprint.Named(Footprint.Kind.GRANT, asked.request().orElseThrow().under()));
    return new Footprint(List.of(new Footprint.Named(Footprint.Kind.GRANT, asked.name())))
        .relyingOn(premises, level);
  }

  /** It has no {@code after}, so a restore that replays it drops the request, and revives none. */
  private static List<String> auditRecord(String action, Requested request) {
    return List.of(
        "action",
        action,
        "grant",
        request.id(),
        "user",
        request.user(),
        "requested_role",
        request.role(),
        "devices",
        String.join(" ", request.devices()),
        "duration",
        request.duration(),
        "under",
        request.grant(),
        "reason",
        request.reason());
  }

  private Requested shown(Grant grant, Requests requests) {
    AccessRequest asked = grant.request().orElseThrow();
    boolean decided = asked.state() != AccessRequest.State.PENDING;
    return new Requested(
        grant.name(),
        requests.stateOf(grant, broker.timeMs()),
        grant.principals().getFirst(),
        grant.role(),
        grant.devices(),
        Settings.spellDuration(asked.durationMs()),
        asked.reason(),
        asked.under(),
        Instant.ofEpochMilli(asked.requestedAtMs()),
        decided ? asked.decidedBy() : null,
        decided ? Instant.ofEpochMilli(requests.endMs(grant)) : null,
        requests.mayApprove(grant));
  }

  private String callerOf(Call call) {
    return SignIn.verify(call.bearer(), broker.keyring()).orElseThrow().principal();
  }

  private static Requests requestsOf(String caller, View view) {
    return new Requests(view.estate(), Specs.knownPrincipal(view, caller));
  }
}
