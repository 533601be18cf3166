#!/usr/bin/env python3
"""Shows that the simulation's checks can fail.

Plants each bug, one at a time, in scratch copies of the sources that it touches, and runs seeds
until an invariant breaks.
Usage: scripts/plant_bugs.py [--seeds N] [--threads N] [--sample | BUG...]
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
    "no-receipt": [
        ("store/Tokens", "receipt == null ? null : receipt.answer(redeem.request())", "null")
    ],
    "no-receipt-for-a-refusal": [
        (
            "store/Tokens",
            "unspent.remove(token.hash());",
            "if (refusal.isPresent()) return Redemption.refused(refusal.get(), tokenId);"
            "unspent.remove(token.hash());",
        )
    ],
    "a-receipt-answers-any-request": [("store/Tokens", "asked.equals(request)", "true")],
    "snapshot-drops-receipts": [("store/Tokens", "receipts.put(receipt.hash(), receipt)", "{}")],
    "a-spent-step-signs-in-again": [
        ("directory/CodeSteps", "step <= lastStep &&", "step < lastStep &&"),
        ("directory/CodeSteps", "matched <= lastStep", "matched < lastStep"),
    ],
    "a-server-signs-in-alone-in-a-cut": [
        (
            "server/SignIns",
            "() -> judge(name, password, code, requestId)",
            "() -> judge(name, password, code, requestId).exceptionallyCompose(failure ->"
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
    "one-answer-confirms-a-round": [("store/Rounds", "answers >= 2", "answers >= 1")],
    "no-lease-in-a-cut": [("store/Rounds", "(misses >= MISSES_FOR_A_CUT)", "(false)")],
    "no-witness-poll": [("server/Lease", "? Standing.UNSURE", "? Standing.CURRENT")],
    "no-barrier-in-a-poll": [("store/Witness", ".thenCompose(_ -> replica.barrier())", "")],
    "no-ceiling": [("model/Standing", "pastCeiling ? STALE", "false ? STALE")],
    "no-flush-on-a-mark": [("server/LineCache", ">= touches.latest(line)", ">= 0")],
    "a-shard-ignores-the-senders-index": [
        ("store/StoreMember", "markIndex() >= markIndex", "true")
    ],
    "one-answer-for-a-batch-of-lines": [
        ("server/LineReads", "live.summaries().get(i)", "live.summaries().getFirst()")
    ],
    "no-bar": [
        ("store/Lines", "open != null && line.kind() == LineKind.SHARED &&", "false &&"),
        ("store/OpenLine", "case SHARED -> Refusal.BARRED", "case SHARED -> null"),
    ],
    "a-stop-ends-the-oldest-login": [
        (
            "store/Lines",
            "Matching.named(open.unstopped(), stop.task())",
            "open.unstopped().stream().findFirst()",
        )
    ],
    "elapsed-time-is-ignored": [
        (
            "store/Lines",
            "Matching.byAge(open, possible, stop.elapsedMs(), nowMs)",
            "possible.stream().findFirst()",
        )
    ],
    "start-records-are-ignored": [
        ("model/Line", "return kind != LineKind.UNASKED ||", "return kind == LineKind.OWN_PORT ||")
    ],
    "a-stop-ends-a-shared-line": [
        (
            "store/OpenLine",
            "return stopped < logins.size() ||",
            "return (stopped == 0 && !logins.isEmpty()) ||",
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
    javac = [JDK / "javac", "-proc:none", "-cp", classpath, "-d", scratch]
    subprocess.run([*javac, *scratch.glob("*.java")], check=True)


def first_failure(classpath: str, seeds: int, threads: int) -> str | None:
    main = ["latchkey.simulation.random.Seeds", "1", str(seeds), str(threads)]
    java = [JDK / "java", "-XX:+UseSerialGC", "-Xmx2g", "-cp", classpath]
    with subprocess.Popen([*java, *main], stdout=subprocess.PIPE, text=True) as run:
        failure = next((line for line in run.stdout if line.startswith("seed ")), None)
        run.terminate()
    return failure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("bugs", nargs="*", metavar="BUG", help=", ".join(BUGS))
    parser.add_argument("--seeds", type=int, default=2000, help="how many to try for each bug")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--sample", action="store_true", help="run only the few that CI runs")
    options = parser.parse_args()
    if unknown := set(options.bugs) - set(BUGS):
        parser.error("there is no bug named " + ", ".join(unknown))
    if options.sample and options.bugs:
        parser.error("give --sample or some bugs, not both")
    # A sample, too, fails if any bug at all has fallen behind the code.
    sources = {bug: planted(bug) for bug in options.bugs or BUGS}
    classpath = build()
    missed = False
    for bug in SAMPLE if options.sample else sources:
        with tempfile.TemporaryDirectory() as scratch:
            compile_into(Path(scratch), sources[bug], classpath)
            failure = first_failure(f"{scratch}:{classpath}", options.seeds, options.threads)
        missed |= failure is None
        verdict = "MISSED" if failure is None else ": ".join(failure.strip().split(": ")[:2])
        print(f"{bug:36}{verdict}", flush=True)
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
