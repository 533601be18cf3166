"""The runbook's steps on a lab, for the scripts beside this file."""

import contextlib
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

from blackbox import Lab, seconds_until
from core_kit import marks
from shells import admin, call, faults, need

SENDERS = 40


def cli(*args, program="./latchkey", timeout=200):
    """The exit status, and all that the command printed."""
    done = subprocess.run(
        [program, *map(str, args)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=timeout,
    )
    return done.returncode, done.stdout.strip()


def must(*args, **more):
    status, output = cli(*args, **more)
    need(f"latchkey {args[0]} ({output})", status, 0)
    return output


def say(text):
    print("      " + str(text).replace("\n", "\n      "), flush=True)


def directories(lab):
    return [region["directory"]["id"] for region in lab.regions]


def stores(lab, region):
    return [member["id"] for member in lab.regions[region]["stores"]]


def state(lab, server):
    return call(lab, server, "GET", "/v1/status")[1]


def await_state(lab, wanted, regions=(0, 1, 2), limit=90, above=0):
    def reached():
        return all(
            (now := state(lab, lab.server(n)))["state"] == wanted and now["mark_index"] > above
            for n in regions
        )

    need(f"regions {regions} are {wanted}", seconds_until(reached, limit) is not None, True)


def signs_in(lab, server, job):
    return lab.post(server, "/v1/sign-ins", {"key": job["key"]})[0]


def lose(lab, *ids):
    """Their machines are gone, with their data."""
    lab.do("kill", *ids, "--reboot")
    for each in ids:
        shutil.rmtree(lab.dir / each / "data")


def restore(lab, *args, server="west-server-0", out="restored"):
    shutil.rmtree(lab.dir / out, ignore_errors=True)
    return cli(
        "restore", *args, "--config", lab.dir / server / "config.yaml", "--out", lab.dir / out
    )


def install(lab, *ids, out="restored"):
    for each in ids:
        shutil.rmtree(lab.dir / each / "data", ignore_errors=True)
        shutil.copytree(lab.dir / out / each / "data", lab.dir / each / "data")
    lab.do("start", *ids)


def start_with(lab, process, *more, program="./latchkey"):
    """Starts a process as an operator would. The lab is told of it, and so can signal and end it."""
    role = (
        "directory"
        if process.endswith("directory")
        else "store"
        if "-store-" in process
        else "server"
    )
    options = "-XX:TieredStopAtLevel=1 -Xmx512m -XX:ActiveProcessorCount=2"
    with open(lab.dir / "logs" / f"{process}.log", "a") as log:
        child = subprocess.Popen(
            [str(program), role, "--config", str(lab.dir / process / "config.yaml"), *more],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
            env={**os.environ, "LATCHKEY_JAVA_OPTIONS": options},
        )
    file = lab.dir / "control" / f"{process}.pid.json"
    known = json.loads(file.read_text())
    ticks = int(Path(f"/proc/{child.pid}/stat").read_text().rsplit(") ", 1)[1].split()[19])
    file.write_text(
        json.dumps(
            {
                key: child.pid if key == "number" else ticks if "icks" in key else value
                for key, value in known.items()
            }
        )
    )
    return child


def earlier(commit):
    """The launcher of an earlier release, which is built from the history where the project's tests keep it."""
    folder = Path(os.environ.get("EARLIER_RELEASES", "target")).absolute() / f"release-{commit}"
    if not folder.exists():
        archive = subprocess.run(
            ["git", "archive", commit], stdout=subprocess.PIPE, check=True
        ).stdout
        draft = tempfile.mkdtemp(dir=folder.parent)
        subprocess.run(["tar", "-x", "-C", draft], input=archive, check=True)
        os.rename(draft, folder)
    must("--version", program=folder / "latchkey", timeout=900)
    return folder / "latchkey"


class EarlierLab(Lab):
    """A lab that an earlier release has founded. Its `start` runs that release."""

    def __init__(self, program, *options):
        super().__init__(*options)
        self.program = program

    def __enter__(self):
        try:
            must("lab", "up", "--dir", self.dir, *self.options, program=self.program)
            self.facts = json.loads((self.dir / "lab.json").read_text())
        except BaseException:
            self.__exit__()
            raise
        self.regions = self.facts["regions"]
        self.tls = ssl.create_default_context(cafile=self.dir / self.facts["ca"])
        return self

    def do(self, *args, check=True):
        (must if check else cli)("lab", *args, "--dir", self.dir, program=self.program)


def run_earlier(scenario, commit, *options):
    try:
        with EarlierLab(earlier(commit), "--brief", *options) as lab:
            scenario(lab)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"{len(faults)} fault(s)")
    sys.exit(1 if faults else 0)


def log_of(lab, process):
    return (lab.dir / "logs" / f"{process}.log").read_text()


def restore_everything(lab, backup, *sources):
    """Every machine is lost. The backup is left, with these options or else with every audit folder. Gives the restore's report."""
    members = [each for n in range(3) for each in stores(lab, n)]
    servers = [server["id"] for region in lab.regions for server in region["servers"]]
    time.sleep(1)
    lab.do("kill", *servers)
    lose(lab, *directories(lab), *members)
    for each in servers:
        for file in (lab.dir / each / "snapshots").iterdir():
            file.unlink()
    status, report = restore(
        lab,
        backup,
        *(
            sources
            or [
                word for each in servers + members for word in ("--audit", lab.dir / each / "audit")
            ]
        ),
    )
    need(f"the restore ({report})", status, 0)
    install(lab, *directories(lab))
    firsts = [stores(lab, n)[0] for n in range(3)]
    lab.do("start", *servers, *(each for each in members if each not in firsts))
    for each in firsts:
        start_with(lab, each, "--override-floor", "every disk is lost")
    must(
        "status", "--wait", 120, "--lab", lab.dir, "--key-file", lab.dir / "restored" / "admin.key"
    )
    await_state(lab, "current")
    return report


def restore_from_a_region_that_missed_the_changes(lab, backup, before_the_heal=lambda: None):
    """East has been cut off since before them. The directory is lost, is restored from what east knows, and then the cut heals."""
    before = state(lab, lab.server(0))["mark_index"]
    lose(lab, *directories(lab))
    status, report = restore(lab, backup, server="east-server-0")
    need(f"the restore ({report})", status, 0)
    install(lab, *directories(lab)[:2])
    await_state(lab, "current", [0, 1], above=before)
    before_the_heal()
    lab.do("heal", "east")
    install(lab, "east-directory")
    await_state(lab, "current", above=before)
    must(
        "status", "--wait", 120, "--lab", lab.dir, "--key-file", lab.dir / "restored" / "admin.key"
    )
    time.sleep(2)
    return report


def cut_off_east(lab):
    lab.do("cut", "east")
    await_state(lab, "cut", [2])
    need(
        "the others can save",
        seconds_until(lambda: lab.revoke(lab.server(0), principal="job-19") == "saved", 30)
        is not None,
        True,
    )


def unlock_device(lab, server, name):
    if call(lab, server, "GET", "/v1/locks?device=" + name, None, admin(lab, server))[1]["locks"]:
        return cli("unlock", "device:" + name, "--lab", lab.dir)[0]


def cut_off_while_marking(lab, region):
    """Gives the outcomes of the last mark of each sender."""
    server, stop, last = lab.server(region), threading.Event(), {}
    credential = admin(lab, server)

    def send(n):
        time.sleep(n / SENDERS)
        while not stop.is_set():
            token = f"token:{uuid.uuid4().hex[:16]}:job-19:west-ios-0"
            with contextlib.suppress(OSError):
                reply = marks(lab, server, [{"kind": "revoke", "token": token}], credential)[1]
                last[n] = reply.get("outcome")

    senders = [threading.Thread(target=send, args=(n,)) for n in range(SENDERS)]
    for each in senders:
        each.start()
    time.sleep(3)
    if "--control" in sys.argv:
        stop.set()
        time.sleep(3)
    lab.do("cut", lab.regions[region]["name"])
    stop.set()
    for each in senders:
        each.join()
    return list(last.values())
