"""The clients of one cluster, and the few-step errands that loads, faults and scenarios share."""

import concurrent.futures
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator

from clients.api import Api, is_at_work
from clients.devices import Devices, Use
from clients.errors import Unsent
from cluster.fleet import Server
from record import NO, YES, Call, Writer


def at_once(action, items):
    """Calls `action` on each item at the same instant, and returns the results in order."""
    if len(items) == 1:
        return [action(items[0])]
    barrier = threading.Barrier(len(items))

    def released(item):
        barrier.wait()
        return action(item)

    with concurrent.futures.ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(released, items))


def poll(attempt, patience_s, gap_s=0.1):
    """Returns the first true result of `attempt`, or None when patience runs out."""
    deadline = time.time() + patience_s
    while not (result := attempt()):
        if time.time() > deadline:
            return None
        time.sleep(gap_s)
    return result


class Users:
    def __init__(self, fleet, calls_file, proxy=False):
        self.writer = Writer(calls_file)
        self.fleet = fleet
        self.api = Api(fleet.ca, self.writer)
        self.devices = Devices(self.writer, proxy)
        self.sign_in_as_admin()

    def sign_in_as_admin(self):
        attempts = (
            self.api.key_sign_in(server, self.fleet.admin)[1] for server in self.fleet.servers
        )
        self.admin = next(filter(None, attempts), None)
        if not self.admin:
            raise RuntimeError("no server lets the admin sign in")

    def log_in(self, server, sign_in, device, **how):
        """Mints and redeems. Returns the login's Use, or None."""
        _, token = self.api.mint(server, sign_in, device)
        use = token and Use(token, **how)
        return use if use and self.devices.redeem(server, use).answer == YES else None

    def ask_in_turn(self, ask: Callable[[Server], Call], servers: list[Server]) -> Call:
        """As a device does: the same request to its next server, until one decides."""
        for server in servers:
            call = ask(server)
            if call.answer in (YES, NO):
                break
        return call

    def key_id(self, server, job):
        """The id of the key with which this job opened a login, or None."""
        path = f"/v1/logins?principal={job.name}"
        try:
            _, page = self.api.send(server, path, None, self.admin.credential)
        except (OSError, Unsent):
            return None
        return next((login["key"] for login in page.get("logins", ())), None)

    def audit_records(self, event: str) -> Iterator[dict]:
        query = {"event": event, "limit": 10_000}
        while True:
            path = f"/v1/audit?{urllib.parse.urlencode(query)}"
            status, page = self.api.send(self.fleet.servers[0], path, None, self.admin.credential)
            if status != 200 or page.get("unanswered"):
                raise RuntimeError(f"the audit log is not whole: {status} {page.get('unanswered')}")
            yield from page["records"]
            if not page.get("next"):
                return
            query["after"] = page["next"]

    def member_report(self, member):
        """What its own region's servers say of it, or, if they have no lease, what others say."""
        for server in sorted(self.fleet.servers, key=lambda each: each.region != member.region):
            if report := self.api.processes(server, self.admin).get(member.id):
                return report
        return {"state": "unreachable"}

    def is_at_work(self, member):
        return is_at_work(self.member_report(member))

    def leader(self, members):
        return next((m for m in members if self.member_report(m)["state"] == "leader"), None)
