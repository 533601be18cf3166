"""Which changes were saved, and which calls each one surely or possibly killed."""

import collections
import math

from record import NO, UNSENT, YES, Call

# What stops each request while it stands: (kind, subject type), and the kind that releases it.
NO_ROLE = ("withdraw", "principal", "grant")
BLOCKS = {
    "key_sign_in": [("lock", "principal", "unlock"), ("revoke", "key", None)],
    "mint": [("lock", "device", "unlock"), NO_ROLE],
    "redeem": [NO_ROLE],
    "exec": [NO_ROLE],
    "command": [NO_ROLE, ("veto", "command", "lift")],
}
KILLING_KINDS = ("revoke", "lock", "logout")
MARK_KINDS = (*KILLING_KINDS, "unlock")


def typed_by(user: str, command: str) -> str:
    """The subject under which a change notes a `deny_always` rule, or the end of one."""
    return f"{user}: {command}"


class Change:
    """Every attempt with one request id, in the order sent."""

    def __init__(self, attempts):
        self.attempts = attempts
        self.marks = [tuple(mark) for mark in attempts[0].marks]
        self.sent = attempts[0].sent
        self.saves = [call for call in attempts if call.answer == YES]
        self.saved = min((call.got for call in self.saves), default=math.inf)
        self.refused = all(call.answer in (NO, UNSENT) for call in attempts)
        self.ended = self.saved if self.saves else max(call.got for call in attempts)
        self.revokes = all(kind != "logout" for kind, _, _ in self.marks)
        self.edits_estate = not any(kind in MARK_KINDS for kind, _, _ in self.marks)
        self.records = attempts[0].records

    def meets(self, other) -> bool:
        return any(
            kind == its_kind and (name == its_name or "" in (name, its_name))
            for kind, name in self.records
            for its_kind, its_name in other.records
        )


class Marks:
    def __init__(self, history):
        self._history = history
        self.changes = [Change(attempts) for attempts in history.copies("change").values()]
        self._by_mark = collections.defaultdict(list)
        for change in self.changes:
            for mark in change.marks:
                self._by_mark[mark].append(change)

    def bearing(self, *marks: tuple) -> list[Change]:
        return [change for mark in marks for change in self._by_mark.get(mark, ())]

    def naming(self, call):
        """Each change that names something the call rests on, with the call that issued that.

        The second is None where age does not matter: a mark on an id kills just that one.
        """
        mint = self._history.mints.get(call.token) if call.op != "mint" else None
        sign_in_id = mint.sign_in if mint else call.sign_in
        sign_in = self._history.sign_ins.get(sign_in_id)
        subjects = [("sign_in", sign_in_id, None), ("principal", call.user, sign_in)]
        subjects += [("key", call.user, None)]
        if mint:
            subjects += [("token", call.token, None), ("device", call.device, mint)]
        for field, name, issued in subjects:
            for kind in KILLING_KINDS:
                for change in self._by_mark.get((kind, field, name), ()):
                    yield change, issued

    def killer(self, call):
        """The first saved change that surely killed what this call shows, or None."""
        sure = [
            change
            for change, issued in self.naming(call)
            if change.saves and (issued is None or issued.got < change.sent)
        ]
        return min(sure, key=lambda change: change.saved, default=None)

    def is_surely_revoked(self, login: Call, call: Call) -> bool:
        """Whether the call was sent past the deadline of a revocation of this other login."""
        change = self.killer(login)
        return bool(change) and change.revokes and call.sent > self.known_by(call, change.saved)

    def may_have_killed(self, call: Call) -> bool:
        """A server that lags a mark may still issue something that the mark then kills."""
        return any(
            not change.refused
            and change.sent < call.got
            and (issued is None or issued.sent < self.known_by(issued, change.saved))
            for change, issued in self.naming(call)
        )

    def blocks(self, call):
        """Each change that stops such a call while it stands, with its release or None."""
        for kind, field, releasing in BLOCKS[call.op]:
            name = {"device": call.device, "command": typed_by(call.user, call.text)}.get(
                field, call.user
            )
            releases = self.bearing((releasing, field, name))
            for block in self.bearing((kind, field, name)):
                yield block, next((each for each in releases if each.sent > block.sent), None)

    def may_be_blocked(self, call):
        asked = self._history.asked_at(call)
        return any(
            not block.refused
            and block.sent < call.got
            and (not release or asked < self.known_by(call, release.saved))
            for block, release in self.blocks(call)
        )

    def overtakings(self, call):
        """How often other edits of the same records may have overtaken this attempt.

        Edits that ended before it was sent, but that its server may have lacked, count once.
        """
        edits = {each.attempts[0].request: each for each in self.changes if each.edits_estate}
        if not (own := edits.pop(call.request, None)):
            return 0
        rivals = [each for each in edits.values() if not each.refused and each.sent < call.got]
        rivals = [each for each in rivals if each.meets(own)]
        earlier = [each for each in rivals if each.ended < call.sent]
        lagged = any(call.sent < self.known_by(call, each.ended) for each in earlier)
        return len(rivals) - len(earlier) + lagged

    def known_by(self, call, saved):
        regions = {self._history.region(call), self._history.home(call)}
        return max(self._history.timeline.deadline(region, saved) for region in regions)
