"""Services' passwords and a job's limited key: used all through the run, rightly and wrongly."""

import ipaddress
import random
import threading
import time
from dataclasses import dataclass

from clients.api import Api, Token
from clients.devices import Use
from cluster.fleet import Principal
from load.stage import Stage
from record import YES

NETWORK = "10.0.0.0/8"
KEY_SOURCE, OTHER_SOURCE = "127.0.3.1", "127.0.3.2"
ENDINGS = ["revoke the first", "drop the first", "revoke", "lock and unlock", "expire"]
PLATFORMS = ("ios", "iosxr", "nxos", "eos", "junos")
RADIUS_SHARE = 0.15


@dataclass(frozen=True)
class Service:
    record: dict
    passwords: dict[Token, int]  # each with its expiry, and with no device
    ending: str
    ends_at: int


def run_a_service(stage: Stage, rng: random.Random, service: Service) -> None:
    """Both passwords log in on the same lines, before and after the service's ending."""
    ending = threading.Thread(target=_end, args=(stage, random.Random(rng.random()), service))
    ending.start()
    shells: list[tuple[float, Use, int]] = []
    devices = [each for each in stage.any_devices if each.platform in PLATFORMS]
    while stage.sleep(0.4):
        if rng.random() < 0.3:
            device, line = rng.choice(devices), _address_in(NETWORK, rng)
            for password, expires in service.passwords.items():
                use = Use(password._replace(device=device), rng.random() < RADIUS_SHARE, line)
                if _log_in(stage, rng, service, use, expires) and use.asks_per_command:
                    shells.append((time.time(), use, expires))
        shells = [each for each in shells if each[0] > time.time() - stage.plan.login_lifetime_s]
        if shells:
            _, shell, expires = rng.choice(shells)
            asking = stage.devices.labelled(feature="service", expires=expires)
            asking.command(stage.server_for(shell.device, rng), shell)
    ending.join()


def _log_in(stage: Stage, rng: random.Random, service: Service, use: Use, expires: int) -> bool:
    flaw = rng.choice([""] * 10 + ["another address", "the other's name", "the plain name"])
    if flaw == "another address":
        use.line = use.terminal = _address_in("11.0.0.0/8", rng)
    elif flaw == "the other's name":
        use.name = next(each.name for each in service.passwords if each.name != use.name)
    elif flaw:
        use.name = use.user
    devices = stage.devices.labelled(feature="service", flaw=flaw, expires=expires)
    return devices.redeem(stage.server_for(use.device, rng), use).answer == YES and not flaw


def _end(stage: Stage, rng: random.Random, service: Service) -> None:
    first, record = next(iter(service.passwords)), service.record
    if not stage.sleep(service.ends_at - time.time()):
        return
    if service.ending == "revoke the first":
        stage.save([("revoke", "key", first.id)], rng)
    elif service.ending == "drop the first":
        dropped = {"principals": [{**record, "keys": record["keys"][1:]}]}
        stage.apply(dropped, rng, noted=[("drop", "key", first.id)])
    elif service.ending == "revoke":
        stage.save([("revoke", "principal", first.user)], rng)
    elif service.ending == "lock and unlock":
        if lock := stage.save([("lock", "principal", first.user)], rng):
            stage.sleep(3)
            stage.save([("unlock", "principal", first.user)], rng, lock=lock.index)


def use_a_limited_key(stage: Stage, rng: random.Random, job: Principal, expires: int) -> None:
    """Its sign-ins are kept, and tried after the key has expired."""
    listed, other = (
        Api(stage.fleet.ca, stage.writer, source).labelled(feature="key", expires=expires)
        for source in (KEY_SOURCE, OTHER_SOURCE)
    )
    kept = []
    while stage.sleep(0.5):
        server = rng.choice(stage.fleet.servers)
        if rng.random() < 0.2:
            other.labelled(flaw="another address").key_sign_in(server, job)
        elif sign_in := listed.key_sign_in(server, job)[1]:
            kept.append((server, sign_in))
        if kept:
            server, sign_in = rng.choice(kept)
            device = rng.choice([it for it in stage.any_devices if it.region == server.region])
            listed.mint(server, sign_in, device)


def _address_in(network: str, rng: random.Random) -> int:
    addresses = ipaddress.ip_network(network)
    return int(addresses[rng.randrange(1, addresses.num_addresses - 1)])
