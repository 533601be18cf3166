"""What people, jobs and operators ask over HTTPS. Calls are recorded."""

import copy
import hashlib
import re
import secrets
import subprocess
from collections import defaultdict, namedtuple
from pathlib import Path

from clients import names, totp
from clients.errors import Garbled
from clients.https import Https
from clients.recording import recorded
from record import NO, UNDECIDED, YES, Call, Labelled

ANSWERS = {200: YES, 401: NO, 403: NO, 429: UNDECIDED, 503: UNDECIDED}
OUTCOMES = {(200, "saved"): YES, (503, "refused"): NO, (504, "unknown"): UNDECIDED, (409, None): NO}
# A revert first looks its change up, and may be refused before there is anything to save.
REVERT_OUTCOMES = OUTCOMES | {(status, None): NO for status in (400, 404, 503)}
MEMBER_AT_WORK = ("leader", "follower")
MOST_OF_A_KIND = 256  # an edit of more records counts as one of them all
TOKEN_SHAPE = re.compile("[A-Za-z][A-Za-z0-9]{0,24}")

SignIn = namedtuple("SignIn", "id user credential emergency", defaults=[False])
Token = namedtuple("Token", "id user name device password")


def new_request_id():
    return secrets.token_hex(16)


def is_at_work(report):
    return report.get("state") in MEMBER_AT_WORK


def _named_in(records: dict) -> tuple:
    by_kind: dict[str, list[str]] = defaultdict(list)
    for kind, some in records.items():
        if isinstance(some, list):
            by_kind[kind] += [each["name"] for each in some]
    for kind, some in records.get("remove", {}).items():
        by_kind[kind] += some
    return tuple(
        (kind, name)
        for kind, some in by_kind.items()
        for name in (some if len(some) <= MOST_OF_A_KIND else [""])
    )


class Api:
    """A method that can yield a credential returns its Call, and the credential or None."""

    def __init__(self, ca_file, writer, source=None):
        self._https = Https(ca_file, source)
        self._writer = writer

    def labelled(self, **facts: object) -> "Api":
        """The same connections, with these fields in each call's record."""
        api = copy.copy(self)
        api._writer = Labelled(self._writer, **facts)
        return api

    def key_sign_in(self, server, job):
        return self._sign_in("key_sign_in", server, job.name, {"key": job.key})

    def signed_challenge(self, server, engineer, key_file: Path) -> dict | None:
        """The body of an emergency sign-in, if the server gives a challenge."""
        asked = {"user": engineer.name}
        with recorded(self._writer, "challenge", server, **asked) as call:
            challenge = self._ask(call, server, "/v1/emergency/challenges", asked).get("challenge")
        if call.answer != YES:
            return None
        sign = ["ssh-keygen", "-q", "-Y", "sign", "-n", "latchkey-emergency", "-f", str(key_file)]
        signature = subprocess.check_output(sign, input=challenge, text=True)
        return asked | dict(password=engineer.password, challenge=challenge, signature=signature)

    def emergency_sign_in(self, server, body: dict) -> tuple[Call, SignIn | None]:
        """Each showing of one signature has the same `request`."""
        request = hashlib.sha256(body["signature"].encode()).hexdigest()[:16]
        return self._sign_in("emergency_sign_in", server, body["user"], body, request=request)

    def extend(self, server, sign_in: SignIn, seconds: int) -> Call:
        body = {"request_id": new_request_id(), "duration": f"{seconds}s", "reason": "a check"}
        facts = {"user": sign_in.user, "sign_in": sign_in.id, "request": body["request_id"]}
        with recorded(self._writer, "extend", server, seconds=seconds, **facts) as call:
            answers = ANSWERS | {504: UNDECIDED}
            reply = self._ask(call, server, "/v1/emergency/extensions", body, sign_in, answers)
            call.text = reply.get("state", "")
        return call

    def lock_here(self, server, admin_key: str, principal: str) -> Call:
        body = {"request_id": new_request_id(), "marks": [{"kind": "lock", "principal": principal}]}
        with recorded(self._writer, "lock_here", server, user=principal) as call:
            status, reply = self._https.send(server.api, "/v1/local-marks", body, admin_key)
            call.answer, call.reason = YES if status == 200 else UNDECIDED, reply.get("code", "")
        return call

    def code_sign_in(self, server, engineer, step, request_id=None):
        """Step 0 sends a wrong code."""
        secret = engineer.totp_secret
        body = {
            "user": engineer.name,
            "password": engineer.password,
            "code": totp.code(secret, step) if step else totp.wrong_code(secret),
            "request_id": request_id or new_request_id(),
        }
        facts = {"step": step, "request": body["request_id"]}
        return self._sign_in("code_sign_in", server, engineer.name, body, **facts)

    def mint(self, server, sign_in, device):
        token = None
        facts = {"user": sign_in.user, "sign_in": sign_in.id, "device": device.name}
        with recorded(self._writer, "mint", server, **facts) as call:
            reply = self._ask(call, server, "/v1/tokens", {"device": device.name}, sign_in)
            if call.answer == YES:
                name = reply["user"]
                is_theirs = names.may_be_given(
                    name, sign_in.user, device.platform, sign_in.emergency
                )
                if not TOKEN_SHAPE.fullmatch(reply["token"]) or not is_theirs:
                    raise Garbled("a token of the wrong shape, or a name that is not the user's")
                call.token, call.name = reply["id"], "" if name == sign_in.user else name
                token = Token(reply["id"], sign_in.user, name, device, reply["token"])
        return call, token

    def mark(self, server, admin, marks, request_id=None, **extra):
        """Each mark is (kind, subject type, subject), and gets the `extra` fields."""
        body = {"marks": [{"kind": kind, field: name, **extra} for kind, field, name in marks]}
        return self._change(server, admin, "/v1/marks", body, request_id, marks)

    def revoke_key(self, server, admin, job, key_id, request_id):
        """A job has one key, so the record names the key by its job."""
        body = {"marks": [{"kind": "revoke", "key": key_id}]}
        noted = [("revoke", "key", job.name)]
        return self._change(server, admin, "/v1/marks", body, request_id, noted)

    def apply(self, server, admin, records, request_id=None, noted=()):
        """`noted` tells the checker what the change does, in the form of marks."""
        named = _named_in(records)
        return self._change(server, admin, "/v1/changes", records, request_id, noted, named)

    def revert(self, server, admin: SignIn, change: Call, request_id=None, noted=()) -> Call:
        """Undoes what this call saved."""
        facts = request_id, noted, change.records, REVERT_OUTCOMES
        api = self.labelled(text="revert")
        return api._change(server, admin, "/v1/reverts", {"index": change.index}, *facts)

    def close(self, server, admin: SignIn, subjects: list[str], seen: int | None = None) -> Call:
        """Brings plain names back, by default as they are listed now."""
        seen = seen or self.send(server, "/v1/retired-names", None, admin.credential)[1].get("seen")
        body = {"subjects": subjects, "seen": seen}
        return self._change(server, admin, "/v1/closed-names", body, None, ())

    def close_revoked_lines(self, server, admin: SignIn, principal: str) -> None:
        """Vouches that the revoked shells which keep its plain name retired have all ended."""
        after = ""
        while after is not None:
            path = f"/v1/logins?principal={principal}&limit=1000" + (after and f"&after={after}")
            page = self.send(server, path, None, admin.credential)[1]
            for row in page.get("logins", []) + page.get("unnamed", []):
                if row.get("stops_a_close"):
                    self.send(server, "/v1/closed-lines", {"line": row["line"]}, admin.credential)
            after = page.get("next")

    def probe(self, server, sign_in, device_name, request_id):
        """Asks for a token, only to learn whether the device that this change adds is known."""
        with recorded(self._writer, "probe", server, text=device_name, request=request_id) as call:
            self._ask(call, server, "/v1/tokens", {"device": device_name}, sign_in)
        return call

    def look_up(self, server, admin: SignIn, token: Token, request: str) -> Call:
        """Notes the state in which a whole listing shows this token's login, if it does."""
        path = f"/v1/logins?principal={token.user}&device={token.device.name}&limit=1000"
        facts = {"user": token.user, "device": token.device.name, "token": token.id}
        with recorded(self._writer, "list", server, request=request, **facts) as call:
            page = self._ask(call, server, path, None, admin)
            if page.get("unanswered") or page.get("next"):
                call.answer = UNDECIDED
            states = (row["state"] for row in page.get("logins", ()) if row["token"] == token.id)
            call.text = next(states, "")
        return call

    def send(self, server, path, body=None, bearer=None):
        """Any other request. It is not recorded. Returns the status and the body."""
        return self._https.send(server.api, path, body, bearer)

    def state(self, server):
        """current, cut, unsure or stale; or None."""
        with recorded(self._writer, "status", server) as call:
            reply = self._ask(call, server, "/v1/status")
            call.reason, call.index = reply["state"], reply["mark_index"]
        return call.reason if call.answer == YES else None

    def processes(self, server, admin):
        """What this server reports of each process that it knows, by id."""
        reports = {}
        with recorded(self._writer, "members", server) as call:
            regions = self._ask(call, server, "/v1/cluster", None, admin).get("regions", [])
            reports = {each["id"]: each for region in regions for each in region["processes"]}
            call.text = " ".join(each for each in reports if is_at_work(reports[each]))
        return reports

    def _sign_in(self, op, server, user, body, **facts):
        sign_in, emergency = None, op == "emergency_sign_in"
        path = "/v1/emergency/sign-ins" if emergency else "/v1/sign-ins"
        with recorded(self._writer, op, server, user=user, **facts) as call:
            reply = self._ask(call, server, path, body)
            if call.answer == YES:
                call.sign_in = reply["id"]
                sign_in = SignIn(reply["id"], user, reply["credential"], emergency)
        return call, sign_in

    def _change(self, server, admin, path, body, request_id, marks, records=(), outcomes=OUTCOMES):
        request_id = request_id or new_request_id()
        body = {"request_id": request_id, **body}
        facts = {"request": request_id, "marks": marks, "records": records}
        with recorded(self._writer, "change", server, **facts) as call:
            status, reply = self._https.send(server.api, path, body, admin.credential)
            if (status, reply.get("outcome")) not in outcomes:
                raise Garbled(f"{status} {reply}")
            call.answer = outcomes[status, reply.get("outcome")]
            call.reason, call.detail = reply.get("code", ""), reply.get("detail", "")
            call.index = reply.get("index") or 0
        return call

    def _ask(self, call, server, path, body=None, sign_in=None, answers=ANSWERS):
        status, reply = self._https.send(server.api, path, body, sign_in and sign_in.credential)
        if status not in answers:
            raise Garbled(f"{status} {reply}")
        call.answer, call.reason = answers[status], reply.get("code", "")
        return reply
