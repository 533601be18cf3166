#!/usr/bin/env python3
"""judge.py FOLDER... prints each rule's cases and violations, and exits 1 if there is a violation.
A rule that starts with ~ counts what the manual allows to fail."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

HEAL_S = 10
CLOCK_SLACK_S = 0.5


class Judge:
    def __init__(self, folder, retell=lambda row: row):
        self.folder, self.rows = folder, defaultdict(list)
        self.cases, self.held, self.broken = Counter(), defaultdict(list), defaultdict(list)
        for row in map(json.loads, (folder / "record.jsonl").read_text().splitlines()):
            self.rows[row["op"]].append(retell(row))
        self.mints = {it["id"]: it for it in self.rows["mint"] if it["id"]}
        self.marks = {it["id"]: it for it in self.rows["revoke"]}
        self.shown = defaultdict(lambda: defaultdict(list))
        for row in self.rows["redeem"]:
            self.shown[row["id"]][row["request"]].append(row)

    def case(self, rule, holds, row):
        self.cases[rule] += 1
        (self.held if holds else self.broken)[rule].append(row)

    def during(self, row, *kinds, after=0):
        return [
            it
            for it in self.rows["fault"]
            if it["what"] in kinds and it["t"] <= row["end"] and row["t"] <= it["end"] + after
        ]

    def is_down(self, row):
        faults = self.during(row, "off", "server off", "frozen")
        return any(it["whom"] == row["at"] for it in faults)

    def tokens(self):
        for requests in self.shown.values():
            won = [rows for rows in requests.values() if any(it["got"] == "yes" for it in rows)]
            if won and len(requests) > 1:
                last = [rows for rows in (won[1:] or requests.values()) if rows is not won[0]][-1][
                    0
                ]
                self.case("P1 a token works once", len(won) < 2, last)
            for rows in requests.values():
                decided = [it for it in rows if it["got"] in ("yes", "no")]
                for row in decided[1:]:
                    if row["end"] < decided[0]["t"] + 60:
                        self.case("P2 a resend agrees", row["got"] == decided[0]["got"], row)

    def sign_ons(self):
        attempts = defaultdict(list)
        marks = {it.get("user"): it for it in self.rows["revoke"]}
        for row in self.rows["sign_on"]:
            attempts[row["state"]].append(row)
            mark, is_refused = marks.get(row["user"]), row["got"] != "yes"
            if row["user"] == "stranger":
                self.case("SSO a stranger is refused", is_refused, row)
            if mark and mark["got"] == "saved" and mark["end"] < row["t"]:
                if not any(it["got"] == "yes" for it in attempts[row["state"]][:-1]):
                    self.case("SSO a revocation ends an attempt", is_refused, row)
            for cut in self.during(row, "cut") if row["at"] == "west" else ():
                if cut["t"] + 2 < row["t"] and row["end"] < cut["end"] - 1:
                    self.case("SSO a cut region refuses", is_refused, row)
        rightful = list(self.rows["attempt"])
        for rows in attempts.values():
            won = [it for it in rows if it["got"] == "yes"]
            if others := won and [it for it in rows if it["request"] != won[0]["request"]]:
                self.case("SSO works once", len({it["request"] for it in won}) < 2, others[0])
            for row in won[1:]:
                self.case("SSO a retry gets the same sign-in", row["id"] == won[0]["id"], row)
            rightful += [it for it in rows if it["request"] == (won or rows)[0]["request"]]
        for row in rightful + self.rows["proof"]:
            mark = marks.get(row.get("user", ""))
            if row.get("user") == "stranger" or (mark and mark["t"] < row["end"]):
                continue
            is_away = row["at"] == "west" and self.during(row, "cut", "off", "server off", after=3)
            lacks_provider = row["op"] != "sign_on" and self.during(row, "provider off")
            rule = (
                "~ {}: a part is away" if is_away or lacks_provider else "SSO a good {} is served"
            )
            self.case(rule.format(row["op"]), row["got"] == "yes", row)

    def revocations(self):
        for row in self.rows["command"]:
            mark = self.marks.get(row["id"])
            if not mark or mark["got"] != "saved":
                continue
            due = mark["end"] + 2
            if row["at"] == "west":
                cuts = self.during({"t": mark["t"], "end": due}, "cut", "frozen", after=HEAL_S)
                due = max([due, *(it["end"] + HEAL_S for it in cuts)])
            if row["got"] == "silent" and self.is_down(row):
                continue
            if row["t"] > due:
                self.case("P6 a revoked shell is denied", row["got"] == "no", row)

    def excuse(self, row, mint):
        if self.is_down(row):
            return "the server is down"
        keepers = {mint["stand_in"] or mint["region"]}
        if keepers == {"west"}:
            for lost in self.during({"t": mint["t"], "end": row["end"]}, "lost"):
                is_inside = mint["at"] == "west" and self.during(mint, "cut", after=3)
                saved = next(it["end"] for it in self.rows["cli"] if "--lost" in it["words"])
                if is_inside or mint["t"] < saved:
                    if row["at"] == "west" and self.during({**row, "t": row["end"] + 1}, "cut"):
                        continue
                    if row["op"] == "redeem" or self.during(row, "lost"):
                        return "the lost region had it"
                elif self.during(row, "lost"):
                    keepers = {"east"}
            if self.during(row, "drain", after=60) and self.during(row, "cut", after=3):
                if keepers == {"west"}:
                    return "a cut in the middle of a drain"
            elif self.during(row, "drain", after=600) and self.during(row, "off", after=3):
                keepers = {"east"}
        if row["op"] == "mint" and row["at"] != "west" and row["may_stand_in"]:
            faults = self.during(row, "cut", "off", "frozen")
            is_early = any(row["t"] < it["t"] + 10 for it in faults)
            return "a stand-in has 10 s" if is_early and keepers == {"west"} else None
        if "west" in keepers and self.during(row, "off", "frozen", after=3):
            return "its region is down"
        if (row["at"] == "west") != ("west" in keepers) and self.during(row, "cut", after=3):
            return "across the cut"

    def is_in_its_window(self, row, opens, closes):
        """Judges a request that is surely outside it. A resend counts from its first copy."""
        copies = self.shown[row["id"]][row["request"]] if row["op"] == "redeem" else [row]
        began = min(it["t"] for it in copies)
        if row["end"] < opens - CLOCK_SLACK_S or began > closes + CLOCK_SLACK_S:
            self.case(f"GRANT no {row['op']} outside its window", row["got"] != "yes", row)
        return opens + CLOCK_SLACK_S < began and row["end"] < closes - CLOCK_SLACK_S

    def service(self):
        for row in self.rows["mint"] + self.rows["redeem"] + self.rows["command"]:
            mint, mark = self.mints.get(row["id"], row), self.marks.get(row["id"])
            if mint["kind"] == "after" or (mark and mark["t"] < row["end"]):
                continue
            if mint["window"] and not self.is_in_its_window(row, *mint["window"]):
                continue
            if row["op"] == "redeem":
                rivals = [
                    it
                    for request, rows in self.shown[row["id"]].items()
                    for it in rows
                    if request != row["request"] and it["got"] != "no" and it["t"] < row["end"]
                ]
                if row["end"] > mint["t"] + 58:
                    continue
                if rivals:
                    if not self.excuse(row, mint):
                        self.case("P11 a second use is decided", row["got"] in ("yes", "no"), row)
                    continue
            if excuse := self.excuse(row, mint):
                self.case(f"~ {row['op']}: {excuse}", row["got"] == "yes", row)
                continue
            self.case(f"P11 a good {row['op']} is served", row["got"] == "yes", row)
            if row["got"] == "yes":
                self.case(f"P12 a {row['op']} takes under 2 s", row["end"] - row["t"] < 2, row)

    def audit(self):
        records, unanswered = json.loads((self.folder / "audit.json").read_text())
        self.case("P13 the search is whole", not unanswered, {"t": 0, "why": str(unanswered)})
        kept = {
            (it["event"], it.get(key))
            for it in records
            for key in ("token", "sign_in", "command", "request_id")
            if it.get("outcome", "ok") in ("ok", "saved")
        }
        for op in ("sign_in", "sign_on", "mint", "redeem", "account", "revoke"):
            for row in self.rows[op]:
                if row["got"] in ("yes", "saved"):
                    key = op, row["id"]
                    if op == "account":
                        key = op, "show " + row["request"]
                    elif op == "sign_on":
                        key = "sign_in", row["id"]
                    elif op == "revoke":
                        key = "change", row["request"]
                    self.case(f"P13 each {op} has its record", key in kept, row)

    def judge(self):
        self.tokens()
        self.sign_ons()
        self.revocations()
        self.service()
        if (self.folder / "audit.json").exists():
            self.audit()
        else:
            self.case("the round ran to its end", False, {"t": 0})
        for row in self.rows["cli"] + self.rows["crash"]:
            self.case("commands and scripts succeed", row.get("got") == 0, row)
        return self

    def report(self):
        stood_in = sum(bool(it["stand_in"]) for it in self.mints.values())
        print(f"{self.folder}: {stood_in} tokens of stand-ins, {len(self.rows['stall'])} stalls")
        for rule, count in sorted(self.cases.items()):
            print(f"{count:7} {len(self.broken[rule]):5}  {rule}")
            if not rule.startswith("~"):
                self.show(self.broken[rule])
        return any(rows for rule, rows in self.broken.items() if not rule.startswith("~"))

    def show(self, rows):
        groups = defaultdict(list)
        for row in rows:
            mint = self.mints.get(row.get("id"), row)
            where = f"at {row.get('at')}, of {mint.get('region')}, stand-in {mint.get('stand_in')}"
            groups[f"{where}: {row.get('got')} {row.get('why', '')[-60:]!r}"].append(row)
        for text, alike in list(groups.items())[:12]:
            times = sorted({int(it["t"]) for it in alike})
            print(f"{'':15}{len(alike)} {text}, seconds {times[:14]}, as {alike[0].get('id')}")


if __name__ == "__main__":
    sys.exit(any([Judge(Path(folder)).judge().report() for folder in sys.argv[1:]]))
