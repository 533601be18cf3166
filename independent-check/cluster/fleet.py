"""Reads lab.json: the processes, principals and devices of a cluster."""

import json
import socket
from dataclasses import asdict, dataclass, fields, replace
from pathlib import Path

from clients.devices import ignores_address, shares_lines
from record import Run


@dataclass(frozen=True)
class Server:
    id: str
    region: str
    api: str
    tacacs: tuple
    radius: tuple
    snapshot_dir: str = ""
    audit_dir: str = ""


@dataclass(frozen=True)
class Member:
    id: str
    region: str
    data_dir: str = ""


@dataclass(frozen=True)
class Principal:
    name: str
    role: str = ""
    key: str = ""
    password: str = ""
    totp_secret: str = ""


@dataclass(frozen=True)
class Device:
    name: str
    address: str
    platform: str
    region: str
    secret: str
    no_fallback: bool = False

    def as_record(self) -> dict:
        """What `POST /v1/changes` takes."""
        return {key: value for key, value in asdict(self).items() if value}


class Fleet:
    def __init__(self, path):
        lab = json.loads(Path(path).read_text(encoding="utf-8"))
        self.path = Path(path)
        self.ca = self.path.parent / lab["ca"]
        self.admin = Principal("admin", key=lab["admin_key"])
        self.engineers = [_make(Principal, each) for each in lab["engineers"]]
        self.jobs = [_make(Principal, each) for each in lab["jobs"]]
        self.devices = [_make(Device, each) for each in lab["devices"]]
        self.regions = [region["name"] for region in lab["regions"]]
        self.servers, self.directories, self.shards = [], {}, {}
        for region in lab["regions"]:
            self._add_region(region["name"], region)

    def _add_region(self, name, region):
        self.directories[name] = _make(Member, region["directory"], region=name)
        stores = [_make(Member, each, region=name) for each in region["stores"]]
        self.shards[name] = [stores[at : at + 3] for at in range(0, len(stores), 3)]
        for each in region["servers"]:
            ports = {key: _address(each[key]) for key in ("tacacs", "radius")}
            self.servers.append(_make(Server, each, region=name, **ports))

    def servers_in(self, region):
        return [server for server in self.servers if server.region == region]

    def members_in(self, region: str) -> list[Member]:
        return [
            self.directories[region],
            *(each for shard in self.shards[region] for each in shard),
        ]

    def device(self, region, platform="ios"):
        return next(d for d in self.devices if (d.region, d.platform) == (region, platform))

    def take_away_fallbacks(self) -> list[Device]:
        """Every second device of each kind gets `no_fallback`. Returns those, to be applied."""
        kinds = sorted(self.devices, key=lambda device: (device.region, device.platform))
        changed = {device: replace(device, no_fallback=True) for device in kinds[1::2]}
        self.devices = [changed.get(device, device) for device in self.devices]
        return list(changed.values())

    def describe(self, plan):
        return Run(
            servers={server.id: server.region for server in self.servers},
            directories={region: member.id for region, member in self.directories.items()},
            shards={
                region: [[member.id for member in shard] for shard in shards]
                for region, shards in self.shards.items()
            },
            homes={device.name: device.region for device in self.devices},
            roles={principal.name: principal.role for principal in self.engineers + self.jobs},
            ceiling_s=plan.ceiling_s,
            login_lifetime_s=plan.login_lifetime_s,
            shared=[device.name for device in self.devices if shares_lines(device.platform)],
            by_name=[device.name for device in self.devices if ignores_address(device.platform)],
            no_fallback=[device.name for device in self.devices if device.no_fallback],
            seed=plan.seed,
            whole_log=plan.whole_log,
            features=plan.features,
        )


def _make(kind, entry, **overrides):
    known = {each.name: entry[each.name] for each in fields(kind) if each.name in entry}
    return kind(**{**known, **overrides})


def _address(text):
    host, port = text.rsplit(":", 1)
    return socket.gethostbyname(host), int(port)
