package latchkey.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import latchkey.api.RecordKind;
import latchkey.lab.SoftSshKey;
import latchkey.model.policy.AdminRight;

/**
 * One kind of change. In each text, $N and $A are a name and an address of its own, $R the id of
 * its request for a role, and $S what it had seen of the retired names at its start.
 *
 * @param right the partial right that is enough for it, or nothing
 * @param undo its sender's second thought, which a late copy must not undo. With none, a late copy
 *     takes effect
 */
record Kind(String name, String right, List<Step> before, Step step, List<Step> undo, Sign sign) {
  /** The admin sends it, or else the job by-$N, which has the kind's right. */
  record Step(boolean byTheAdmin, String path, String fields) {
    Step byTheJob() {
      return new Step(false, path, fields);
    }
  }

  /** The change holds if this listing has the pattern, or else if it lacks it. */
  record Sign(String path, String pattern, boolean isPresent) {
    Sign reversed() {
      return new Sign(path, pattern, !isPresent);
    }
  }

  private static final Step ENGINEER = put(RecordKind.PRINCIPAL);
  private static final Sign LOCKED = new Sign("/v1/locks?principal=$N", "operator", true);

  private static final Sign RETIRED = new Sign("/v1/retired-names", "'principal:$N'", true);

  static List<Kind> all() {
    var all = new ArrayList<Kind>();
    for (RecordKind record : RecordKind.values()) {
      Step remove = change("'remove': {'%s': ['$N']}".formatted(record.plural()));
      String right = record == RecordKind.DEVICE ? "inventory" : "";
      all.add(
          undoable("put-" + record.word(), right, List.of(), put(record), remove, listed(record)));
      all.add(
          undoable(
              "drop-" + record.word(),
              right,
              List.of(put(record)),
              remove,
              put(record),
              listed(record).reversed()));
    }

    String sync = "'job': 'by-$N', 'confirm_removals': true, 'people': [%s]";
    var join =
        new Step(true, "/v1/syncs", sync.formatted("{'id': '$N', 'name': '$N', 'groups': []}"));
    var leave = new Step(true, "/v1/syncs", sync.formatted(""));
    Sign joined = listed(RecordKind.PRINCIPAL);
    all.add(undoable("join", "sync", List.of(), join, leave, joined));
    all.add(undoable("leave", "sync", List.of(join), leave, join, joined.reversed()));

    Step withAKey =
        change(
            "'principals': [{'name': '$N', 'kind': 'engineer', 'admin_rights': ['extend'], 'emergency_keys': ['%s']}]"
                .formatted(new SoftSshKey("a kind").line()));
    Step withNone =
        change("'principals': [{'name': '$N', 'kind': 'engineer', 'emergency_keys': []}]");
    var hasAKey = new Sign("/v1/principals?name=$N", "ssh-ed25519", true);
    all.add(undoable("l7-give-ssh-key", "", List.of(ENGINEER), withAKey, withNone, hasAKey));
    all.add(
        undoable("l7-take-ssh-key", "", List.of(withAKey), withNone, withAKey, hasAKey.reversed()));
    Step forEmergencies =
        change(
            "'grants': [{'name': '$N', 'role': 'operator', 'principals': ['by-$N'], 'device_groups': ['*'], 'emergency': true}]");
    all.add(
        undoable(
            "l7-narrow-grant",
            "",
            List.of(put(RecordKind.GRANT)),
            forEmergencies,
            put(RecordKind.GRANT),
            new Sign("/v1/grants?name=$N", "'emergency':true", true)));
    String service = "'principals': [{'name': '$N', 'kind': 'service', 'from_addresses': ['%s']}]";
    Step here = change(service.formatted("192.0.2.0/24"));
    Step narrower = change(service.formatted("192.0.2.7"));
    all.add(
        undoable(
            "l7-add-service",
            "",
            List.of(),
            here,
            change("'remove': {'principals': ['$N']}"),
            listed(RecordKind.PRINCIPAL)));
    all.add(
        undoable(
            "l7-narrow-service",
            "",
            List.of(here),
            narrower,
            here,
            new Sign("/v1/principals?name=$N", "192.0.2.7", true)));
    Step lock = mark("/v1/marks", "lock");
    all.add(new Kind("lock", "revoke", List.of(ENGINEER), lock.byTheJob(), List.of(), LOCKED));
    all.add(
        new Kind(
            "lock-here",
            "revoke",
            List.of(ENGINEER),
            mark("/v1/local-marks", "lock").byTheJob(),
            List.of(),
            LOCKED));
    all.add(
        undoable(
            "unlock",
            "unlock",
            List.of(ENGINEER, lock),
            mark("/v1/marks", "unlock"),
            lock,
            LOCKED.reversed()));

    Step revoke = mark("/v1/marks", "revoke");
    var close = new Step(true, "/v1/closed-names", "'subjects': ['principal:$N'], 'seen': $S");
    all.add(new Kind("revoke", "revoke", List.of(ENGINEER), revoke.byTheJob(), List.of(), RETIRED));
    all.add(undoable("close", "", List.of(ENGINEER, revoke), close, revoke, RETIRED.reversed()));
    Step offer =
        change(
            "'grants': [{'name': '$N', 'role': 'operator', 'principals': ['by-$N'], 'device_groups': ['*'], 'on_request': {'approvers': ['admin'], 'longest': '4h'}}]");
    var ask =
        new Step(
            false,
            "/v1/role-requests",
            "'role': 'operator', 'devices': ['west-ios-0'], 'duration': '1h', 'reason': 'a fault'");
    var approve = new Step(true, "/v1/approvals", "'id': '$R'");
    var deny = new Step(true, "/v1/denials", "'id': '$R'");
    all.add(new Kind("ask", "", List.of(offer), ask, List.of(), requestIs("pending")));
    all.add(
        new Kind(
            "approve", "", List.of(offer, ask), approve, List.of(deny), requestIs("approved")));
    all.add(new Kind("deny", "revoke", List.of(offer, ask), deny, List.of(), requestIs("denied")));
    return all;
  }

  /** Those that release 0.6.0 has too. */
  static List<Kind> ofLevel6() {
    return all().stream().filter(it -> !it.name.startsWith("l7-")).toList();
  }

  /** Those that it has no use for, and that a job can have. */
  Stream<String> otherRights() {
    return Stream.of(AdminRight.values())
        .filter(it -> it != AdminRight.EXTEND)
        .map(AdminRight::word)
        .filter(it -> !it.equals(right));
  }

  private static Kind undoable(
      String name, String right, List<Step> before, Step step, Step undo, Sign sign) {
    return new Kind(
        name, right, before, right.isEmpty() ? step : step.byTheJob(), List.of(undo), sign);
  }

  private static Step put(RecordKind record) {
    String fields =
        switch (record) {
          case PRINCIPAL -> "'kind': 'engineer'";
          case DEVICE ->
              "'address': '$A', 'platform': 'ios', 'region': 'west', 'secret': 'the secret of $N'";
          case ROLE -> "'privilege': 1, 'rules': [{'permit': 'show .*'}]";
          case GRANT ->
              "'role': 'operator', 'principals': ['by-$N'], 'device_groups': ['*'], 'until': '2999-01-01T00:00:00Z'";
          case PLATFORM -> "'like': 'ios'";
          case UPSTREAM -> "'servers': ['$A'], 'secret': 'the secret of $N'";
        };
    return change("'%s': [{'name': '$N', %s}]".formatted(record.plural(), fields));
  }

  private static Step change(String fields) {
    return new Step(true, "/v1/changes", fields);
  }

  private static Step mark(String path, String kind) {
    return new Step(true, path, "'marks': [{'kind': '%s', 'principal': '$N'}]".formatted(kind));
  }

  private static Sign listed(RecordKind record) {
    return new Sign("/v1/" + record.plural() + "?limit=1000", "'name':'$N'", true);
  }

  private static Sign requestIs(String state) {
    return new Sign("/v1/requests", "'state':'%s','user':'by-$N'".formatted(state), true);
  }
}
