"""P15: a lock that one region takes by itself."""

import time
from collections.abc import Callable

from checker.timeline import DENY_S
from clients.api import new_request_id
from clients.devices import Use
from cluster import disks
from cluster.fleet import Principal
from cluster.users import at_once, poll
from record import NO, YES, Call
from scenarios.lifetimes import LIFE_S
from scenarios.scene import RECOVERY_S, Scene, expect, passed

REGION = "west"
ELSEWHERE_S = 5


class Suspect:
    """A job that has a sign-in and an open shell in the region, and keeps trying them."""

    def __init__(self, scene: Scene, job: Principal):
        self.job = job
        self._scene = scene
        self._sign_in = scene.sign_in(REGION, job)
        self.shell = scene.shell(scene.token(REGION, sign_in=self._sign_in))
        self.unspent = scene.token(REGION, sign_in=self._sign_in)
        scene.expect_permitted(self.shell)

    def tries(self) -> list[Call]:
        """A command, a mint and a sign-in at each server. None may pass."""
        api, calls = self._scene.api, self._scene.commands(self.shell)
        for server in self._scene.fleet.servers_in(REGION):
            calls.append(api.mint(server, self._sign_in, self.shell.device)[0])
            calls.append(api.key_sign_in(server, self.job)[0])
        expect(not passed(calls), f"{self.job.name} to stay out", *calls)
        return calls

    def is_told_so(self) -> bool:
        return all(call.is_verdict for call in self.tries())


def holds_through_restarts_and_is_saved_once(scene: Scene) -> str:
    """One lock is the admin's. The other's author is locked before the heal, so it is held."""
    author, *jobs = scene.fleet.jobs[10:13]
    right = {"principals": [{"name": author.name, "kind": "job", "admin_rights": ["revoke"]}]}
    call = scene.api.apply(scene.server(REGION), scene.admin, right)
    expect(call.answer == YES, "the right to be saved", call)
    time.sleep(DENY_S)
    suspects = saved, held = [Suspect(scene, job) for job in jobs]
    bystander, servers = scene.login(REGION), scene.fleet.servers_in(REGION)

    def keep_out_until(what: str, done: Callable[[], object]) -> None:
        expect(poll(lambda: all([s.is_told_so() for s in suspects]) and done(), RECOVERY_S), what)

    def serves() -> bool:
        return len(passed(scene.commands(bystander))) == len(servers)

    scene.lab.cut(REGION)
    expect(poll(lambda: scene.api.state(servers[0]) == "cut", 5), "the region to report its cut")
    old = expect(poll(lambda: disks.copy(servers[1].snapshot_dir), 10), "a snapshot")
    _lock_here(scene, scene.admin.credential, saved.job)
    scene.expect_permitted(held.shell)
    scene.lab.pause(servers[1])
    _lock_here(scene, author.key, held.job)
    time.sleep(DENY_S)
    at_once(lambda step: step(), [lambda: scene.lab.resume(servers[1]), held.tries])
    keep_out_until("every server to refuse them, and nobody else", serves)
    for suspect in suspects:
        call = scene.devices.redeem(servers[0], Use(suspect.unspent))
        expect(call.is_verdict, "an earlier token to be refused", call)

    leader = expect(scene.leader(scene.fleet.shards[REGION][0]), "a leader")
    scene.lab.kill(leader, *servers, reboot=True)
    disks.restore(servers[0].snapshot_dir, {})
    disks.restore(servers[1].snapshot_dir, old)
    scene.lab.start(leader, *servers)
    keep_out_until("the locks to outlive an election and the snapshots", serves)

    scene.seconds_to_save("east")
    scene.mark("east", ("lock", "principal", author.name))
    scene.lab.heal(REGION)
    keep_out_until("one lock to be held", lambda: _local(scene) == [(held.job.name, "held")])
    time.sleep(ELSEWHERE_S)
    _expect_saved_once(scene, saved.job)
    expect(not _ordinary(scene, held.job), "the held lock to stay local")
    calls = scene.commands(held.shell, scene.fleet.servers)
    expect(all(call.is_verdict for call in calls), "every region to deny its shell", *calls)

    scene.mark(REGION, ("unlock", "principal", held.job.name))
    back = poll(lambda: scene.api.key_sign_in(servers[1], held.job)[1], RECOVERY_S)
    scene.expect_permitted(scene.redeem(scene.token(REGION, sign_in=expect(back, "a sign-in"))))
    scene.expect_revoked(held.shell)
    return "two held through a pause, restarts and a heal; one was saved once, and one was lifted"


def is_taken_past_the_ceiling(scene: Scene) -> str:
    job, servers = scene.fleet.jobs[10], scene.fleet.servers_in(REGION)
    scene.lab.cut(REGION)
    expect(poll(lambda: scene.api.state(servers[0]) == "stale", 2 * LIFE_S), "the ceiling")
    _lock_here(scene, scene.fleet.admin.key, job)

    def is_saved() -> bool:
        calls = [scene.api.key_sign_in(server, job)[0] for server in servers]
        expect(not passed(calls), "the job to stay out as the region reopens", *calls)
        return all(call.answer == NO for call in calls) and _local(scene) == []

    at_once(
        lambda step: step(),
        [
            lambda: scene.lab.heal(REGION),
            lambda: expect(poll(is_saved, RECOVERY_S, 0.02), "the lock to be saved"),
        ],
    )
    time.sleep(DENY_S)
    _expect_saved_once(scene, job)
    return "the job stayed out as the region reopened, and the lock was saved once"


def _lock_here(scene: Scene, credential: str, job: Principal) -> None:
    body = {"request_id": new_request_id(), "marks": [{"kind": "lock", "principal": job.name}]}
    status, reply = scene.api.send(scene.server(REGION), "/v1/local-marks", body, credential)
    expect((status, reply.get("outcome")) == (200, "local"), "a local lock", status, reply)


def _local(scene: Scene) -> list[tuple[str, str]] | None:
    """Whom each local lock is on, and its state. None if some region does not say."""
    key = scene.fleet.admin.key
    status, reply = scene.api.send(scene.server(REGION), "/v1/local-locks", None, key)
    if status != 200 or reply["unanswered"]:
        return None
    return [(row["subject"].removeprefix("principal:"), row["state"]) for row in reply["locks"]]


def _ordinary(scene: Scene, job: Principal) -> list[dict]:
    scene.sign_in_as_admin()
    path = f"/v1/locks?principal={job.name}"
    status, reply = scene.api.send(scene.server("east"), path, None, scene.admin.credential)
    expect(status == 200, "a list of locks", status, reply)
    return [lock for lock in reply["locks"] if not lock["cause"].startswith("local:")]


def _expect_saved_once(scene: Scene, job: Principal) -> None:
    locks = _ordinary(scene, job)
    expect(len(locks) == 1, "one ordinary lock", *locks)
    calls = [scene.api.key_sign_in(server, job)[0] for server in scene.fleet.servers]
    expect(all(call.is_verdict for call in calls), "every region to refuse the job", *calls)
