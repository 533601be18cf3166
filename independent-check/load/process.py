"""One load process. Stories arrive at random, whether or not earlier ones have been answered."""

import multiprocessing
import os
import random
import threading
import time
import traceback

from load import codes, estate, flood, open_shells, revocations, sessions, watch
from load.stage import Stage

# In each process, beside its share of the plan's sessions.
ARRIVALS_PER_S = {
    revocations.revoke_a_pair: 0.6,
    revocations.revoke_an_expired_shell: 0.3,
    revocations.log_a_job_out: 0.3,
    revocations.revisit: 30,
}


class Load:
    """Starts the load processes, which run until `ends_at` and then finish their stories."""

    def __init__(self, fleet, folder, plan, ends_at, proxy=False, stories=()):
        """`stories` are further ones, each with its arguments. The first process plays them."""
        spawn = multiprocessing.get_context("spawn")
        self._ends_at = spawn.Value("d", ends_at, lock=False)
        shared = (fleet, folder, plan, self._ends_at, proxy, stories)
        self._processes = [
            spawn.Process(target=_run, args=(number, *shared), daemon=True)
            for number in range(plan.processes)
        ]
        for process in self._processes:
            process.start()

    def end_at(self, moment):
        self._ends_at.value = moment

    def wait(self):
        for process in self._processes:
            process.join()
        if any(process.exitcode for process in self._processes):
            raise RuntimeError("a load process failed")


def _run(number, fleet, folder, plan, ends_at, proxy, further):
    threading.excepthook = _die
    calls_file = folder / f"calls-{number}.jsonl"
    stage, count = Stage(fleet, calls_file, proxy, number, plan, ends_at), plan.processes
    rng = random.Random(f"{plan.seed} load {number}")

    def begin(story, *arguments):
        own_rng = random.Random(rng.getrandbits(64))
        threading.Thread(target=story, args=(stage, own_rng, *arguments)).start()

    for story in further if number == 0 else ():
        begin(*story)
    for engineer in stage.engineers:
        begin(codes.engineer_day, engineer)
    for story in (revocations.mark_by_name, estate.regroup_a_job, estate.leak_a_key):
        begin(story)
    for story in (flood.flood_each_cut, estate.replace_devices_in_bulk)[number::count]:
        begin(story)
    for server in stage.fleet.servers[number::count]:
        begin(watch.watch_a_server, server)
        # On a lab, whoever causes a fault notes when it is over.
        if proxy and server in stage.fleet.servers_in(server.region)[:2]:
            begin(watch.watch_the_members, server)
    # A device that is named by PROXY v2 has no address of its own to listen at.
    for story in (open_shells.list_them, open_shells.await_disconnects)[: 1 if proxy else 2]:
        own_rng = random.Random(f"{plan.seed} {story.__name__}")
        if number == count - 1:
            threading.Thread(target=story, args=(stage, own_rng)).start()
    arrivals = {story: rate / 3 if plan.gentle else rate for story, rate in ARRIVALS_PER_S.items()}
    arrivals[sessions.job_session] = plan.sessions_per_s / count
    stories, rates = zip(*arrivals.items())
    due = time.time()
    while stage.sleep(due - time.time()):
        begin(rng.choices(stories, rates)[0])
        due += rng.expovariate(sum(rates))
    for thread in set(threading.enumerate()) - {threading.current_thread()}:
        if thread.is_alive():
            thread.join()
    revocations.last_visit(stage)


def _die(failure):
    """A story that breaks would quietly thin the load."""
    traceback.print_exception(failure.exc_value)
    os._exit(1)
