"""A recorded run, and what can be told from it about faults and marks at a request's time."""

import collections
import json
from pathlib import Path

REGION_FAULTS = ("cut", "frozen", "off", "server off")
NODE_FAULTS = ("pause", "kill", *REGION_FAULTS)


class History:
    def __init__(self, folder):
        folder = Path(folder)
        self.calls = collections.defaultdict(list)
        for call in map(json.loads, (folder / "record.jsonl").read_text().splitlines()):
            self.calls[call["op"]].append(call)
        self.audit = json.loads((folder / "audit.json").read_text())
        files = [it for it in (folder / "logs").rglob("*") if it.is_file()]
        self.logs = [it.read_text(errors="replace") for it in files]

    def of(self, *ops):
        return [call for op in ops for call in self.calls[op]]

    def faults(self, call, kinds, after=0):
        return [it for it in self.of("fault") if it["what"] in kinds and overlap(call, it, after)]

    def is_stalled(self, call):
        return any(overlap(call, it) for it in self.of("stall"))

    def is_served(self, call):
        """No fault touched the server asked or, for a token, its device's region or stand-in."""
        regions = {call["at"]}
        if call.get("id") or call["op"] == "mint":
            regions.add(call["region"])
        struck = self.faults(call, REGION_FAULTS, 10) + self.faults(call, NODE_FAULTS, 2)
        return not any(it["whom"].split("-")[0] in regions for it in struck)

    def upstream(self, call):
        """The states of the two upstream servers."""
        return [it["whom"] for it in self.faults(call, ["upstream"])] or ["well well"]

    def marks(self, call):
        """Those that may have reached the call's user."""
        marks = [it for it in self.of("mark") if it["who"] == call["who"] and it["t"] < call["end"]]
        is_old = call["op"] != "mint" and not call["id"]
        return [
            it for it in marks if it["got"] != "refused" and not (is_old and it["kind"] == "logout")
        ]

    def enforced(self, call):
        """The mark that P6 says must hold by now, if any."""
        for mark in self.marks(call):
            due = mark["end"] + 2
            for fault in self.faults(mark | {"end": due}, ["cut", "frozen", "off"], 10):
                if fault["whom"].startswith(call["at"]):
                    due = max(due, fault["end"] + 10)
            if mark["got"] == "saved" and call["t"] > due:
                return mark


def overlap(call, span, after=0):
    return call["end"] >= span["t"] and call["t"] <= span["end"] + after
