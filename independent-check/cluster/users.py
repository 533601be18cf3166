"""The clients of one cluster, and the few-step errands that loads, faults and scenarios share."""

import concurrent.futures
import threading
import time

from clients.api import Api, is_at_work
from clients.devices import Devices, Use
from clients.errors import Unsent
from record import YES, Writer


def at_once(action, items):
    """Calls `action` on each item at the same instant, and returns the results in order."""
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
        writer = Writer(calls_file)
        self.fleet = fleet
        self.api = Api(fleet.ca, writer)
        self.devices = Devices(writer, proxy)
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

    def key_id(self, server, job):
        """The id of the key with which this job opened a login, or None."""
        path = f"/v1/logins?principal={job.name}"
        try:
            _, page = self.api.send(server, path, None, self.admin.credential)
        except (OSError, Unsent):
            return None
        return next((login["key"] for login in page.get("logins", ())), None)

    def member_report(self, member):
        """What the servers of a member's own region say of it."""
        for server in self.fleet.servers_in(member.region):
            if report := self.api.processes(server, self.admin).get(member.id):
                return report
        return {"state": "unreachable"}

    def is_at_work(self, member):
        return is_at_work(self.member_report(member))

    def leader(self, members):
        return next((m for m in members if self.member_report(m)["state"] == "leader"), None)
