"""When a region reports itself cut, saves 20,000 marks elsewhere for it to meet at the heal."""

import math
import random
import re
import secrets

from cluster.users import at_once

MARKS, BATCHES, LIVE_LOGINS, AT_ONCE = 20_000, 4, 200, 25
REST_S = 30


def flood_each_cut(stage, rng):
    """The logins are opened beforehand, so that the flood is saved well inside a short cut."""
    victims = {region: [] for region in stage.fleet.regions}
    while stage.sleep(0.2):
        fewest = min(victims, key=lambda region: (len(victims[region]), rng.random()))
        if len(victims[fewest]) < (AT_ONCE if stage.plan.gentle else LIVE_LOGINS):
            victims[fewest] += _open_logins(stage, rng, fewest)
        for region, waiting in victims.items():
            if waiting and stage.api.state(rng.choice(stage.fleet.servers_in(region))) == "cut":
                _flood(stage, rng, region, [login.token.id for _, login in waiting])
                stage.watched += waiting
                waiting.clear()
                stage.sleep(math.inf if stage.plan.gentle else REST_S)


def _open_logins(stage, rng, region):
    devices = [device for device in stage.asking_devices if device.region == region]

    def log_in(own):
        return stage.job_login(own.choice(stage.jobs), own.choice(devices), own)

    return filter(None, at_once(log_in, _forks(rng, AT_ONCE)))


def _flood(stage, rng, region, live_ids):
    ids = live_ids + [_lookalike(rng.choice(live_ids)) for _ in range(MARKS - len(live_ids))]
    rng.shuffle(ids)
    marks = [("revoke", "token", each) for each in ids]
    connected = [server for server in stage.fleet.servers if server.region != region]
    batches = [(marks[at::BATCHES], own) for at, own in enumerate(_forks(rng, BATCHES))]
    for together in [[batch] for batch in batches] if stage.plan.gentle else [batches]:
        at_once(lambda batch: stage.save(*batch, servers=connected), together)


def _lookalike(token_id):
    """The id of a token that nobody holds, for the same user and device."""
    return re.sub("[0-9a-f]{16}", secrets.token_hex(8), token_id, count=1)


def _forks(rng, count):
    return [random.Random(rng.getrandbits(64)) for _ in range(count)]
