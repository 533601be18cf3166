"""Runs `latchkey lab` commands on one lab."""

import os
import shlex
import subprocess
import threading
from pathlib import Path

from cluster.fleet import Fleet

CHECKOUT_LAUNCHER = Path(__file__).resolve().parents[2] / "latchkey"
LAUNCHER = shlex.split(os.environ.get("LATCHKEY_COMMAND", "")) or [str(CHECKOUT_LAUNCHER)]
COMMAND_TIMEOUT_S = 300

# Starting a lab takes every core, so labs start in turn.
_starting = threading.Lock()


def latchkey(*words: object) -> subprocess.CompletedProcess:
    command = [*LAUNCHER, *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)


class Lab:
    """A context manager: the lab is up inside it, and down after it whatever happens."""

    def __init__(self, folder, *options, **settings):
        self.folder = Path(folder)
        self._options = ["--wan-rtt", "80ms", *options]
        for key, value in settings.items():
            self._options += ["--set", f"{key}={value}"]

    def __enter__(self):
        try:
            with _starting:
                self._run("up", *self._options)
            self.fleet = Fleet(self.folder / "lab.json")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self._run("down")

    def cut(self, region, *link):
        self._run("cut", region, *link)

    def heal(self, region, *link):
        self._run("heal", region, *link)

    def kill(self, *processes, reboot=False):
        self._run("kill", *_ids(processes), *(["--reboot"] if reboot else []))

    def start(self, *processes):
        self._run("start", *_ids(processes))

    def pause(self, *processes):
        self._run("pause", *_ids(processes))

    def resume(self, *processes):
        self._run("resume", *_ids(processes))

    def handicap(self, process, verb: str, *how: str) -> None:
        """`verb` is slow-disk, isolate or starve."""
        self._run(verb, process.id, *how)

    def mend(self, process) -> None:
        self._run("mend", process.id)

    def _run(self, verb, *arguments):
        done = latchkey("lab", verb, *arguments, "--dir", self.folder)
        if done.returncode:
            raise RuntimeError(f"lab {verb} {' '.join(arguments)}: {done.stdout}{done.stderr}")


def _ids(processes):
    return [process.id for process in processes]
