"""What the faults allow: when a region was cut or stale, and when a request may go unserved."""

import functools

from checker.spans import Spans, any_two, union
from record import CUTS

DENY_S, DENY_AFTER_HEAL_S = 2, 10  # P6
STORE_ELECTION_S = 5
DIRECTORY_ELECTION_S = 10
SERVER_OPENING_S = 1
LAST_ROUND_S = 2  # how long before a cut its last confirmation may have been sent


class Timeline:
    def __init__(self, run, faults):
        self._run = run
        self.faults = faults
        self.calm_from = max((fault.recovered for fault in faults), default=0) + DENY_AFTER_HEAL_S
        for name in ("down", "restarts", "maybe_stale", "surely_cut", "lag", "outage"):
            setattr(self, name, functools.cache(getattr(self, name)))

    def down(self, process):
        return Spans((f.began, f.recovered + SERVER_OPENING_S) for f in self._on(process))

    def restarts(self, *processes):
        """The moments at which these were started again."""
        faults = [fault for process in processes for fault in self._on(process)]
        return Spans((fault.undoing, fault.undoing) for fault in faults if fault.restarts)

    def surely_cut(self, region):
        cuts = [fault for fault in self.faults if fault.do == "cut" and region in fault.targets]
        return Spans((cut.in_force, cut.undoing) for cut in cuts)

    def surely_stale(self, region):
        return self.surely_cut(region).shifted(self._run.ceiling_s)

    def maybe_stale(self, region):
        """A witness that is down confirms nothing either."""
        unconfirmed = self.lag(region) | self._no_quorum(self._run.shards[region][0])
        return unconfirmed.shifted(self._run.ceiling_s - LAST_ROUND_S)

    def lag(self, region):
        """While the region may lack a directory majority, and P6's time after that."""
        unheard = [self._severed(region, each) | self._silent(each) for each in self._run.shards]
        return any_two(unheard).shifted(0, DENY_AFTER_HEAL_S)

    def deadline(self, region, saved):
        return self.lag(region).end_of(saved + DENY_S) or saved + DENY_S

    def outage(self, server, home, needs_directory):
        """When this server may fail to decide something that lives in region `home`."""
        region = self._run.servers[server]
        spans = self.down(server) | self._store_outage(region) | self._store_outage(home)
        if home != region:
            apart = self._severed(region, home).shifted(0, DENY_AFTER_HEAL_S)
            spans |= apart | self.lag(home).shifted(-DENY_S)
        if needs_directory:
            spans |= self.lag(region) | self._directory_outage(region)
        return spans

    def _directory_outage(self, region):
        """The leader may be anywhere, so any cut or silence may begin an election."""
        regions = self._run.shards
        losses = union(self._severed(a, b) | self._silent(a) for a in regions for b in regions)
        edges = [(at, at + DIRECTORY_ELECTION_S) for span in losses for at in span]
        for fault in self.faults:
            if fault.do == "cut_link" and region in fault.targets:
                edges.append((fault.began, fault.undone))
            if fault.do in CUTS or set(fault.targets) & set(self._run.directories.values()):
                edges += _edges(fault, DIRECTORY_ELECTION_S)
        return Spans(edges)

    def _severed(self, a, b):
        def parts(fault):
            if fault.do == "cut":
                return a != b and fault.targets[0] in (a, b)
            return fault.do == "cut_link" and {a, b} == set(fault.targets)

        return Spans((fault.began, fault.undone) for fault in self.faults if parts(fault))

    def _silent(self, region):
        """A directory member also says nothing while its witness cannot keep its promise record."""
        witness = self._run.shards[region][0]
        return self.down(self._run.directories[region]) | self._shard_outage(witness)

    def _store_outage(self, region):
        return union(map(self._shard_outage, self._run.shards[region]))

    def _shard_outage(self, members):
        """One member's absence excuses an election when it goes and comes, and nothing between."""
        faults = [fault for member in members for fault in self._on(member)]
        elections = Spans(edge for fault in faults for edge in _edges(fault, STORE_ELECTION_S))
        return elections | self._no_quorum(members)

    def _no_quorum(self, members):
        return any_two(map(self.down, members)).shifted(0, STORE_ELECTION_S)

    def _on(self, process):
        return [fault for fault in self.faults if process in fault.targets]


def _edges(fault, election_s):
    return [(fault.began, fault.in_force + election_s), (fault.undoing, fault.undone + election_s)]
