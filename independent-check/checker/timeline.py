"""What the faults allow: when a region was cut or stale, and when a request may go unserved."""

import functools

from checker.spans import Spans, any_two, union
from record import CUTS, Fault

DENY_S, DENY_AFTER_HEAL_S = 2, 10  # P6
HELD_UP_S = 2  # P12
STORE_ELECTION_S = 5
DIRECTORY_ELECTION_S = 10
SERVER_OPENING_S = 1
REDIAL_S = 3  # a second to give up a silent link, one to dial again, and one to get a lease
LAST_ROUND_S = 2  # how long before a cut its last confirmation may have been sent
_CACHED = (
    *("down", "isolated", "one_bad_member", "held_up", "restarts", "surely_cut", "surely_stale"),
    *("maybe_stale", "maybe_cut", "catching_up", "lag", "outage", "_unable_to_pass_on"),
)


class Timeline:
    def __init__(self, run, faults):
        self._run = run
        self.faults = faults
        for name in _CACHED:
            setattr(self, name, functools.cache(getattr(self, name)))

    def down(self, process):
        """A server that is only cut off from the cluster still answers devices."""
        faults = self._on(process)
        if process in self._run.servers:
            faults = [fault for fault in faults if fault.do != "isolate"]
        return Spans((fault.began, fault.recovered + SERVER_OPENING_S) for fault in faults)

    def isolated(self, server: str) -> Spans:
        faults = [fault for fault in self._on(server) if fault.do == "isolate"]
        return Spans((fault.began, fault.undone + REDIAL_S) for fault in faults)

    def one_bad_member(self, region: str) -> Spans:
        """While a member that this region depends on is bad, or not yet back at work."""
        members = [*self._stores(region), *self._run.directories.values()]
        return union(map(self.down, members))

    def held_up(self, region: str) -> Spans:
        """The 2 s that P12 gives a store to go on without a member, or to take it back."""
        faults = [fault for member in self._stores(region) for fault in self._on(member)]
        return Spans(edge for fault in faults for edge in _edges(fault, HELD_UP_S))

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

    def maybe_cut(self, region: str) -> Spans:
        """Until the region has surely learnt of the heal, for which it needs its witness."""
        leaderless = self._no_quorum(self._run.shards[region][0])
        return self.lag(region) | leaderless.shifted(0, DENY_AFTER_HEAL_S)

    def catching_up(self, region: str) -> Spans:
        """From when it surely passed the ceiling until it must serve again."""
        stale = self.maybe_stale(region)
        return Spans((start, stale.end_of(end)) for start, end in self.surely_stale(region))

    def lag(self, region):
        """While the region may lack a directory majority, and P6's time after that."""
        unheard = [self._severed(region, each) | self._silent(each) for each in self._run.shards]
        return any_two(unheard).shifted(0, DENY_AFTER_HEAL_S)

    def deadline(self, region, saved):
        """P6. A region without a majority must still take a mark from any region that has it."""
        own = self._majority_deadline(region, saved)
        if own == saved + DENY_S:
            return own
        for other in set(self._run.shards) - {region}:
            had_it = self._majority_deadline(other, saved)
            in_touch = self._unable_to_pass_on(other, region).end_of(had_it) or had_it
            own = min(own, in_touch + DENY_AFTER_HEAL_S)
        return own

    def _majority_deadline(self, region: str, saved: float) -> float:
        return self.lag(region).end_of(saved + DENY_S) or saved + DENY_S

    def _unable_to_pass_on(self, a: str, b: str) -> Spans:
        """The moments that do not begin 10 s in which these two witnesses can talk."""
        witnesses = (self._no_quorum(self._run.shards[region][0]) for region in (a, b))
        return (self._severed(a, b) | union(witnesses)).shifted(-DENY_AFTER_HEAL_S)

    def outage(self, server, home, needs_directory):
        """When this server may fail to decide something that lives in region `home`."""
        region = self._run.servers[server]
        spans = self.down(server) | self.isolated(server)
        spans |= self._store_outage(region) | self._store_outage(home)
        if home != region:
            apart = self._out_of_reach(region, home).shifted(0, DENY_AFTER_HEAL_S)
            spans |= apart | self.lag(home).shifted(-DENY_S)
        if needs_directory:
            spans |= self.lag(region) | self._directory_outage(region)
        return spans

    def _out_of_reach(self, region: str, home: str) -> Spans:
        """A current region goes round one cut link, through the third region's witness."""
        (third,) = set(self._run.shards) - {region, home}
        no_way_round = self._severed(region, third) | self._severed(third, home) | self.lag(region)
        return self._severed(region, home) & no_way_round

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
        faults = [fault for member in witness for fault in self._on(member)]
        elections = Spans(edge for fault in faults for edge in _edges(fault, HELD_UP_S))
        return self.down(self._run.directories[region]) | elections | self._no_quorum(witness)

    def _store_outage(self, region):
        """P12 covers one bad member. An election excuses a denial only beside a second fault."""
        spans = union(map(self._no_quorum, self._run.shards[region]))
        for fault in (each for member in self._stores(region) for each in self._on(member)):
            rivals = [each for each in self._bearing_on(region) if each is not fault]
            beside = Spans((each.began, each.recovered + STORE_ELECTION_S) for each in rivals)
            spans |= Spans(_edges(fault, STORE_ELECTION_S)) & beside
        return spans

    def _bearing_on(self, region: str) -> list[Fault]:
        members = {*self._stores(region), *self._run.directories.values()}
        return [each for each in self.faults if each.do in CUTS or members & set(each.targets)]

    def _stores(self, region: str) -> list[str]:
        return [member for shard in self._run.shards[region] for member in shard]

    def _no_quorum(self, members):
        return any_two(map(self.down, members)).shifted(0, STORE_ELECTION_S)

    def _on(self, process):
        return [fault for fault in self.faults if process in fault.targets]


def _edges(fault, election_s):
    return [(fault.began, fault.in_force + election_s), (fault.undoing, fault.undone + election_s)]
