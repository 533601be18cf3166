"""When a region reports itself cut, saves 20,000 marks elsewhere for it to meet at the heal."""

import re
import secrets

MARKS, BATCH, LIVE_LOGINS = 20_000, 2_500, 200
REST_S = 60


def flood_each_cut(stage, rng):
    while stage.sleep(0.3):
        server = rng.choice(stage.fleet.servers)
        if stage.api.state(server) == "cut" and _flood(stage, rng, server.region):
            stage.sleep(REST_S)


def _flood(stage, rng, region):
    devices = [device for device in stage.asking_devices if device.region == region]
    victims = []
    while len(victims) < LIVE_LOGINS:
        if not (victim := stage.job_login(rng.choice(stage.jobs), rng.choice(devices), rng)):
            return False
        victims.append(victim)
    ids = [login.token.id for _, login in victims]
    ids += [_lookalike(rng.choice(ids[:LIVE_LOGINS])) for _ in range(MARKS - len(ids))]
    rng.shuffle(ids)
    connected = [server for server in stage.fleet.servers if server.region != region]
    for at in range(0, MARKS, BATCH):
        marks = [("revoke", "token", each) for each in ids[at : at + BATCH]]
        stage.save(marks, rng, servers=connected)
    stage.watched += victims
    return True


def _lookalike(token_id):
    """The id of a token that nobody holds, for the same user and device."""
    return re.sub("[0-9a-f]{16}", secrets.token_hex(8), token_id, count=1)
