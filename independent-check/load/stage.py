"""What the stories of one load process share."""

import random
import time

from clients.api import SignIn, new_request_id
from clients.devices import DIALECTS
from cluster.users import Users
from record import YES

AWAY_SHARE = 0.15


class Stage(Users):
    """Each process has its own engineers, and three jobs and a device that only it marks by name."""

    def __init__(self, fleet, calls_file, proxy, number, plan, ends_at):
        super().__init__(fleet, calls_file, proxy)
        self._ends_at, processes = ends_at, plan.processes
        self.plan = plan
        self.engineers = fleet.engineers[number::processes]
        own_jobs, self.jobs = fleet.jobs[: 3 * processes], fleet.jobs[3 * processes :]
        self.marked_job, self.regrouped_job, self.leaked_job = own_jobs[number::processes]
        asking = [device for device in fleet.devices if DIALECTS[device.platform].asks_per_command]
        marked = random.Random(0).sample(asking, processes)
        self.marked_device = marked[number]
        self.any_devices = [device for device in fleet.devices if device not in marked]
        self.asking_devices = [device for device in asking if device not in marked]
        self._kept = {}
        self.watched = []  # (sign-in, login) that are asked about until the run ends

    @property
    def ends_at(self):
        return self._ends_at.value

    @property
    def running(self):
        return time.time() < self.ends_at

    def sleep(self, seconds):
        """Returns false, early, if the run ends first."""
        wake = time.time() + seconds
        while (left := min(wake, self.ends_at) - time.time()) > 0:
            time.sleep(min(left, 1))
        return self.running

    def server_for(self, device, rng):
        """Mostly one at the device's home."""
        away = rng.random() < AWAY_SHARE
        return rng.choice(self.fleet.servers if away else self.fleet.servers_in(device.region))

    def servers_for(self, device, rng) -> list:
        """The servers that a device tries in turn."""
        first = self.server_for(device, rng)
        others = [each for each in self.fleet.servers_in(device.region) if each != first]
        return [first, *rng.sample(others, min(2, len(others)))]

    def kept_sign_in(self, server, job) -> SignIn | None:
        """One for each job and region, which no story revokes."""
        if not self._kept.get((server.region, job)):
            self._kept[server.region, job] = self.api.key_sign_in(server, job)[1]
        return self._kept[server.region, job]

    def job_token(self, server, job, device):
        """A token minted with a new sign-in, or None."""
        _, sign_in = self.api.key_sign_in(server, job)
        return sign_in and self.api.mint(server, sign_in, device)[1]

    def job_login(self, job, device, rng):
        """A new sign-in and a login made with it, or None. Its shell is open, and stays so."""
        server = rng.choice(self.fleet.servers_in(device.region))
        _, sign_in = self.api.key_sign_in(server, job)
        login = sign_in and self.log_in(server, sign_in, device)
        if login and login.dialect.shell:
            self.devices.open_shell(server, login)
        if login and rng.random() < 0.8:
            self.devices.account(server, login, "start")
        return login and (sign_in, login)

    def save(self, marks, rng, request_id=None, servers=None, **extra):
        def attempt(server, same_id):
            return self.api.mark(server, self.admin, marks, same_id, **extra)

        return self.until_saved(attempt, rng, request_id, servers)

    def apply(self, records, rng, request_id=None, noted=()):
        def attempt(server, same_id):
            return self.api.apply(server, self.admin, records, same_id, noted)

        return self.until_saved(attempt, rng, request_id)

    def until_saved(self, attempt, rng, request_id=None, servers=None):
        """Repeats one change, through any server, until it is saved. Returns that call, or None."""
        request_id = request_id or new_request_id()
        while time.time() < self.ends_at + 10:
            call = attempt(rng.choice(servers or self.fleet.servers), request_id)
            if call.answer == YES:
                return call
            time.sleep(0.3)
        return None
