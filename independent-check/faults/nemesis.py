"""Four lanes of faults that overlap freely: the network, the directory, the stores, the servers.

A lane begins its next fault only when the last one's processes are back at work. So a group
never has two members that have lost a disk, which is what the design assumes.
"""

import contextlib
import functools
import itertools
import math
import random
import threading
import time

from checker.recovery import PATIENCE_S
from checker.timeline import STORE_ELECTION_S
from cluster import disks
from cluster.users import at_once, poll
from record import Fault

WARM_UP_S, FIRST_CUT_S, QUIET_S = 6, 18, 8
LONGEST_CEILING_TO_OUTLAST_S = 60
HANDICAPS = {
    "slow_disk": [["--sync-ms", "450"], ["--sync-ms=-1"]],
    "isolate": [
        ["--from", whom] + ["--one-way"] * one_way
        for whom in ("servers", "peers", "all")
        for one_way in (False, True)
    ],
    "starve": [["--cpu-share", "0.05"]],
}
MEMBER_FAULTS = ["kill", "reboot", "pause", "wipe", "rollback", *HANDICAPS]
SNAPSHOT_FAULTS = ["delete_snapshots", "replay_snapshots", "damage_snapshots"]
SERVER_FAULTS = ["kill", "pause", "isolate", *SNAPSHOT_FAULTS]
LONE_FAULTS = ["slow_disk", "isolate", "pause", "starve", "kill"]
LONE_SHARE, LONE_HOLD_S = 0.2, 5


class Nemesis:
    def __init__(self, lab, users, writer, plan):
        self._lab, self._fleet, self._users = lab, lab.fleet, users
        self._writer = writer
        self._ceiling_s = plan.ceiling_s
        self._stale_s = 30 if plan.features else 8  # long enough for extensions to begin and end
        self._turn = threading.Lock() if plan.gentle else contextlib.nullcontext()
        self._old_snapshots = {}

    def run(self, seed, until):
        """Opens with a cut and some lone faults, so that P10 and P12 have nothing to excuse them."""
        lone_s = LONE_SHARE * (until - time.time())
        time.sleep(WARM_UP_S)
        self._old_snapshots = {each: disks.copy(each.snapshot_dir) for each in self._fleet.servers}
        self._cut(random.Random(seed).choice(self._fleet.regions), FIRST_CUT_S)
        time.sleep(QUIET_S)
        self._one_at_a_time(random.Random(f"{seed} alone"), time.time() + lone_s)
        cuts = ["cut", "cut_link", "cut_one_way"]
        if self._ceiling_s <= LONGEST_CEILING_TO_OUTLAST_S:
            cuts.append("cut_past_ceiling")
        network_is_done = threading.Event()

        def network() -> None:
            """However slow the machine, every kind of cut is dealt."""
            try:
                turns = itertools.count()
                lane = self._network_fault, cuts, (4, 14)
                _deal(seed, lambda: next(turns) >= len(cuts) and time.time() > until, *lane)
            finally:
                network_is_done.set()

        lanes = [
            (self._directory_fault, MEMBER_FAULTS, (4, 12)),
            (self._store_fault, MEMBER_FAULTS, (1, 6)),
            (self._server_fault, SERVER_FAULTS, (2, 8)),
        ]
        others = [functools.partial(_deal, seed, network_is_done.is_set, *lane) for lane in lanes]
        at_once(lambda lane: lane(), [network, *others])

    def _one_at_a_time(self, rng: random.Random, until: float) -> None:
        """Each on a store's leader, while one server elsewhere is cut off from the cluster."""
        for kind in itertools.cycle(LONE_FAULTS):
            region, elsewhere = rng.sample(self._fleet.regions, 2)
            group, server = self._fleet.shards[region][0], self._fleet.servers_in(elsewhere)[0]
            faults = [
                lambda: self._member_fault(rng, kind, group, leader_share=1),
                lambda: self._handicap(server, "isolate", ["--from", "all"], LONE_HOLD_S),
            ]
            at_once(lambda fault: fault(), faults)
            if time.time() > until:
                return
            time.sleep(STORE_ELECTION_S)

    def _network_fault(self, rng, kind):
        region, peer = rng.sample(self._fleet.regions, 2)
        hold_s = rng.uniform(4, 16)
        if kind == "cut":
            self._cut(region, hold_s)
        elif kind == "cut_past_ceiling":
            self._cut(region, self._ceiling_s + self._stale_s)
        else:
            link = [region, "--peer", peer]
            one_way = ["--one-way"] if kind == "cut_one_way" else []
            times = _hold(
                lambda: self._lab.cut(*link, *one_way), hold_s, lambda: self._lab.heal(*link)
            )
            self._writer.write(Fault("cut_link", [region, peer], *times))

    def _cut(self, region, hold_s):
        times = _hold(lambda: self._lab.cut(region), hold_s, lambda: self._lab.heal(region))
        self._writer.write(Fault("cut", [region], *times))

    def _directory_fault(self, rng, kind):
        with self._turn:
            self._member_fault(rng, kind, list(self._fleet.directories.values()))

    def _store_fault(self, rng, kind):
        shards = self._fleet.shards[rng.choice(self._fleet.regions)]
        with self._turn:
            self._member_fault(rng, kind, rng.choice(shards))

    def _member_fault(self, rng, kind, group, leader_share=0.6):
        member, wants_leader = rng.choice(group), rng.random() < leader_share
        member = (wants_leader and self._users.leader(group)) or member
        files = {}
        if kind == "rollback":
            self._pause([member], 0, lambda: files.update(disks.copy(member.data_dir)))
            time.sleep(rng.uniform(2, 6))

        def strike():
            self._lab.kill(member, reboot=kind != "kill")
            if kind in ("wipe", "rollback"):
                disks.restore(member.data_dir, files)

        if kind == "pause":
            self._pause([member], rng.uniform(1, 8))
        elif kind in HANDICAPS:
            self._handicap(member, kind, rng.choice(HANDICAPS[kind]), rng.uniform(3, 8))
        else:
            times = _hold(strike, rng.uniform(0, 3), lambda: self._lab.start(member))
            self._note(kind, [member], times, self._users.is_at_work)

    def _server_fault(self, rng, kind):
        servers = self._fleet.servers_in(rng.choice(self._fleet.regions))
        with self._turn:
            self._strike_servers(rng, kind, rng.choice([servers, [rng.choice(servers)]]))

    def _strike_servers(self, rng: random.Random, kind: str, servers: list) -> None:
        harm_rng = random.Random(rng.getrandbits(64))

        def strike():
            self._lab.kill(*servers)
            for server in servers:
                present = disks.copy(server.snapshot_dir)
                files = {
                    "kill": present,
                    "delete_snapshots": {},
                    "replay_snapshots": self._old_snapshots[server],
                    "damage_snapshots": disks.damaged(present, harm_rng),
                }
                disks.restore(server.snapshot_dir, files[kind])

        if kind == "pause":
            self._pause(servers, rng.uniform(1, 8))
        elif kind == "isolate":
            self._handicap(servers[0], kind, ["--from", "all"], rng.uniform(3, 8))
        else:
            times = _hold(strike, rng.uniform(0, 2), lambda: self._lab.start(*servers))
            self._note(kind, servers, times, self._is_serving)

    def _pause(self, processes, hold_s, meanwhile=lambda: None):
        def strike():
            self._lab.pause(*processes)
            meanwhile()

        times = _hold(strike, hold_s, lambda: self._lab.resume(*processes))
        self._note("pause", processes, times, lambda _: True)

    def _handicap(self, process, kind: str, how: list[str], hold_s: float) -> None:
        def strike() -> None:
            self._lab.handicap(process, kind.replace("_", "-"), *how)

        times = _hold(strike, hold_s, lambda: self._lab.mend(process))
        self._note(kind, [process], times, lambda _: True)

    def _is_serving(self, server):
        return self._users.api.state(server) in ("current", "cut", "stale")

    def _note(self, kind, processes, times, is_back):
        back = poll(lambda: all(map(is_back, processes)), PATIENCE_S, 0.25)
        ids = [process.id for process in processes]
        self._writer.write(Fault(kind, ids, *times, time.time() if back else math.inf))


def _deal(seed, is_over, act, kinds, gap_s):
    """Deals from a shuffled deck, so that even a short run meets every kind."""
    rng = random.Random(f"{seed} {act.__name__}")
    while True:
        for kind in rng.sample(kinds, len(kinds)):
            if is_over():
                return
            time.sleep(rng.uniform(*gap_s))
            act(rng, kind)


def _hold(strike, hold_s, undo):
    """Returns the four times of a Fault."""
    began = time.time()
    strike()
    in_force = time.time()
    time.sleep(hold_s)
    undoing = time.time()
    undo()
    return began, in_force, undoing, time.time()
