"""Stories of shells that stay open: an admin lists them, and a device is told to end them."""

import contextlib
import random
import socket
import threading

from clients.devices import Use, ignores_address
from cluster.fleet import Device
from cluster.users import at_once
from load.revocations import RECENT
from load.stage import Stage
from record import YES

LISTING_GAP_S, PAIR_GAP_S = 1, 10


def list_them(stage: Stage, rng: random.Random) -> None:
    """A new one and a marked one in turn. Not on Linux, where others' stops may end a listing."""
    devices = [each for each in stage.any_devices if not ignores_address(each.platform)]
    while stage.sleep(LISTING_GAP_S):
        marked = [each for each in stage.watched[-RECENT:] if each[1].device in devices]
        new = stage.job_login(rng.choice(stage.jobs), rng.choice(devices), rng)
        for _, login in ([new] if new else []) + rng.sample(marked, min(1, len(marked))):
            server = stage.server_for(login.device, rng)
            stage.api.look_up(server, stage.admin, login.token, login.request)


def await_disconnects(stage: Stage, rng: random.Random) -> None:
    """One device in each region takes Disconnect-Requests."""
    devices = [stage.fleet.device(region, "junos") for region in stage.fleet.regions]
    parts = [(device, random.Random(rng.getrandbits(64))) for device in devices]
    at_once(lambda part: _revoke_one_of_each_pair(stage, *part), parts)


def _revoke_one_of_each_pair(stage: Stage, device: Device, rng: random.Random) -> None:
    logins: dict = {}
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind((device.address, 0))
    listening = {**device.as_record(), "disconnect_port": listener.getsockname()[1]}
    threading.Thread(target=_listen, args=(stage, listener, device, logins)).start()
    stage.apply({"devices": [listening]}, rng)
    while stage.sleep(rng.uniform(0, 2 * PAIR_GAP_S)):
        server, job = rng.choice(stage.fleet.servers_in(device.region)), rng.choice(stage.jobs)
        opened = []
        for _ in range(2):
            if not (token := stage.job_token(server, job, device)):
                continue
            use = Use(token, over_radius=True)
            logins[use.line] = server, use
            if stage.devices.redeem(server, use, listens=True).answer == YES:
                opened.append(token)
        if opened:
            stage.save([("revoke", "token", rng.choice(opened).id)], rng)


def _listen(stage: Stage, listener: socket.socket, device: Device, logins: dict) -> None:
    with listener:
        listener.settimeout(1)
        while stage.running:
            with contextlib.suppress(TimeoutError):
                stage.devices.take_disconnect(listener, device.secret, logins)
