"""Sets each good request that failed beside what else happened then, whether it is excused or not."""

import collections
import json
import re
from collections.abc import Iterable, Iterator
from datetime import datetime, timezone
from pathlib import Path

from checker.entitled import COMMANDS, is_entitled, is_excused
from checker.history import History, grouped
from checker.report import tallies
from cluster import cpus
from record import UNSENT, YES, Call, Record

BURST_GAP_S, LOOK_BACK_S, FAULT_ECHO_S = 3, 4, 10
LINE_CHARACTERS = 260


def trace(record: Record, folder: Path) -> str:
    """Covers every violation, and every good command that a running server did not permit."""
    history = History(record)
    violations = (each for tally in tallies(record) for _, each in tally.violations if each)
    broken = {id(each[-1]): each[-1] for each in violations if isinstance(each[-1], Call)}
    denied = (call for call in history.of(*COMMANDS) if call.answer not in (YES, UNSENT))
    excused = [it for it in denied if is_entitled(history, it) and is_excused(history, it)]
    samples = [json.loads(line) for line in _lines(folder / cpus.FILE)]
    logs = sorted(_logs(folder / "lab" / "logs"))
    parts = []
    for title, calls in (("VIOLATION", broken.values()), ("excused", excused)):
        for burst in _bursts(history, calls):
            start, end = burst[0].sent, max(call.got for call in burst)
            parts += [f"== {title}: {len(burst)} from {_clock(start)} to {_clock(end)}"]
            parts += [*_calls(burst), *_faults(history, start, end), _cpus(samples, start, end)]
            parts += _states(history, {call.server for call in burst}, start, end)
            regions = history.region(burst[0]), history.home(burst[0])
            near = (each for each in logs if start - LOOK_BACK_S <= each[0] <= end + 1)
            parts += [*_said(each for each in near if each[1].startswith(regions)), ""]
    return "\n".join(parts)


def _bursts(history: History, calls: Iterable[Call]) -> list[list[Call]]:
    bursts: list[list[Call]] = []
    in_order = sorted(calls, key=lambda call: call.sent)
    for alike in grouped(
        in_order, lambda call: (history.region(call), history.home(call))
    ).values():
        bursts.append(alike[:1])
        for call in alike[1:]:
            if call.sent > bursts[-1][-1].sent + BURST_GAP_S:
                bursts.append([])
            bursts[-1].append(call)
    return sorted(bursts, key=lambda burst: burst[0].sent)


def _calls(burst: list[Call]) -> Iterator[str]:
    for (server, op, answer, reason), calls in grouped(
        burst, lambda call: (call.server, f"{call.feature} {call.op}", call.answer, call.reason)
    ).items():
        longest, first = max(call.got - call.sent for call in calls), calls[0]
        what = (
            f"{len(calls)} {op.strip()} at {server}: {answer} {reason!r} in up to {longest:.2f} s"
        )
        about = first.detail or f"{first.user} on {first.device}"
        yield f"  call   {what}, first at {_clock(first.sent)}: {about}"


def _faults(history: History, start: float, end: float) -> Iterator[str]:
    for fault in history.timeline.faults:
        if fault.began <= end and start <= fault.recovered + FAULT_ECHO_S:
            times = f"{_clock(fault.began)} to {_clock(fault.undone)}"
            yield f"  fault  {fault.do} {' '.join(fault.targets)}, {times}"


def _cpus(samples: list[dict], start: float, end: float) -> str:
    near = [each for each in samples if start - LOOK_BACK_S / 2 <= each["at"] <= end + cpus.GAP_S]
    if not near:
        return "  cpus   not sampled"
    busy, stolen = (sum(each[key] for each in near) / len(near) for key in ("busy", "stolen"))
    busiest, late = (max(each[key] for each in near) for key in ("busy", "late"))
    shares = f"{busy:.0%} busy and at most {busiest:.0%}, {stolen:.0%} stolen"
    return f"  cpus   {shares}, a timer was up to {late:.2f} s late"


def _states(history: History, servers: set[str], start: float, end: float) -> list[str]:
    changes: dict[str, list[tuple[str, float]]] = collections.defaultdict(list)
    for call in history.of("status"):
        if call.server in servers and start - LOOK_BACK_S <= call.sent <= end + 1:
            state = call.reason if call.answer == YES else call.answer
            if not changes[call.server] or changes[call.server][-1][0] != state:
                changes[call.server].append((state, call.got))
    return [
        f"  status {server}: " + ", ".join(f"{state} {_clock(at)}" for state, at in its)
        for server, its in changes.items()
    ]


def _said(logged: Iterable[tuple[float, str, str]]) -> Iterator[str]:
    """Of a process's lines that differ only in their numbers, the first stands for all."""
    for alike in grouped(logged, lambda each: (each[1], re.sub(r"\w*\d\w*", "", each[2]))).values():
        at, process, line = alike[0]
        yield f"  log    {_clock(at)} {process} {len(alike)}x {line}"[:LINE_CHARACTERS]


def _logs(folder: Path) -> Iterator[tuple[float, str, str]]:
    for path in folder.glob("*.log"):
        for line in _lines(path):
            stamp, _, rest = line.partition("Z ")
            if len(stamp) == len("2030-12-31T23:59:59.999") and stamp[:4].isdigit():
                yield datetime.fromisoformat(stamp + "+00:00").timestamp(), path.stem, rest


def _lines(path: Path) -> list[str]:
    return path.read_text(encoding="utf-8", errors="replace").splitlines() if path.exists() else []


def _clock(moment: float) -> str:
    """As the processes' logs give it."""
    return datetime.fromtimestamp(moment, timezone.utc).strftime("%H:%M:%S.%f")[:-4]
