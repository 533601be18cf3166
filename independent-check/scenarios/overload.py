"""P14: one job asks a server for far more logins than its CPU can give."""

import concurrent.futures
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable

from checker.devices import ANSWER_S
from checker.timeline import DENY_S
from clients.api import Api, SignIn
from clients.devices import Devices, Use
from cluster.fleet import Fleet, Server
from cluster.users import at_once
from record import GARBLED, NO, YES, Call, Writer
from scenarios.scene import Scene, expect, passed

CPU_SHARE = 0.25
PROCESSES, SENDERS_EACH, FLOOD_S = 2, 150, 15
FLOOD_ADDRESS = "127.212.0.1"  # Until a request is read, a server knows its sender by this alone.
SHELLS, GAP_S = 10, 0.2
# A flood whose typical mint is quicker than this has not overloaded the server.
OVERLOADED_S = 0.1


def open_shells_come_before_new_work(scene: Scene) -> str:
    server, device = scene.server("east"), scene.fleet.device("east")
    heavy, light = (scene.sign_in("east", job) for job in scene.fleet.jobs[5:7])
    victim, *good = (scene.shell(scene.token("east", sign_in=light)) for _ in range(SHELLS))
    scene.lab.handicap(server, "starve", "--cpu-share", str(CPU_SHARE))
    ends_at = time.time() + FLOOD_S

    def type_in(shell: Use) -> list[Call]:
        return _repeat(lambda: scene.devices.command(server, shell), ends_at, GAP_S)

    def mint_now_and_then() -> list[Call]:
        return _repeat(lambda: scene.api.mint(server, light, device)[0], ends_at, GAP_S)

    def revoke_halfway() -> Call:
        time.sleep(FLOOD_S / 2)
        return scene.revoke("east", victim)

    # The flood has processes of its own, so that it cannot delay this one's measurements.
    spawn = multiprocessing.get_context("spawn")
    try:
        with (
            concurrent.futures.ProcessPoolExecutor(PROCESSES, spawn) as processes,
            concurrent.futures.ThreadPoolExecutor(SHELLS + 2) as threads,
        ):
            flood = (_flood, scene.fleet, server, heavy, ends_at)
            floods = [processes.submit(*flood) for _ in range(PROCESSES)]
            mints, mark = threads.submit(mint_now_and_then), threads.submit(revoke_halfway)
            of_victim, *of_good = threads.map(type_in, [victim, *good])
    finally:
        scene.lab.mend(server)

    commands = [call for calls in of_good for call in calls]
    due = [call for call in of_victim if call.sent > mark.result().got + DENY_S]
    expect(due, "the revocation to be saved while the flood lasted", mark.result())
    wrong = [call for call in commands if call.answer != YES]
    wrong += [call for call in due if call.answer != NO]
    wrong += [call for call in commands + of_victim if _wait(call) > ANSWER_S]
    expect(not wrong, f"the right answers within 2 s, and not {len(wrong)} like", *wrong[:5])
    longest = max(map(_wait, commands))
    shares = _judge_mints(mints.result(), [call for each in floods for call in each.result()])
    return f"{len(commands)} commands waited at most {longest:.2f} s; {shares}"


def _judge_mints(light: list[Call], heavy: list[Call]) -> str:
    garbled = [call for call in light + heavy if call.answer == GARBLED]
    expect(not garbled, "each refusal to be as the API says", *garbled[:5])
    refused = [1 - len(passed(calls)) / len(calls) for calls in (light, heavy)]
    waits = [statistics.median(map(_wait, calls)) for calls in (light, heavy)]
    figures = (
        f"{refused[1]:.0%} of the heavy job's {len(heavy)} mints were refused, and the median took"
        f" {waits[1]:.2f} s; for the light job, {refused[0]:.0%} and {waits[0]:.2f} s"
    )
    expect(refused[1] > 0 or waits[1] > OVERLOADED_S, "the flood to be an overload", figures)
    expect(refused[0] <= refused[1], "the heaviest sender to be refused first", figures)
    return figures


def _flood(fleet: Fleet, server: Server, sign_in: SignIn, ends_at: float) -> list[Call]:
    """Logs in without a pause, whatever `Retry-After` says. Returns the mints."""
    writer, device = Writer(os.devnull), fleet.device(server.region)
    api, devices = Api(fleet.ca, writer, FLOOD_ADDRESS), Devices(writer, proxy=False)

    def log_in() -> Call:
        call, token = api.mint(server, sign_in, device)
        if token:
            devices.redeem(server, Use(token))
        return call

    senders = at_once(lambda _: _repeat(log_in, ends_at, 0), range(SENDERS_EACH))
    return [call for calls in senders for call in calls]


def _repeat(ask: Callable[[], Call], ends_at: float, gap_s: float) -> list[Call]:
    calls = []
    while time.time() < ends_at:
        calls.append(ask())
        time.sleep(gap_s)
    return calls


def _wait(call: Call) -> float:
    return call.got - call.sent
