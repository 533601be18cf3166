#!/usr/bin/env python3
"""Does one machine's part of a drill on many machines. Run each step on all of them at once.

Machine 0 fills the cluster and checks the histories. Then come the three directory members, the
store members, and the servers, each region's first before the others. Every process has a machine
of its own, and a server shares its machine with the load of its devices. The west's first machine
has two servers, so that the devices of one that is killed stay off the network.

The folder of --kit holds layout.json, the workloads, and what "pack" writes there. A layout is like
{"prefix": "host", "shards": [5, 4, 3], "servers": [25, 19, 12]}, for machines named host0 and so on.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

REGIONS = ("west", "central", "east")
FILES_PORT = 8000


class Layout:
    """Which machine runs each process, and each part of the load."""

    def __init__(self, file: Path) -> None:
        facts = json.loads(file.read_text())
        self.prefix, self.shards = facts["prefix"], dict(zip(REGIONS, facts["shards"]))
        self.servers = dict(zip(REGIONS, facts["servers"]))
        members = [f"{region}-directory" for region in REGIONS]
        for region, shards in self.shards.items():
            members += [f"{region}-store-{s}-{m}" for s in range(shards) for m in range(3)]
        self.machine = {name: number for number, name in enumerate(members, 1)}
        sites = [(region, n) for region, count in self.servers.items() for n in range(count)]
        sites.sort(key=lambda site: site[1] > 0)
        self.sites = dict(enumerate(sites, len(members) + 1))
        for number, (region, n) in self.sites.items():
            self.machine[f"{region}-server-{n + (region == 'west')}"] = number
        self.machine["west-server-0"] = self.machine["west-server-1"]

    def players(self, which: str) -> dict[int, tuple[str, int]]:
        """The machines that send load: "all", each region's "first", or those of one region."""
        return {
            number: (region, n)
            for number, (region, n) in self.sites.items()
            if which in ("all", region) or (which, n) == ("first", 0)
        }

    def topology(self, last_machine: int) -> str:
        def place(name: str) -> dict[str, Any]:
            ports = {"api": 8444, "tacacs": 4949, "radius": 1813} if name == "west-server-0" else {}
            return {"host": f"{self.prefix}{self.machine[name]}", **ports}

        def region(name: str) -> dict[str, Any]:
            servers = [f"{name}-server-{n}" for n in range(self.servers[name] + (name == "west"))]
            shards = range(self.shards[name])
            return {
                "name": name,
                "directory": place(f"{name}-directory"),
                "shards": [[place(f"{name}-store-{s}-{m}") for m in range(3)] for s in shards],
                "servers": [place(it) for it in servers if self.machine[it] <= last_machine],
            }

        options = {"proxy_senders": ["0.0.0.0/0"]}
        return json.dumps({"server_options": options, "regions": list(map(region, REGIONS))})


class Machine:
    """The steps. They signal only processes that they started."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.kit, self.number = options.kit.resolve(), options.number
        self.data, self.work = options.data / "run", options.work
        self.launcher = self.work / "release/latchkey"
        self.layout = Layout(self.kit / "layout.json")
        self.names = [name for name, at in self.layout.machine.items() if at == self.number]

    def pack(self) -> None:
        """Beforehand, with a rehearsed release in WORK/release: makes the kit's two archives."""
        shutil.rmtree(self.work / "cluster", ignore_errors=True)
        (self.work / "topology.json").write_text(self.layout.topology(max(self.layout.sites)))
        self.latchkey("init", "topology.json", "--dir", "cluster")
        for names in (["release"], ["cluster", "topology.json"]):
            archive = self.kit / f"{names[0]}.tar.zst"
            subprocess.run(["tar", "-caf", archive, *names], cwd=self.work, check=True)

    def install(self) -> None:
        """Unpacks the kit, and starts this machine's processes with empty disks."""
        self.wipe()
        (self.work / "files").mkdir(parents=True, exist_ok=True)
        self.unpack("release")
        self.unpack("cluster")
        for name in self.names:
            shutil.copytree(self.work / "cluster" / name, self.data / name)
        os.sync()
        self.start()

    def fill(self, workload: str) -> None:
        """On machine 0: adds the fleet. It needs only each region's first machine of servers."""
        facts = json.loads((self.kit / workload).read_text())
        (self.work / "first.json").write_text(self.layout.topology(min(self.layout.sites) + 2))
        sizes = [f"--{kind}={facts['fleet'][kind]}" for kind in ("devices", "engineers", "jobs")]
        shares = ",".join(map(str, facts["region_share"]))
        self.latchkey(
            "lab", "fill", "first.json", "--dir=cluster", *sizes, f"--region-share={shares}"
        )
        lab = json.loads((self.work / "cluster/lab.json").read_text())
        (self.work / "files/first-lab.json").write_text(json.dumps(lab))
        first = [dict(region) for region in lab["regions"]]
        topology = json.loads((self.work / "topology.json").read_text())
        for region, planned in zip(lab["regions"], topology["regions"]):
            known = region["servers"] = list(region["servers"])
            last, last_host = known[-1], planned["servers"][len(known) - 1]["host"]
            for n, place in list(enumerate(planned["servers"]))[len(known) :]:
                text = json.dumps(last).replace(last["id"], f"{region['name']}-server-{n}")
                known.append(json.loads(text.replace(f"{last_host}:", f"{place['host']}:")))
        (self.work / "files/all-lab.json").write_text(json.dumps(lab))
        for whole in lab["regions"]:
            regions = [whole if it["name"] == whole["name"] else it for it in first]
            file = self.work / f"files/{whole['name']}-lab.json"
            file.write_text(json.dumps({**lab, "regions": regions}))

    def save(self) -> None:
        """Stops the processes and keeps their state, so that several runs can start from it."""
        self.kill(self.names)
        self.data.mkdir(exist_ok=True)
        folders = [self.data, *Path("/dev/shm").glob("latchkey-*")]
        subprocess.run(["tar", "-cPf", self.work / "saved.tar", *folders], check=True)

    def reset(self) -> None:
        """Starts the kit's release on what was saved, or empty. Stop every machine first."""
        (self.work / "files/faults").unlink(missing_ok=True)
        if not (self.work / "saved.tar").exists():
            self.install()
            return
        self.wipe()
        self.unpack("release")
        subprocess.run(["tar", "-xPf", self.work / "saved.tar"], check=True)
        os.sync()
        self.start()

    def stop(self) -> None:
        """Kills this machine's processes, and its load."""
        self.kill([*self.names, "load"])

    def load(self, workload: str, seed: str, which: str = "all") -> None:
        """Prepares this machine's part, on "all", the "first" or one region's machines. Returns when ready."""
        sites = self.layout.players(which)
        if self.number not in sites:
            return
        self.copy(0, f"{which}-lab.json", "lab.json")
        region, n = sites[self.number]
        alike = sum(1 for it, _ in sites.values() if it == region)
        part = f"{list(sites).index(self.number) + 1}/{len(sites)}"
        (self.work / "start").write_text("")
        (self.work / "load.log").write_text("")
        drill = f"{self.launcher} drill {self.kit / workload} --seed {seed} --cluster lab.json"
        drill += f" --part {part} --play {region}:{n + 1}/{alike} --history files/history"
        self.launch("load", "bash", "-c", f"exec {drill} < <(timeout 1200 tail -f start)")
        while self.pid_of("load") and "ready" not in (self.work / "load.log").read_text():
            time.sleep(0.5)
        print((self.work / "load.log").read_text()[-400:], end="")

    def go(self, start: str, *faults: str) -> None:
        """Starts the load at a Unix time, or in +SECONDS by machine 0's clock. A fault is
        SECOND,FOR,kill,ID or SECOND,power_loss,REGION. A shard's ID stands for its leader."""
        if start.startswith("+"):
            start = self.agree_on_start(float(start))
        with open(self.work / "start", "a") as out:
            print(start, file=out)
        (self.work / "files/faults").write_text("")
        for fault in faults:
            second, *length, action, subject = fault.split(",")
            names = [name for name in self.names if f"{name}-".startswith(f"{subject}-")]
            if not names:
                continue
            time.sleep(max(0, float(start) + float(second) - time.time()))
            if action == "kill" and subject not in names and not self.leads(names[0]):
                continue
            begin = time.time()
            if action == "kill":
                self.kill(names)
            else:
                self.send(names, signal.SIGSTOP)
            region = REGIONS.index(subject.split("-")[0])
            self.note(do=action, region=region, processes=names, begin=begin, applied=time.time())
            if length:
                time.sleep(float(length[0]))
                self.start(names)

    def reboot(self) -> None:
        """Ends a loss of power: starts the processes again, without what was only in memory."""
        self.kill(self.names)
        self.forget()
        self.start()

    def gather(self, folder: str, which: str = "all") -> None:
        """On machine 0: copies every history into a folder, and merges the faults' times there."""
        (self.work / folder).mkdir(exist_ok=True)
        sites = self.layout.players(which).items()
        with ThreadPoolExecutor(len(sites)) as pool:
            jobs = [(at, "history", f"{folder}/{it}-{n}.history") for at, (it, n) in sites]
            list(pool.map(lambda job: self.copy(*job), jobs))
        merged: dict[int, list[dict[str, Any]]] = {}
        for number in [*range(1, min(self.layout.sites)), *self.layout.players(which)]:
            fault: dict[str, Any] = {}
            for line in self.copy(number, "faults", "faults").read_text().splitlines():
                fault |= json.loads(line)
            if fault:
                key = fault["region"] if fault["do"] == "power_loss" else number
                merged.setdefault(key, []).append(fault)
        (self.work / folder / "faults.json").write_text(
            json.dumps(list(map(span, merged.values())))
        )

    def start(self, names: list[str] | None = None) -> None:
        """Starts this machine's processes, and serves its history and faults to machine 0."""
        undo = time.time()
        for name in names or self.names:
            config = self.data / name / "config.yaml"
            self.launch(name, self.launcher, name.split("-")[1], "--config", config)
        if not self.pid_of("files"):
            self.launch("files", sys.executable, "-m", "http.server", FILES_PORT, "-d", "files")
        faults = self.work / "files/faults"
        if faults.exists() and faults.read_text():
            self.note(undo=undo, undone=time.time())

    def agree_on_start(self, wait_s: float) -> str:
        """A time that is passed to each machine by hand is easily missed."""
        if self.number == 0:
            (self.work / "files/start").write_text(str(time.time() + wait_s))
        for _ in range(600):
            with contextlib.suppress(OSError, ValueError):
                start = self.copy(0, "start", "agreed").read_text()
                if float(start) > time.time():
                    return start
            time.sleep(0.2)
        raise TimeoutError("machine 0 set no start")

    def leads(self, name: str) -> bool:
        log = (self.work / f"{name}.log").read_text()
        return re.findall(rf"{name} (leads|follows|stops leading)", log)[-1:] == ["leads"]

    def unpack(self, name: str) -> None:
        subprocess.run(["tar", "-xf", self.kit / f"{name}.tar.zst"], cwd=self.work, check=True)

    def launch(self, name: str, *command: object) -> None:
        with open(self.work / f"{name}.log", "ab") as log:
            words = list(map(str, command))
            process = subprocess.Popen(
                words,
                cwd=self.work,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.work / f"{name}.pid").write_text(f"{process.pid} {stat(process.pid)[19]}")

    def pid_of(self, name: str) -> int | None:
        """Of a process that still runs. Its time of birth tells it from a later one."""
        try:
            pid, birth = (self.work / f"{name}.pid").read_text().split()
            fields = stat(pid)
        except OSError:
            return None
        return int(pid) if fields[19] == birth and (fields[0], fields[17]) != ("Z", "1") else None

    def send(self, names: list[str], number: int) -> None:
        for pid in filter(None, map(self.pid_of, names)):
            os.kill(pid, number)

    def kill(self, names: list[str]) -> None:
        self.send(names, signal.SIGKILL)
        while any(map(self.pid_of, names)):
            time.sleep(0.01)

    def forget(self) -> None:
        for folder in Path("/dev/shm").glob("latchkey-*"):
            shutil.rmtree(folder)

    def wipe(self) -> None:
        self.stop()
        self.forget()
        shutil.rmtree(self.data, ignore_errors=True)

    def note(self, **facts: object) -> None:
        with open(self.work / "files/faults", "a") as out:
            print(json.dumps(facts), file=out)

    def copy(self, machine: int, name: str, target: str) -> Path:
        url = f"http://{self.layout.prefix}{machine}:{FILES_PORT}/{name}"
        urllib.request.urlretrieve(url, self.work / target)
        return self.work / target

    def latchkey(self, *words: str) -> None:
        subprocess.run([self.launcher, *words], cwd=self.work, check=True)


def stat(pid: int | str) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()


def span(parts: list[dict[str, Any]], clocks_differ_s: float = 0.05) -> dict[str, Any]:
    """One fault, from what each machine that it hit wrote down."""
    whole = {**parts[0], "processes": [name for part in parts for name in part["processes"]]}
    for first, last in (("begin", "applied"), ("undo", "undone")):
        whole[first] = min(part[first] for part in parts) - clocks_differ_s
        whole[last] = max(part[last] for part in parts) + clocks_differ_s
    return whole


def main(kind: type[Machine], names: str, description: str) -> None:
    steps = names.split()
    parser = argparse.ArgumentParser(
        description=description,
        epilog="\n".join(f"{step:8}{getattr(kind, step).__doc__}" for step in steps),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--kit", type=Path, required=True)
    parser.add_argument("--work", type=Path, required=True, help="the same path on every machine")
    parser.add_argument("--data", type=Path, default=Path(), help="on the disk under test")
    parser.add_argument("--number", type=int, default=0, help="this machine's")
    parser.add_argument("step", choices=steps)
    parser.add_argument("words", nargs="*")
    options = parser.parse_args()
    getattr(kind(options), options.step)(*options.words)


if __name__ == "__main__":
    main(Machine, "pack install fill save reset stop start load go reboot gather", __doc__)
