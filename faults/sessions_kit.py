"""Logins whose look-ups, tokens and records are sent one by one, for the scripts beside it."""

import itertools
import time

from blackbox import Lab, authorize, redeem
from shells import START, STOP, account, change, mark, need
from shells_kit import box, command, listing, subnet


HERE, THERE = "192.0.2.1", "192.0.2.2"
TASKS = itertools.count(1000)


class Terminal:
    """One job's view of a new box."""

    def __init__(self, lab: Lab, job: dict, platform: str):
        self.lab, self.job, self.server = lab, job, lab.server(0)
        self.device, self.linux = box(lab, platform, subnet() + ".1"), platform == "linux"
        change(lab, self.server, devices=[self.device])

    def ask(self, what, remote: str = HERE, user: str = "") -> str:
        name = user or self.job["name"]
        return authorize(self.server, self.device, name, what, port="0", remote=remote)

    def look_up(self, remote: str = HERE, user: str = "") -> None:
        need("a look-up or exec", self.ask(["service=shell", "cmd="], remote, user), "PASS")

    def mint(self) -> dict:
        return self.lab.mint(self.server, self.job, self.device)

    def type(self, minted: dict, remote: str = HERE) -> str:
        user, token = minted["user"], minted["token"]
        return redeem(self.server, self.device, user, token, "0", remote, pap=True)

    def log_in(self, remote: str = HERE) -> dict:
        minted = self.mint()
        if self.linux:
            self.look_up(remote, minted["user"])
        need("a login", self.type(minted, remote), "PASS")
        if self.device["platform"] == "eos":
            self.look_up(remote, minted["user"])
        return minted

    def session(self, remote: str = HERE) -> tuple:
        """A session that begins now. No record is sent yet."""
        return remote, [f"task_id={next(TASKS)}", "service=shell", f"start_time={int(time.time())}"]

    def start(self, session: tuple) -> tuple:
        account(self.server, self.device, self.job["name"], START, session[1], remote=session[0])
        return session

    def stop(self, session: tuple) -> None:
        args = [*session[1], f"stop_time={int(time.time())}"]
        account(self.server, self.device, self.job["name"], STOP, args, remote=session[0])

    def revoke(self, minted: dict) -> None:
        mark(self.lab, self.server, "revoke", token=minted["id"])

    def rows(self, more: str = "") -> list:
        return listing(self.lab, self.server, "device=" + self.device["name"] + more)[0]

    def close(self) -> None:
        name = self.device["name"]
        need("a listing", command(self.lab, "logins", "--device", name)[0], 0)
        closed = command(self.lab, "logins", "close", self.job["name"], name, "--all")
        need(f"a close ({closed[1]})", closed[0], 0)
