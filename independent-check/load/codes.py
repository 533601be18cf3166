"""An engineer signs in once in each time step, and someone replays the code."""

from clients import totp
from clients.api import new_request_id
from cluster.users import at_once
from load import sessions
from record import NO, YES

WRONG_CODES = 3  # too few for a lock, which would hide a wrong refusal


def engineer_day(stage, rng, engineer):
    wrong_codes_left = WRONG_CODES
    stage.sleep(rng.uniform(0, totp.STEP_S))
    while stage.running:
        step = totp.current_step()
        if wrong_codes_left and rng.random() < 0.08:
            wrong_codes_left -= 1
            stage.api.code_sign_in(rng.choice(stage.fleet.servers), engineer, step=0)
        regions = rng.sample(stage.fleet.regions, rng.choice([1, 1, 2, 3]))
        routes = [
            [rng.choice(stage.fleet.servers_in(region)), *rng.sample(stage.fleet.servers, 2)]
            for region in regions
        ]
        sign_ins = at_once(lambda route: _sign_in(stage, engineer, step, route), routes)
        for sign_in in filter(None, sign_ins):
            sessions.session(stage, rng, sign_in, rng.choice(stage.any_devices), lingers=False)
        wait_s = rng.uniform(0, 25)
        if stage.sleep(wait_s):
            stage.api.code_sign_in(rng.choice(stage.fleet.servers), engineer, step)
        stage.sleep(totp.STEP_S - wait_s)


def _sign_in(stage, engineer, step, route):
    """Retries with one request id, once more even after a success, which must change nothing."""
    request_id, sign_in = new_request_id(), None
    for server in route:
        had_one = sign_in
        call, got = stage.api.code_sign_in(server, engineer, step, request_id)
        sign_in = got if call.answer == YES else sign_in
        if had_one or call.answer == NO:
            break
    return sign_in
