"""The everyday story, with its retransmits, second uses and misuses."""

import time

from clients.devices import Use
from cluster.users import at_once
from commands import ROLES_THAT_MAY
from record import YES

COMMANDS = ["show version"] * 6 + list(ROLES_THAT_MAY)
RADIUS_SHARE = 0.15
ELABORATE_PER_S = 30
# The records that arrive before and after a shell's commands: some lost, repeated or reordered.
RECORDS = {
    "start | stop": 70,
    "start |": 5,
    "| stop": 5,
    "| stop start": 5,
    "start start | stop": 5,
    "start | stop stop": 5,
    "start | stop start": 5,
}


def job_session(stage, rng):
    """Those beyond the first 30 a second are plain, so that one machine can make hundreds."""
    device, job = rng.choice(stage.any_devices), rng.choice(stage.jobs)
    if rng.random() * stage.plan.sessions_per_s >= ELABORATE_PER_S:
        _plain_session(stage, rng, job, device)
    elif sign_in := stage.api.key_sign_in(stage.server_for(device, rng), job)[1]:
        session(stage, rng, sign_in, device)


def _plain_session(stage, rng, job, device) -> None:
    server = stage.server_for(device, rng)
    sign_in = stage.kept_sign_in(server, job)
    if token := sign_in and stage.api.mint(server, sign_in, device)[1]:
        use = Use(token, rng.random() < RADIUS_SHARE)
        if _redeem(stage, use, stage.servers_for(device, rng)) == YES:
            _shell(stage, rng, use, commands=rng.randint(1, 6), gap_s=0.1)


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
            _shell(stage, rng, use, rng.randint(2, 12), rng.choice([0.05, 0.05, 0.3, 3]))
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
    return stage.ask_in_turn(lambda server: stage.devices.redeem(server, use), servers).answer


def _shell(stage, rng, login, commands, gap_s):
    def ask(request, *arguments):
        """Only a device with no fallback asks its next server about a command."""
        servers = stage.servers_for(login.device, rng)[: None if login.device.no_fallback else 1]
        return stage.ask_in_turn(lambda server: request(server, login, *arguments), servers)

    def send(op):
        stage.devices.account(stage.server_for(login.device, rng), login, op)

    if login.dialect.shell and not login.over_radius:
        ask(stage.devices.open_shell)
    (records,) = rng.choices(list(RECORDS), list(RECORDS.values()))
    before, after = (part.split() for part in records.split("|"))
    login.note("start")
    for op in before:
        send(op)
    for _ in range(commands if login.asks_per_command else 0):
        if ask(stage.devices.command, rng.choice(COMMANDS)).answer == YES and rng.random() < 0.1:
            stage.devices.account_command(stage.server_for(login.device, rng), login)
        time.sleep(gap_s if stage.running else 0)
    login.note("stop")
    for op in after:
        send(op)


def _come_back(stage, rng, uses):
    """Long afterwards: each request again, a command of a further session, and a new request."""
    device = uses[0].device
    for use in uses:
        stage.devices.redeem(rng.choice(stage.fleet.servers), use)
        if use.asks_per_command:
            stage.devices.command(stage.server_for(device, rng), use)
    stage.devices.redeem(stage.server_for(device, rng), Use(uses[0].token, rng.random() < 0.3))
