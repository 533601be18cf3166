package latchkey.server.api;

import static java.util.stream.Collectors.joining;
import static latchkey.server.api.CallTable.Caller.ADMIN_ENGINEER;
import static latchkey.server.api.CallTable.Caller.ADMIN_JOB;
import static latchkey.server.api.CallTable.Caller.AUDITOR;
import static latchkey.server.api.CallTable.Caller.FOUR_RIGHTS;
import static latchkey.server.api.CallTable.Caller.INVITATION;
import static latchkey.server.api.CallTable.Caller.INVITER;
import static latchkey.server.api.CallTable.Caller.RESPONDER;
import static latchkey.server.api.CallTable.Caller.SYNC;
import static latchkey.server.api.CallTable.Caller.UNLOCKER;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import latchkey.model.DatedIds;
import org.jspecify.annotations.Nullable;

/** Every call of the API, and who may make it. A new path needs a row here. */
final class CallTable {
  /** Each is a principal of its own name, if it is one. Those that are dead were admins. */
  enum Caller {
    NOBODY("credential_required"),
    FORGED("bad_sign_in"),
    INVITATION("bad_sign_in"),
    EXPIRED("sign_in_expired"),
    REVOKED("revoked"),
    LOCKED("locked"),
    LOGGED_OUT("revoked"),
    REMOVED("revoked"),
    DEMOTED(null),
    ENGINEER(null),
    JOB(null),
    AUDITOR(null),
    RESPONDER(null),
    UNLOCKER(null),
    INVITER(null),
    SYNC(null),
    /** All but inventory, which does not go with invite. */
    FOUR_RIGHTS(null),
    ADMIN_ENGINEER(null),
    ADMIN_JOB(null);

    /** Why it is not signed in. */
    final @Nullable String code;

    Caller(@Nullable String code) {
      this.code = code;
    }

    String principal() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * In the target and the body, {@code $} and a word in capitals stand for what the test fills in.
   *
   * @param body null for a GET
   * @param allowed they get 200, and the rest are refused
   */
  record Row(String target, @Nullable String body, Set<Caller> allowed) {
    String path() {
      return target.split("\\?", 2)[0];
    }

    /** The status and the code. */
    String expected(Caller caller) {
      if (allowed.contains(caller)) {
        // The lab has no provider and no requests. IdentityIT and ChangeWindowsIT have the rest.
        return switch (path()) {
          case "/v1/sso/attempts", "/v1/sso/proofs" -> "503 no_sso";
          case "/v1/emergency/challenges" -> "401 not_cut"; // EmergencyIT has the cut.
          case "/v1/emergency/sign-ins" -> "400 invalid";
          case "/v1/emergency/extensions" -> "401 not_cut";
          case "/console/token" -> "400 invalid"; // ConsoleIT asks about real tokens.
          case "/v1/role-requests" -> "403 no_role";
          case "/v1/approvals", "/v1/denials", "/v1/reverts" -> "404 unknown_subject";
          default -> "200";
        };
      }
      if (allowed.contains(INVITATION) && caller != Caller.NOBODY) {
        return "401 bad_invitation";
      }
      if (caller.code != null) {
        return "401 " + caller.code;
      }
      return path().equals("/v1/tokens") ? "403 no_role" : "403 not_admin";
    }
  }

  private static final Set<Caller> ANYONE = EnumSet.allOf(Caller.class);
  private static final Set<Caller> SIGNED_IN = EnumSet.range(Caller.DEMOTED, ADMIN_JOB);
  private static final Set<Caller> ADMINS = adminsAnd();
  private static final Set<Caller> READERS = adminsAnd(AUDITOR, FOUR_RIGHTS);
  private static final Set<Caller> LOCK_READERS = adminsAnd(AUDITOR, UNLOCKER, FOUR_RIGHTS);
  private static final Set<Caller> RESPONDERS = adminsAnd(RESPONDER, FOUR_RIGHTS);
  private static final Set<Caller> SYNCS = adminsAnd(SYNC);

  private static final String DEVICE =
      "'devices': [{'name': 'synced', 'address': '192.0.2.77', 'platform': 'ios', 'region': 'west', 'secret': '$ID'}]";
  private static final String GRANT =
      "'grants': [{'name': 'more', 'principal_groups': ['x'], 'device_groups': ['*'], 'role': 'operator'}]";
  private static final String OTHERS_TOKEN =
      "{'kind': 'revoke', 'token': 'token:0000000000000001:target:r1'}";

  static final List<Row> ROWS =
      List.of(
          get("/healthz", ANYONE),
          get("/readyz", ANYONE),
          get("/metrics", ANYONE),
          get("/v1/status", ANYONE),
          new Row("/v1/sign-ins", "{'key': '$KEY'}", ANYONE),
          new Row("/v1/sso/attempts", "{'redirect_uri': 'http://127.0.0.1:1/callback'}", ANYONE),
          new Row("/v1/sso/proofs", "{'attempt': 'a', 'response': 'b'}", ANYONE),
          new Row("/v1/emergency/challenges", "{'user': 'target'}", ANYONE),
          new Row("/v1/emergency/sign-ins", "{'user': 'target', 'signature': 'none'}", ANYONE),
          new Row(
              "/v1/emergency/extensions",
              "{'request_id': '$ID', 'duration': '1h', 'reason': 'r'}",
              Set.of(ADMIN_ENGINEER)),
          get("/v1/cluster", SIGNED_IN),
          get("/console/reach?index=1", SIGNED_IN),
          new Row("/console/token", "{'token': 'none'}", SIGNED_IN),
          new Row("/console/devices", "{'devices': []}", SIGNED_IN),
          get("/v1/homes?region=west", SIGNED_IN),
          get("/v1/whoami", SIGNED_IN),
          get("/v1/requests", SIGNED_IN),
          new Row(
              "/v1/role-requests",
              "{'request_id': '$ID', 'role': 'operator', 'devices': ['west-ios-0'], 'duration': '1h', 'reason': 'r'}",
              SIGNED_IN),
          new Row("/v1/approvals", "{'request_id': '$ID', 'id': 'operator'}", SIGNED_IN),
          new Row("/v1/denials", "{'request_id': '$ID', 'id': 'operator'}", SIGNED_IN),
          get("/v1/own-logins", SIGNED_IN),
          get("/v1/access", SIGNED_IN),
          get("/v1/access?principal=$SELF", SIGNED_IN),
          new Row("/v1/tokens", "{'device': 'west-ios-0'}", without(SIGNED_IN, SYNC)),
          get("/v1/access?principal=target", READERS),
          get("/v1/access?device=west-ios-0", READERS),
          get("/v1/principals", READERS),
          get("/v1/principals?name=$SELF", READERS),
          get("/v1/devices", adminsAnd(AUDITOR, FOUR_RIGHTS, SYNC)),
          get("/v1/roles", READERS),
          get("/v1/upstreams", READERS),
          get("/v1/platforms", adminsAnd(AUDITOR, FOUR_RIGHTS, SYNC)),
          get("/v1/grants?snapshot=new", READERS),
          get("/v1/locked", LOCK_READERS),
          get("/v1/locks?principal=target", LOCK_READERS),
          get("/v1/local-locks", adminsAnd(AUDITOR, UNLOCKER, RESPONDER, FOUR_RIGHTS)),
          get("/v1/logins", READERS),
          get("/v1/retired-names", READERS),
          get("/v1/audit?user=target&limit=1", READERS),
          new Row(
              "/v1/explanations",
              "{'user': 'target', 'device': 'west-ios-0', 'command': 'reload'}",
              READERS),
          mark("{'kind': 'revoke', 'token': 'token:0000000000000001:$SELF:r1'}", SIGNED_IN),
          mark(OTHERS_TOKEN, RESPONDERS),
          mark(Stream.generate(() -> OTHERS_TOKEN).limit(200).collect(joining(",")), RESPONDERS),
          mark("{'kind': 'revoke', 'principal': 'target'}", RESPONDERS),
          mark("{'kind': 'revoke', 'key': '$SPARE'}", RESPONDERS),
          mark("{'kind': 'revoke', 'principal': 'other-admin'}", ADMINS),
          mark("{'kind': 'revoke', 'sign_in': 'sign-in:0000000000000001:other-admin'}", ADMINS),
          new Row(
              "/v1/local-marks",
              "{'request_id': '$ID', 'marks': [{'kind': 'lock', 'principal': 'target'}]}",
              RESPONDERS),
          mark("{'kind': 'lock', 'principal': 'target'}", RESPONDERS),
          mark("{'kind': 'lock', 'principal': 'other-admin'}", RESPONDERS),
          mark("{'kind': 'lock', 'device': 'east-ios-0'}", RESPONDERS),
          change("'remove': {'devices': ['east-ios-0']}, 'dry_run': true", ADMINS),
          mark("{'kind': 'unlock', 'principal': 'target'}", adminsAnd(UNLOCKER, FOUR_RIGHTS)),
          mark("{'kind': 'unlock', 'principal': 'other-admin'}", ADMINS),
          mark("{'kind': 'unlock', 'principal': '$SELF'}", ADMINS),
          mark("{'kind': 'unlock', 'device': 'east-ios-0'}", ADMINS),
          change(DEVICE, SYNCS),
          change(DEVICE + ", 'prune': ['devices'], 'dry_run': true", SYNCS),
          change("'remove': {'devices': ['synced']}", SYNCS),
          change(DEVICE + ", " + GRANT, ADMINS),
          change("'platforms': [{'name': 'more', 'like': 'ios'}]", ADMINS),
          change(GRANT + ", 'prune': ['grants'], 'dry_run': true", ADMINS),
          change("'roles': [{'name': 'more', 'privilege': 15, 'rules': []}]", ADMINS),
          change(
              "'principals': [{'name': '$SELF', 'kind': '$KIND', 'admin': true, 'groups': ['operator']}]",
              ADMINS),
          change("'remove': {'grants': ['more']}", ADMINS),
          change(
              "'principals': [{'name': 'people', 'kind': 'job', 'admin_rights': ['sync']}]",
              ADMINS),
          new Row("/v1/syncs", "{'request_id': '$ID', 'job': 'people', 'people': []}", ADMINS),
          new Row("/v1/reverts", "{'request_id': '$ID', 'index': 1000000000}", ADMINS),
          new Row("/v1/reseals", "{'request_id': '$ID'}", ADMINS),
          new Row("/v1/backups", "{}", ADMINS),
          get("/v1/backup-pieces?backup=$BACKUP&piece=0", ADMINS),
          new Row("/v1/upgrades", "{}", ADMINS),
          new Row("/v1/drains", "{'region': 'west', 'to': 'west'}", ADMINS),
          new Row(
              "/v1/closed-names", "{'request_id': '$ID', 'subjects': ['era'], 'seen': 1}", ADMINS),
          new Row(
              "/v1/growths",
              "{'region': 'west', 'shards': [[$MEMBER, $MEMBER, $MEMBER]]}"
                  .replace("$MEMBER", "{'address': {'host': '127.0.0.1', 'port': 7400}}"),
              ADMINS),
          new Row(
              "/v1/closed-lines",
              "{'line': {'device': 'west-ios-0', 'user': 'target', 'protocol': 'tacacs', 'port': 'tty1'}}",
              ADMINS),
          new Row("/v1/invitations", "{'user': 'target'}", adminsAnd(INVITER, FOUR_RIGHTS)),
          new Row("/v1/invitations", "{'user': 'beyond-reach'}", ADMINS),
          new Row("/v1/invitations", "{'user': 'other-admin'}", ADMINS),
          get("/v1/invitation", Set.of(INVITATION)),
          new Row(
              "/v1/enrolments",
              "{'request_id': '$ID', 'password': 'a long password', 'totp_secret': '$SECRET', 'code': '$CODE'}",
              Set.of(INVITATION)));

  private CallTable() {}

  static List<String> paths() {
    return ROWS.stream().map(Row::path).distinct().toList();
  }

  private static Row get(String target, Set<Caller> allowed) {
    return new Row(target, null, allowed);
  }

  /** The callers sign in before the locks are made, so an unlock must say that it has seen them. */
  private static Row mark(String marks, Set<Caller> allowed) {
    String id = marks.contains("'unlock'") ? DatedIds.of("$ID", Integer.MAX_VALUE) : "$ID";
    return new Row("/v1/marks", "{'request_id': '" + id + "', 'marks': [" + marks + "]}", allowed);
  }

  private static Row change(String fields, Set<Caller> allowed) {
    return new Row("/v1/changes", "{'request_id': '$ID', " + fields + "}", allowed);
  }

  private static Set<Caller> adminsAnd(Caller... others) {
    Set<Caller> all = EnumSet.of(ADMIN_ENGINEER, ADMIN_JOB);
    all.addAll(List.of(others));
    return all;
  }

  private static Set<Caller> without(Set<Caller> callers, Caller one) {
    Set<Caller> rest = EnumSet.copyOf(callers);
    rest.remove(one);
    return rest;
  }
}
