"""Stories that change principals and inventory, which ride the same feed as marks."""

import concurrent.futures
import itertools
import secrets

from clients.api import new_request_id
from clients.devices import Use
from cluster.users import at_once

BULK_DEVICES = 5_000  # well past the size at which a change is staged in chunks
GROUP = "independent-check"


def regroup_a_job(stage, rng):
    """Takes a job's only role away and gives it back, while a login stays open."""
    job, device = stage.regrouped_job, rng.choice(stage.asking_devices)
    while opened := _open(stage, rng, job, device):
        sign_in, login = opened
        _, spare = stage.api.mint(stage.server_for(device, rng), sign_in, device)
        use = spare and Use(spare)
        for kind in ("withdraw", "grant"):
            stage.apply(_regrouped(job, kind), rng, noted=[(kind, "principal", job.name)])
            for _ in range(rng.randint(15, 60)):
                stage.devices.command(stage.server_for(device, rng), login)
                stage.sleep(0.2)
            stage.api.mint(stage.server_for(device, rng), sign_in, device)
            if use:  # Refused while the role is away, and so refused for good.
                stage.devices.redeem(stage.server_for(device, rng), use)


def leak_a_key(stage, rng):
    """Revokes a job's key once, and tries it to the end of the run."""
    job = stage.leaked_job
    opened = _open(stage, rng, job, rng.choice(stage.asking_devices))
    key_id = opened and _until_the_end(
        stage, lambda: stage.key_id(rng.choice(stage.fleet.servers), job)
    )
    if key_id:
        stage.watched.append(opened)
        stage.until_saved(
            lambda server, same_id: stage.api.revoke_key(server, stage.admin, job, key_id, same_id),
            rng,
        )
        while stage.sleep(0.5):
            stage.api.key_sign_in(rng.choice(stage.fleet.servers), job)


def replace_devices_in_bulk(stage, rng):
    """Each change swaps the last one's devices for new ones, while every server is probed."""
    names = []
    for turn in range(1) if stage.plan.gentle else itertools.count():
        if not stage.sleep(rng.uniform(10, 40)):
            return
        devices = [_bulk_device(stage, turn, number) for number in range(BULK_DEVICES)]
        records = {"devices": devices, "remove": {"devices": names}}
        names, request_id = [device["name"] for device in devices], new_request_id()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            change = pool.submit(stage.apply, records, rng, request_id)
            at_once(
                lambda each: _probe(stage, each, devices, request_id, change), stage.fleet.servers
            )
            change.result()


def _probe(stage, server, devices, request_id, change):
    """Asks about the first, the last and a middle device in turn, until well after the change."""
    _, sign_in = stage.api.key_sign_in(server, stage.jobs[0])
    names = [device["name"] for device in devices if device["region"] == server.region]
    turns, left = itertools.cycle([names[0], names[-1], names[len(names) // 2]]), 30
    while sign_in and left and stage.sleep(0.1):
        stage.api.probe(server, sign_in, next(turns), request_id)
        left -= change.done()


def _bulk_device(stage, turn, number):
    return {
        "name": f"{GROUP}-{turn}-{number}",
        "address": f"127.{200 + turn % 2}.{number // 250}.{number % 250 + 1}",
        "platform": "ios",
        "region": stage.fleet.regions[number % 3],
        "secret": secrets.token_hex(16),
    }


def _regrouped(job, kind):
    grant = {"name": GROUP, "principal_groups": [GROUP], "device_groups": ["*"], "role": "operator"}
    groups = [GROUP] if kind == "grant" else []
    return {"principals": [{"name": job.name, "kind": "job", "groups": groups}], "grants": [grant]}


def _open(stage, rng, job, device):
    return _until_the_end(stage, lambda: stage.job_login(job, device, rng))


def _until_the_end(stage, attempt):
    while stage.running:
        if result := attempt():
            return result
        stage.sleep(1)
    return None
