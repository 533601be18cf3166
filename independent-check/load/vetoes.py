"""A `deny_always` rule is granted to a job with open shells, and reverted, again and again."""

import random
import re
import time

from checker.marks import typed_by
from cluster.fleet import Principal
from load.stage import Stage
from record import Call

VETOED = "ping 198.51.100.7"


def veto_and_revert(stage: Stage, rng: random.Random, job: Principal) -> None:
    """A shell that is revoked under the veto is watched, since no revert may bring it back."""
    veto, lift = ([(kind, "command", typed_by(job.name, VETOED))] for kind in ("veto", "lift"))
    first = undone = None
    while stage.running:
        doomed = stage.job_login(job, rng.choice(stage.asking_devices), rng)
        if undone and rng.random() < 0.5:
            made = _revert(stage, rng, undone, veto)
        else:
            made = stage.apply(_records(job, is_first=not first), rng, noted=veto)
            if first and made:
                _revert_wrongly(stage, rng, first, "its role was edited since")
            first = first or made
        revoked = doomed and stage.save([("revoke", "sign_in", doomed[0].id)], rng)
        _type(stage, rng, job)
        undone = made and _revert(stage, rng, made, lift)
        if doomed and revoked:
            stage.watched.append(doomed)
            _revert_wrongly(stage, rng, revoked, "it is a revocation")
        _type(stage, rng, job)


def _records(job: Principal, is_first: bool) -> dict:
    rules = [{"deny_always": re.escape(each)} for each in [VETOED] + ["debug all"] * is_first]
    grant = {"name": "veto", "principals": [job.name], "device_groups": ["*"], "role": "veto"}
    return {"roles": [{"name": "veto", "privilege": 0, "rules": rules}], "grants": [grant]}


def _type(stage: Stage, rng: random.Random, job: Principal) -> None:
    """One shell is from before the last change's deadline, and the other from after it."""
    shells = []
    for _ in range(2):
        if opened := stage.job_login(job, rng.choice(stage.asking_devices), rng):
            shells.append(opened[1])
        until = time.time() + rng.uniform(2.5, 4)
        while stage.sleep(0.2) and shells and time.time() < until:
            shell = rng.choice(shells)
            text = rng.choice([VETOED, VETOED, "show version"])
            stage.devices.command(stage.server_for(shell.device, rng), shell, text)


def _revert(stage: Stage, rng: random.Random, change: Call, noted: list) -> Call | None:
    return stage.until_saved(
        lambda server, same_id: stage.api.revert(server, stage.admin, change, same_id, noted), rng
    )


def _revert_wrongly(stage: Stage, rng: random.Random, change: Call, flaw: str) -> None:
    api = stage.api.labelled(feature="revert", flaw=flaw)
    api.revert(rng.choice(stage.fleet.servers), stage.admin, change)
