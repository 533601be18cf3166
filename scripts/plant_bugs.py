#!/usr/bin/env python3
"""Shows that the simulation's checks can fail.

Plants each bug, one at a time, in scratch copies of the sources that it touches, and runs seeds
until an invariant breaks. For a bug that random traffic does not show, it runs scenarios instead.
Usage: scripts/plant_bugs.py [--seeds N] [--threads N] [--classpath PATH] [--sample | BUG...]
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SOURCES = ROOT / "src/main/java/latchkey"
JDK = Path(os.environ["JAVA_HOME"], "bin") if "JAVA_HOME" in os.environ else Path()

# Each bug is a list of (file, code, replacement). White space in the code matches any.
BUGS: dict[str, list[tuple[str, str, str]]] = {
    "no-receipt": [("store/Tokens", "keep(receipt, token.minted().signIn().principal());", "")],
    "a-late-witness-hands-nothing-over": [("store/EraCrossing", "&& crosses(part)", "&& false")],
    "a-late-witness-takes-an-early-image": [
        ("directory/DirectoryClient", "completedFuture(found.index())", "completedFuture(0L)")
    ],
    "a-moved-token-is-unknown": [("store/Tokens", "return forwarded.get(hash);", "return null;")],
    "moved-mints-are-numbered-afresh": [
        ("store/Tokens", "lastNumber = Math.max(lastNumber, theirNewestMint);", "")
    ],
    "a-deposit-is-dropped": [
        (
            "store/Deposits",
            'held.putLast(id, new Deposit(id, record, tokenId, nowMs, nowMs, ""));',
            "",
        )
    ],
    "snapshot-drops-deposits": [
        ("store/Deposits", "FrozenPart.of(CODEC, held.values())", "FrozenPart.of(CODEC, List.of())")
    ],
    "no-receipt-for-a-refusal": [
        (
            "store/Tokens",
            "spend(token, redeem, refusal, nowMs).redemption(false, Optional.empty())",
            'Redemption.refused(refusal, "")',
        )
    ],
    "a-receipt-answers-any-request": [
        (
            "store/Tokens",
            "bothHaveSenders ? sent.equals(copy) : request.equals(asked.request())",
            "true",
        )
    ],
    "snapshot-drops-receipts": [
        ("store/Tokens", "RECEIPTS.readEach(in, this::keepRestored);", "RECEIPTS.readAll(in);")
    ],
    "a-spent-step-signs-in-again": [
        ("directory/CodeSteps", "step <= lastStep &&", "step < lastStep &&"),
        ("directory/CodeSteps", "matched <= lastStep", "matched < lastStep"),
    ],
    "a-server-signs-in-alone-in-a-cut": [
        (
            "server/SignIns",
            "() -> tryCode(name, password, code, requestId, source)",
            "() -> tryCode(name, password, code, requestId, source).exceptionallyCompose(failure ->"
            " Refused.reasonOf(failure) != Refusal.NO_MAJORITY ? failedFuture(failure)"
            " : CompletableFuture.completedFuture(new SignIn(name, core.around.random().nextLong(),"
            " 0, core.view().index(), core.lease.timeMs() + 10_000)))",
        )
    ],
    "a-server-judges-wrong-codes-itself": [
        (
            "server/SignIns",
            "String hash = enrolment",
            "if (enrolment.isPresent() && CodeSteps.matches(core.keyring.open("
            "Keyring.Purpose.CODE_SECRET, enrolment.get().sealedCodeSecret()).get(), code,"
            " core.lease.timeMs()).length == 0)"
            " return failedFuture(new Refused(Refusal.BAD_CREDENTIALS)); String hash = enrolment",
        )
    ],
    "saved-before-a-majority-applied": [
        ("directory/DirectoryMember", "? appliedByAPeer(saved)", "? completedFuture(result)")
    ],
    "no-majority-check-before-a-change": [
        (
            "directory/DirectoryMember",
            "CheckMajority() -> replica.barrier()",
            "CheckMajority() -> (replica.isLeader() ? completedFuture(null) : replica.barrier())",
        )
    ],
    "marks-pruned-early": [
        ("directory/DirectoryState", ".timeMs() >= markLifetimeMs", ".timeMs() >= 0")
    ],
    "lease-counted-from-receipt": [
        ("server/Lease", "sentAtMs + renewal.leaseMs()", "loop.monotonicMs() + renewal.leaseMs()")
    ],
    "lease-of-three-seconds": [("store/Rounds", "long LEASE_MS = 1700", "long LEASE_MS = 3000")],
    "one-answer-confirms-a-round": [
        ("store/Rounds", "answered.size() >= 2", "answered.size() >= 1"),
        ("store/Rounds", "checked.size() >= 2;", "checked.size() >= 1;"),
        ("store/Rounds", "answered.size() - 2L", "answered.size() - 1L"),
    ],
    "no-lease-in-a-cut": [("store/Rounds", "(misses >= MISSES_FOR_A_CUT)", "(false)")],
    "no-witness-poll": [("server/Lease", "? Standing.UNSURE", "? Standing.CURRENT")],
    "no-barrier-in-a-poll": [
        ("store/Witness", "poll.caughtUp() ||", "true ||"),
        ("store/Witness", ".thenCompose(_ -> backLease())", ""),
    ],
    "local-lock-leaves-the-cache": [("server/Broker", "cache.forgetLocked();", "")],
    "local-lock-lets-a-login-in": [
        ("store/Tokens", "refusal != null || redeem.locked().isPresent()", "refusal != null")
    ],
    "local-lock-is-not-in-snapshots": [
        ("store/KeptLocks", "frozen = locks.all()", "frozen = List.of()")
    ],
    "local-lock-is-untold-at-a-start": [("store/Witness", "return untold", "return false")],
    "local-lock-ends-with-the-heal": [
        (
            "server/Broker",
            "saver.progressed();",
            "saver.progressed(); if (!renewal.cut()) core.enforce(LocalLocks.NONE);",
        )
    ],
    "local-lock-is-saved-again": [
        ("directory/LocalLockRules", "view.marks().settles(lock) || !stillMayLock", "!stillMayLock")
    ],
    "local-lock-outlives-its-author": [
        ("directory/LocalLockRules", "view.marks().revocationOf(by) == null", "true")
    ],
    "local-lock-is-lifted-before-saving": [
        ("directory/LocalLockRules", "|| !savable(List.of(lock), view).isEmpty()", "")
    ],
    "local-lock-is-reported-at-once": [
        ("server/LocalLocking", "= LocalLock.LIST_HOLDS_MS - 2000", "= 0")
    ],
    "local-lock-stays-with-its-name": [
        ("store/KeptLocks", "heirs.after(earlier)", "List.<LocalLock>of()")
    ],
    "a-loss-of-power-loses-shells": [
        ("store/RestoreWatch", "EndDoubt(it.toMs(), false)", "EndDoubt(it.toMs(), true)")
    ],
    "a-restore-ignores-lost-moves": [
        ("store/shells/LostMoves", "if (names.contains(device.key.name()))", "if (false)")
    ],
    "a-stop-empties-a-junos-line": [
        (
            "store/shells/LineState",
            "mayEmpty && after.count.isAllProbablyStopped()",
            "kind == LineKind.UNASKED || (mayEmpty && after.count.isAllProbablyStopped())",
        )
    ],
    "no-ceiling": [("model/Standing", "pastCeiling ? STALE", "false ? STALE")],
    "no-flush-on-a-mark": [("server/LineCache", ">= touches.latest(line)", ">= 0")],
    "a-shard-ignores-the-senders-index": [
        ("store/StoreMember", "markIndex() >= markIndex", "true")
    ],
    "one-answer-for-a-batch-of-lines": [
        ("server/LineReads", "live.summaries().get(i)", "live.summaries().getFirst()")
    ],
    "no-bar": [("store/shells/LineState", "return logins.anyRevoked();", "return false;")],
    "a-stop-never-lifts-a-bar": [
        (
            "store/shells/LineState",
            "ShellCount left = before.count.stop(",
            "ShellCount left = isBarred() ? count : before.count.stop(",
        )
    ],
    "a-late-stop-closes-the-ports-next-shell": [
        (
            "store/shells/LineState",
            "return mayEmpty && after.count.isAllProbablyStopped()",
            "return kind == LineKind.OWN_PORT || mayEmpty && after.count.isAllProbablyStopped()",
        )
    ],
    "own-port-stops-are-ignored": [
        (
            "store/shells/RecordCounter",
            "case STOP -> countStop(device, record);",
            "case STOP -> { if (record.line().kind() != LineKind.OWN_PORT)"
            " countStop(device, record); }",
        )
    ],
    "a-stop-ends-the-oldest-login": [
        (
            "store/shells/ShellCount",
            "int matched = match(stop, doubts);",
            "int matched = find(Shell::counts);",
        )
    ],
    "a-stop-ends-a-shared-line": [
        (
            "store/shells/LineState",
            "return mayEmpty && after.count.isAllProbablyStopped()",
            "return kind == LineKind.SHARED || mayEmpty && after.count.isAllProbablyStopped()",
        )
    ],
    "a-guess-empties-a-shared-line": [
        (
            "store/shells/LineState",
            "boolean mayEmpty =",
            "boolean mayEmpty = kind == LineKind.SHARED ||",
        )
    ],
    "a-guess-empties-a-port": [("store/shells/LineState", "!doubts.cautious() &&", "")],
    "a-jobs-logout-bars": [
        (
            "store/shells/LineLogins",
            "marks.hit(token)",
            "marks.hit(token) || marks.logOut(token.signIn())",
        )
    ],
    "a-jobs-logout-expires-nothing": [
        ("store/shells/MarksSince", "return marks.loggedOutAt(signIn) > index;", "return false;")
    ],
    "a-jobs-logout-expires-other-runs": [
        ("store/shells/LineLogins", "untilMs = Math.max(untilMs, login.expiresAtMs());", "")
    ],
    "elapsed-time-is-ignored": [
        ("store/shells/RightsGuess", "stop.elapsedMs() == Report.UNTIMED", "true")
    ],
    "start-records-are-ignored": [
        ("store/shells/RecordCounter", "START -> countStart(device, record);", "START -> {}")
    ],
    "copies-of-a-record-count-again": [
        (
            "store/shells/RecordCounter",
            "return ours && isFirstCopy(device, record);",
            "return ours;",
        )
    ],
    "an-exec-counts-no-shell": [
        ("store/shells/Shells", "state.exec(permit, nowMs, former.doubtsOn(device, line))", "state")
    ],
    "an-expired-login-is-forgotten": [
        (
            "store/shells/LineState",
            "ShellCount kept = count.tidied(nowMs);",
            "ShellCount kept = count.ending(it -> it.untilMs() <= nowMs, nowMs).tidied(nowMs);",
        )
    ],
    "a-bar-ends-with-its-mark": [
        ("store/shells/Sweep", "if (!state.equals(tracked.state()))", "if (false)")
    ],
    "marks-missed-in-a-cut-hit-nothing": [
        ("store/shells/MarksSince", "return marks.horizon() > index;", "return false;")
    ],
    "coarsening-forgets-the-line": [
        ("store/shells/LineTable", "put(device, line.user(), record);", "")
    ],
    "any-login-replaces-a-ports-last": [("store/shells/LineState", "&& mint > lastMint", "")],
    "a-network-is-one-box": [("server/Asker", "device.prefix().isHost() ?", "true ?")],
    "a-restart-ends-newer-shells": [
        ("store/shells/LineState", "it.startedAtS() != 0 && it.startedAtS() < deviceTimeS", "true")
    ],
    "a-late-close-ends-newer-shells": [("store/shells/Closes", "if (!unchanged)", "if (false)")],
    "a-moved-box-inherits-nothing": [
        (
            "store/shells/Inheritance",
            "pages.forEach(page -> receive(heir, page, newestMint, nowMs));",
            "",
        )
    ],
    "no-fresh-numbers-before-a-hand-over": [
        ("store/shells/Numbering", "device.settled >= generation ? 0 : generation * BLOCK", "0"),
        ("store/shells/Numbering", "device.settled >= lineage.generation()", "true"),
    ],
    "a-mint-always-gives-the-plain-name": [
        ("store/Tokens", "lines.get().freeNumber(mint.signIn().principal(), mint.device())", "0")
    ],
    "a-denial-waits-for-the-store": [
        ("server/LineReads", "+ Core.DEVICE_PATIENCE_MS -", "+ 5000 -"),
        ("server/Core", "sinceMs + HOLD_MS", "sinceMs + 5000"),
    ],
    "an-unwell-leader-stays": [
        (
            "consensus/health/Health",
            "private void decide(Report latest) {",
            "private void decide(Report latest) { if (true) return;",
        )
    ],
    "no-floor": [("consensus/floor/Floor", "log.compareTo(current) >= 0", "true")],
    "time-from-the-leaders-clock": [
        ("consensus/GroupClock", "loop.monotonicMs() + estimateOffsetMs", "loop.wallMs()")
    ],
    "the-earlier-of-two-clocks": [
        (
            "consensus/GroupClock",
            "dispute = new Dispute(peer, offsets.getFirst(), offsets.getLast());",
            "settle(offsets.getFirst());",
        )
    ],
    "the-later-of-two-clocks": [
        (
            "consensus/GroupClock",
            "dispute = new Dispute(peer, offsets.getFirst(), offsets.getLast());",
            "settle(offsets.getLast());",
        )
    ],
    "deny-everything": [("model/Rights", "explain(command).permit()", "false")],
}

# These need a record, a delay or a fault that the random runs seldom or never have.
SCENARIOS = {
    "a-guess-empties-a-shared-line": "RevokedShellsTest",
    "a-guess-empties-a-port": "LinesTest",
    "elapsed-time-is-ignored": "ShellRightsTest",
    "marks-missed-in-a-cut-hit-nothing": "RevokedShellsTest",
    "any-login-replaces-a-ports-last": "LinesTest",
    "an-unwell-leader-stays": "BadMemberTest",
    "a-late-witness-hands-nothing-over": "LostDirectoryTest",
    "a-late-witness-takes-an-early-image": "LostDirectoryTest",
    "local-lock-leaves-the-cache": "LocalLocksTest",
    "local-lock-is-reported-at-once": "LocalLocksTest",
    "a-loss-of-power-loses-shells": "RestoresTest",
    "a-deposit-is-dropped": "DepositsTest",
    "snapshot-drops-deposits": "DepositsTest",
}

SAMPLE = [
    "a-stop-never-lifts-a-bar",
    "a-late-stop-closes-the-ports-next-shell",
    "own-port-stops-are-ignored",
    "an-expired-login-is-forgotten",
    "a-receipt-answers-any-request",
    "no-flush-on-a-mark",
]


def build() -> str:
    """Compiles the product and the simulation, and returns their class path."""
    subprocess.run([ROOT / "scripts/simulate.sh", "0", "0"], check=True, stdout=subprocess.DEVNULL)
    target = ROOT / "target"
    libraries = (target / "test-classpath").read_text()
    return f"{target}/test-classes:{target}/classes:{libraries}"


def planted(bug: str) -> dict[str, str]:
    """Returns the text of each file that the bug changes. Exits if the bug no longer fits."""
    sources: dict[str, str] = {}
    for file, code, replacement in BUGS[bug]:
        source = sources.get(file) or (SOURCES / (file + ".java")).read_text()
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", code)))
        sources[file], count = re.subn(pattern, lambda _: replacement, source)
        if count != 1:
            sys.exit(f"{bug}: {file}.java has '{code}' {count} times. Bring the bug up to date.")
    return sources


def compile_into(scratch: Path, sources: dict[str, str], classpath: str) -> None:
    for file, source in sources.items():
        (scratch / (Path(file).name + ".java")).write_text(source)
    javac: list[str | Path] = [JDK / "javac", "-proc:none", "-cp", classpath, "-d", scratch]
    subprocess.run([*javac, *scratch.glob("*.java")], check=True)


def command(bug: str, classpath: str, first: int, seeds: int, threads: int) -> list[str]:
    main = ["latchkey.simulation.random.Seeds", str(first), str(seeds), str(threads)]
    if bug.startswith("local-lock"):
        main.insert(1, "--locking")
    if bug in SCENARIOS:
        main = ["latchkey.simulation.Scenarios", SCENARIOS[bug]]
    return [str(JDK / "java"), "-XX:+UseSerialGC", "-Xmx2g", "-cp", classpath, *main]


def shows(bug: str, line: str, classpath: str) -> bool:
    """Whether the line reports a failure. That of a seed counts if it passes without the bug."""
    if not (failed := re.match(r"seed (\d+): ", line)):
        return line.startswith("scenario ")
    replay = command(bug, classpath, int(failed[1]), 1, 1)
    passes = subprocess.run(replay, stdout=subprocess.DEVNULL, check=False).returncode == 0
    if not passes:
        print(f"{bug:42}seed {failed[1]} fails without it too", flush=True)
    return passes


def first_failure(bug: str, scratch: str, classpath: str, seeds: int, threads: int) -> str | None:
    bugged = command(bug, f"{scratch}:{classpath}", 1, seeds, threads)
    with subprocess.Popen(bugged, stdout=subprocess.PIPE, text=True) as run:
        failure = next((line for line in run.stdout or () if shows(bug, line, classpath)), None)
        run.terminate()
    return failure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("bugs", nargs="*", metavar="BUG", help=", ".join(BUGS))
    parser.add_argument("--seeds", type=int, default=2000, help="how many to try for each bug")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--sample", action="store_true", help="run only the few that CI runs")
    parser.add_argument("--classpath", help="of a build that exists, so that none is made")
    options = parser.parse_args()
    if unknown := set(options.bugs) - set(BUGS):
        parser.error("there is no bug named " + ", ".join(unknown))
    if options.sample and options.bugs:
        parser.error("give --sample or some bugs, not both")
    # A sample, too, fails if any bug at all has fallen behind the code.
    sources = {bug: planted(bug) for bug in options.bugs or BUGS}
    classpath = options.classpath or build()
    missed = False
    for bug in SAMPLE if options.sample else sources:
        with tempfile.TemporaryDirectory() as scratch:
            compile_into(Path(scratch), sources[bug], classpath)
            failure = first_failure(bug, scratch, classpath, options.seeds, options.threads)
        missed |= failure is None
        verdict = "MISSED" if failure is None else ": ".join(failure.strip().split(": ")[:2])
        print(f"{bug:42}{verdict}", flush=True)
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
