"""Stories that mark live logins, and then keep asking about them."""

import concurrent.futures
import random
import time

from clients.api import SignIn, new_request_id
from clients.devices import Use, ignores_address
from cluster.users import at_once, poll
from load.stage import Stage
from record import NO, UNSENT, YES

PROBE_GAP_S = 0.1
RECENT = 30
HOME_SERVERS, LAST_VISITORS = 8, 16


def revoke_a_pair(stage, rng):
    """One change names two logins, so a half-applied change would show."""
    devices = [rng.choice(stage.asking_devices) for _ in range(2)]
    victims = [stage.job_login(rng.choice(stage.jobs), device, rng) for device in devices]
    if not all(victims):
        return
    marks = [
        rng.choice([("revoke", "sign_in", sign_in.id), ("revoke", "token", login.token.id)])
        for sign_in, login in victims
    ]
    _, spare = stage.api.mint(stage.server_for(devices[0], rng), victims[0][0], devices[0])
    for _, login in victims:
        _fill_caches(stage, rng, login)
    request_id = new_request_id()
    answer = stage.api.mark(rng.choice(stage.fleet.servers), stage.admin, marks, request_id).answer
    stage.watched += victims
    if answer in (NO, UNSENT) or (answer != YES and rng.random() < 0.5):
        return
    if answer == YES or stage.save(marks, rng, request_id):
        if spare:
            _race_the_mark(stage, rng, spare)
        _probe_until_denied(stage, [login for _, login in victims])
        if stage.sleep(rng.uniform(0, 30)):
            stage.api.mark(rng.choice(stage.fleet.servers), stage.admin, marks, request_id)
            _join_the_line(stage, rng, *victims[0])


def revoke_an_expired_shell(stage, rng) -> None:
    """The mark comes after the login's expiry, and perhaps after another login has joined it."""
    opened = stage.job_login(rng.choice(stage.jobs), rng.choice(stage.asking_devices), rng)
    if opened and stage.sleep(stage.plan.login_lifetime_s + rng.uniform(2, 8)):
        sign_in, login = opened
        _fill_caches(stage, rng, login)
        if login.shares_its_line and rng.random() < 0.5:
            _log_in_beside(stage, rng, sign_in, login, login.name)
        subject = rng.choice([("sign_in", sign_in.id), ("token", login.token.id)])
        if stage.save([("revoke", *subject)], rng):
            stage.watched.append(opened)
            if stage.sleep(rng.uniform(2, 10)):
                _join_the_line(stage, rng, sign_in, login)


def log_a_job_out(stage: Stage, rng: random.Random) -> None:
    """Its login is alone on its line, so it must be denied as soon as a revoked one would be."""
    device = rng.choice(
        [each for each in stage.asking_devices if not ignores_address(each.platform)]
    )
    if opened := stage.job_login(rng.choice(stage.jobs), device, rng):
        sign_in, login = opened
        _fill_caches(stage, rng, login)
        server = rng.choice(stage.fleet.servers_in(device.region))
        logout = stage.api.mark(server, sign_in, [("logout", "sign_in", sign_in.id)])
        stage.watched.append(opened)
        if logout.answer == YES:
            _probe_until_denied(stage, [login])


def mark_by_name(stage, rng):
    """In turn: revokes this process's own job and its own device, then locks and unlocks each."""
    job, device = stage.marked_job, stage.marked_device
    while stage.running:
        elsewhere = rng.choice(stage.asking_devices)
        _mark(stage, rng, job, elsewhere, ("revoke", "principal", job.name))
        _mark(stage, rng, rng.choice(stage.jobs), device, ("revoke", "device", device.name))
        if lock := _mark(stage, rng, job, elsewhere, ("lock", "principal", job.name)):
            at_once(lambda server: stage.api.key_sign_in(server, job), stage.fleet.servers)
            stage.save([("unlock", "principal", job.name)], rng, lock=lock.index)
            stage.sleep(2.5)
        if lock := _mark(
            stage, rng, rng.choice(stage.jobs), device, ("lock", "device", device.name)
        ):
            at_once(
                lambda server: stage.job_token(server, stage.jobs[0], device), stage.fleet.servers
            )
            stage.save([("unlock", "device", device.name)], rng, lock=lock.index)
            stage.sleep(2.5)


def revisit(stage, rng):
    """Asks about one watched login, and now and then tries its sign-in."""
    if stage.watched:
        sign_in, login = rng.choice(rng.choice([stage.watched, stage.watched[-RECENT:]]))
        server = stage.server_for(login.device, rng)
        stage.devices.command(server, login)
        if rng.random() < 0.2:
            stage.api.mint(server, sign_in, login.device)


def last_visit(stage):
    """After the last fault: every watched login, at every server of its region."""
    with concurrent.futures.ThreadPoolExecutor(LAST_VISITORS) as pool:
        visits = _at_home(stage, [login for _, login in stage.watched])
        list(pool.map(lambda visit: stage.devices.command(*visit), visits))


def _at_home(stage, logins):
    """Each login, with each of the first servers of its region."""
    homes = [
        (login, stage.fleet.servers_in(login.device.region)[:HOME_SERVERS]) for login in logins
    ]
    return [(server, login) for login, servers in homes for server in servers]


def _join_the_line(stage, rng, sign_in: SignIn, revoked: Use) -> None:
    """A good login on the revoked one's line would revive it, so its name must be retired.

    The name that the mint gives must then work from the same address, and revive nothing.
    """
    for name in (revoked.name, None) if revoked.shares_its_line else ():
        if login := _log_in_beside(stage, rng, sign_in, revoked, name):
            for each in (login, revoked):
                stage.devices.command(stage.server_for(revoked.device, rng), each)


def _log_in_beside(stage, rng, sign_in: SignIn, other: Use, name: str | None) -> Use | None:
    """With its sign-in, if that still works. Returns a login that passed on a line of its own."""
    job = next(job for job in stage.jobs if job.name == other.user)
    server = stage.server_for(other.device, rng)
    _, token = stage.api.mint(server, sign_in, other.device)
    if token := token or stage.job_token(server, job, other.device):
        use = Use(token, line=other.line, name=name)
        joins = other.request if use.name == other.name else ""
        if stage.devices.redeem(server, use, joins=joins).answer == YES and not joins:
            return use
        stage.devices.command(stage.server_for(other.device, rng), other)
    return None


def _mark(stage, rng, job, device, mark):
    victim = stage.running and stage.job_login(job, device, rng)
    saved = None
    if victim:
        _fill_caches(stage, rng, victim[1])
        saved = stage.save([mark], rng)
        stage.watched.append(victim)
    stage.sleep(2.5)
    return saved


def _fill_caches(stage, rng, login):
    """A cached line is the one that could outlive its mark."""
    visits = {*_at_home(stage, [login]), (rng.choice(stage.fleet.servers), login)}
    at_once(lambda visit: stage.devices.command(*visit), list(visits))


def _race_the_mark(stage, rng, token):
    """One request to servers that may and may not have the mark yet."""
    use = Use(token, rng.random() < 0.3)
    at_once(lambda server: stage.devices.redeem(server, use), rng.sample(stage.fleet.servers, 3))


def _probe_until_denied(stage, logins):
    def probe(pair):
        began = time.time()

        def over():
            denied = stage.devices.command(*pair).answer == NO
            time.sleep(0.2 if time.time() - began > 3 else 0)
            return denied or not stage.running

        poll(over, stage.ends_at - began, PROBE_GAP_S)

    at_once(probe, _at_home(stage, logins))
