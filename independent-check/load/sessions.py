"""The everyday story, with its retransmits, second uses and misuses."""

import time

from clients.devices import Use
from cluster.users import at_once
from commands import ROLES_THAT_MAY
from record import NO, YES

COMMANDS = ["show version"] * 6 + list(ROLES_THAT_MAY)
RADIUS_SHARE = 0.15


def job_session(stage, rng):
    device = rng.choice(stage.any_devices)
    _, sign_in = stage.api.key_sign_in(stage.server_for(device, rng), rng.choice(stage.jobs))
    if sign_in:
        session(stage, rng, sign_in, device)


def session(stage, rng, sign_in, device, lingers=True):
    _, token = stage.api.mint(stage.server_for(device, rng), sign_in, device)
    if not token or (lingers and not _hold(stage, rng, token)):
        return
    racers = rng.choice([1, 1, 1, 1, 2, 3])
    uses = [Use(token, rng.random() < RADIUS_SHARE) for _ in range(racers)]
    attempts = [(use, [stage.server_for(device, rng) for _ in range(3)]) for use in uses]
    answers = at_once(lambda attempt: _redeem(stage, *attempt), attempts)
    for use, answer in zip(uses, answers):
        if rng.random() < 0.3:
            stage.devices.redeem(rng.choice(stage.fleet.servers), use)
        if answer == YES:
            _shell(stage, rng, use)
        elif use.asks_per_command:
            stage.devices.command(stage.server_for(device, rng), use)
    if lingers and rng.random() < 0.3 and stage.sleep(rng.uniform(0, 55)):
        _come_back(stage, rng, uses)


def _hold(stage, rng, token):
    """Keeps some tokens through faults, some past their life, and shows some to the wrong party."""
    draw = rng.random()
    if draw < 0.03:
        others = [job.name for job in stage.jobs if job.name != token.user]
        stage.devices.redeem(stage.server_for(token.device, rng), Use(token, user=others[0]))
    elif draw < 0.06:
        other = rng.choice([device for device in stage.any_devices if device != token.device])
        stage.devices.redeem(stage.server_for(other, rng), Use(token, device=other))
    elif draw < 0.08:
        return stage.sleep(rng.uniform(61, 70))
    elif draw < 0.2:
        return stage.sleep(rng.uniform(0, 40))
    return True


def _redeem(stage, use, servers):
    """Fails over with the same request, until a server decides."""
    for server in servers:
        answer = stage.devices.redeem(server, use).answer
        if answer in (YES, NO):
            break
    return answer


def _shell(stage, rng, login):
    def server():
        return stage.server_for(login.device, rng)

    if login.dialect.shell and not login.over_radius:
        stage.devices.open_shell(server(), login)
    stage.devices.account(server(), login, "start")
    gap_s = rng.choice([0.05, 0.05, 0.3, 3])
    for _ in range(rng.randint(2, 12) if login.asks_per_command else 0):
        stage.devices.command(server(), login, rng.choice(COMMANDS))
        time.sleep(gap_s if stage.running else 0)
    stage.devices.account(server(), login, "stop")


def _come_back(stage, rng, uses):
    """Long afterwards: each request again, a command on its closed line, and a new request."""
    device = uses[0].device
    for use in uses:
        stage.devices.redeem(rng.choice(stage.fleet.servers), use)
        if use.asks_per_command:
            stage.devices.command(stage.server_for(device, rng), use)
    stage.devices.redeem(stage.server_for(device, rng), Use(uses[0].token, rng.random() < 0.3))
