#!/usr/bin/env python3
"""Builds Latchkey, then runs the linter and the tests side by side, each on CPUs of its own.

A cluster test times its answers, so it fails if a neighbour takes its CPUs.
See docs/internals/testing.md.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LOGS = ROOT / "target" / "lanes"
MAVEN = [os.environ.get("MVN", "mvn"), "--batch-mode", "--no-transfer-progress"]
# The names that Failsafe takes, and Surefire leaves, by default.
CLUSTER_TESTS = ("IT*.java", "*IT.java", "*ITCase.java")
TOTALS = re.compile(r"Tests run: (\d+), Failures: (\d+), Errors: (\d+), Skipped: (\d+)$", re.M)
CRASHED_FORK = "SurefireBooterForkException"
KNOWN_ISSUES = ROOT / "faults" / "known-issues.txt"
FAILED_CHECK = re.compile(r"^FAULT ", re.M)
MAVEN_ERROR = re.compile(r"^\[ERROR\] (?!Tests run: ).*$", re.M)
LAST_LINES, LAST_COLUMNS = 20, 300
ONE_CLASS = re.compile(r"^.*Tests run: .* -- in .*$", re.M)


@dataclass(frozen=True)
class Need:
    cpus: int
    seconds: int  # As measured. It only orders the jobs, and limits nothing.
    untimed: bool = False  # It only computes, so it can make do with what the unit tests leave.


UNMEASURED = Need(8, 120)
ONE_SCRIPT = Need(4, 40)
NEEDS = {
    "unit": Need(8, 900),
    "IndependentCheckIT": Need(24, 245),
    "DrillIT": Need(16, 315),
    "IndependentScenariosIT": Need(16, 245),
    "MaintenanceIT": Need(16, 200),
    "ReleasesAgreeIT": Need(4, 555, untimed=True),
    "UpgradeIT": Need(8, 260),
    "DrainIT": Need(8, 200),
    "StandInIT": Need(8, 160),
    "RestoreIT": Need(8, 135),
    "EmergencyIT": Need(8, 125),
    "ConsoleIT": Need(8, 125),
    "OlderReleasesIT": Need(4, 240),
    "UpstreamIT": Need(8, 120),
    "DeployingIT": Need(8, 115),
    "OperatorCommandsIT": Need(8, 115),
    "UserCommandsIT": Need(8, 105),
    "RightsAndReadsIT": Need(8, 100),
    "SshIT": Need(8, 85),
    "AuditIT": Need(8, 85),
    "PlantedBugsIT": Need(4, 165, untimed=True),
    "EveryKindIT": Need(4, 150),
    "every_ending": Need(4, 145),
    "lint": Need(4, 145, untimed=True),
    "MovingIT": Need(8, 70),
    "AnsibleIT": Need(4, 130),
    "ServicesIT": Need(8, 65),
    "LocalLockIT": Need(8, 65),
    "ChangeWindowsIT": Need(8, 60),
    "GrowIT": Need(8, 60),
    "IdentityIT": Need(8, 60),
    "InteropIT": Need(8, 55),
    "ExportIT": Need(8, 55),
    "PowerLossIT": Need(8, 45),
    "LateRequestsIT": Need(8, 45),
    "PythonClientIT": Need(4, 85),
    "PlatformsIT": Need(8, 40),
    "denial-busy-machine-starves-a-servers-view": Need(8, 40),
    "TryAndUndoIT": Need(4, 75),
    "LabCommandIT": Need(8, 35),
    "DemoIT": Need(8, 35),
    "OperationsIT": Need(8, 35),
    "NoNativeLibrariesIT": Need(8, 30),
    "ApiIT": Need(8, 30),
    "StarvedServerIT": Need(8, 25),
    "HungDiskIT": Need(8, 20),
    "CeilingIT": Need(4, 35),
    "WarmUpIT": Need(8, 15),
}


@dataclass(frozen=True)
class Job:
    name: str
    goals: Sequence[str]
    has_tests: bool = True

    @property
    def need(self) -> Need:
        return NEEDS.get(self.name, UNMEASURED)

    @property
    def log(self) -> Path:
        return LOGS / f"{self.name}.log"

    def command(self, options: Sequence[str]) -> list[str]:
        return [*MAVEN, *self.goals, *options]

    def totals(self, exit_code: int, output: str) -> list[int]:
        """Tests run, failures, errors and tests skipped, summed over the modules."""
        return [sum(map(int, column)) for column in zip("0000", *TOTALS.findall(output))]

    def passed(self, exit_code: int, output: str) -> bool:
        """Maven exits 0 after a failed unit test, so that it goes on to the later modules."""
        tests, failures, errors, _ = self.totals(exit_code, output)
        failed = exit_code or failures or errors or CRASHED_FORK in output
        return not failed and (tests > 0 or not self.has_tests)

    def last_words(self, output: str) -> list[str]:
        """Maven lists the tests that failed before its own complaints."""
        return MAVEN_ERROR.findall(output)[:LAST_LINES] or output.splitlines()[-LAST_LINES:]


@dataclass(frozen=True)
class UnitTests(Job):
    """The module tests takes most of the time, and each of its JVMs uses about one CPU."""

    def command(self, options: Sequence[str]) -> list[str]:
        has_room = len(os.sched_getaffinity(0)) >= self.need.cpus
        return super().command([*["-Dtests.forks=5"] * has_room, *options])


@dataclass(frozen=True)
class Script(Job):
    """A script in faults/ that must exit 0."""

    @property
    def need(self) -> Need:
        return NEEDS.get(self.name, ONE_SCRIPT)

    def command(self, options: Sequence[str]) -> list[str]:
        return [sys.executable, f"faults/{self.name}.py"]

    def totals(self, exit_code: int, output: str) -> list[int]:
        return [1, int(exit_code != 0), 0, 0]

    def last_words(self, output: str) -> list[str]:
        return output.splitlines()[-LAST_LINES:]


@dataclass(frozen=True)
class KnownIssue(Script):
    """One that is expected to fail. It exits 1 while its bug shows, and then 0."""

    def totals(self, exit_code: int, output: str) -> list[int]:
        return [1, 0, 0, 1] if self.passed(exit_code, output) else [1, 1, 0, 0]

    def passed(self, exit_code: int, output: str) -> bool:
        """Python also exits 1 if it cannot load the script, so a check must have failed too."""
        return exit_code == 1 and FAILED_CHECK.search(output) is not None


@dataclass(frozen=True)
class Result:
    job: Job
    exit_code: int
    output: str
    figures: str

    @property
    def totals(self) -> list[int]:
        return self.job.totals(self.exit_code, self.output)

    @property
    def passed(self) -> bool:
        return self.job.passed(self.exit_code, self.output)


# One small test runs here, so that Maven has fetched what runs tests before several want it at once.
BUILD = Job("build", ["verify", "-Dtest=TerminalTest", "-DskipITs"], has_tests=False)


def all_jobs() -> dict[str, Job]:
    # Maven finds a module's classes only after its compile phases, which this profile leaves empty.
    built = ["-Pbuilt", "test-compile"]
    failsafe = [*built, "failsafe:integration-test", "failsafe:verify"]
    classes = cluster_tests()
    jobs = [
        Job("lint", ["-Plint", "spotless:check", "test-compile"], has_tests=False),
        UnitTests("unit", [*built, "surefire:test", "-Dmaven.test.failure.ignore"]),
        *(Job(name, [*failsafe, f"-Dit.test={name}", f"-Dlane={name}"]) for name in classes),
        Script("every_ending", []),
        Script("denial-busy-machine-starves-a-servers-view", []),
        *known_issues(),
    ]
    return {job.name: job for job in jobs}


def cluster_tests() -> list[str]:
    paths = [path for name in CLUSTER_TESTS for path in ROOT.glob(f"*/src/test/java/**/{name}")]
    for path in paths:
        if not path.is_relative_to(ROOT / "tests"):
            sys.exit(f"{path} would never run. Move it to the module tests.")
    return sorted({path.stem for path in paths})


def known_issues() -> list[Job]:
    return [KnownIssue(name, []) for name in KNOWN_ISSUES.read_text().split()]


def ticks(cpus: Iterable[int]) -> tuple[int, int, int]:
    """The time that these CPUs have spent in all, at work, and held back by a hypervisor."""
    rows = dict(line.split(maxsplit=1) for line in Path("/proc/stat").read_text().splitlines())
    columns = zip(*(map(int, rows.get(f"cpu{cpu}", "0 " * 8).split()[:8]) for cpu in cpus))
    user, nice, system, idle, io, irq, soft_irq, stolen = map(sum, columns)
    busy = user + nice + system + irq + soft_irq
    return busy + idle + io + stolen, busy, stolen


def run(job: Job, cpus: Sequence[int], options: Sequence[str]) -> Result:
    cpu_list = ",".join(map(str, cpus))
    environment = dict(os.environ)
    if len(cpus) < job.need.cpus:
        # A lab's 18 JVMs would spend these CPUs on optimizing their code. Slower code costs less.
        environment.setdefault("LATCHKEY_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1")
    began, before = time.monotonic(), ticks(cpus)
    with job.log.open("w") as log:
        nice = ["nice", "--adjustment=10"] * job.need.untimed
        command = ["taskset", "--cpu-list", cpu_list, *nice, *job.command(options)]
        print(*command, file=log, flush=True)
        exit_code = subprocess.call(
            command, cwd=ROOT, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    total, busy, stolen = (now - then for now, then in zip(ticks(cpus), before))
    figures = (
        f"{time.monotonic() - began:.0f} s on {len(cpus)} CPUs,"
        f" {busy / max(total, 1):.0%} busy, {stolen / max(total, 1):.0%} stolen"
    )
    return Result(job, exit_code, job.log.read_text(errors="replace"), figures)


def build(cpus: Sequence[int], options: Sequence[str]) -> Result:
    """Leaves the launcher's mark, or a job that calls the launcher would replace the jar."""
    target = ROOT / "target"
    # Classes that an earlier run has compiled would count as up to date, and escape the linter.
    for linted in ROOT.glob("*/target/lint"):
        shutil.rmtree(linted)
    # Running processes keep the old jar only if it is unlinked, not overwritten.
    (target / "latchkey.jar").unlink(missing_ok=True)
    (target / "built").unlink(missing_ok=True)
    (target / "built.next").touch()
    print("[INFO] Building", flush=True)
    result = tell(run(BUILD, cpus, options))
    if result.passed:
        (target / "built.next").rename(target / "built")
    return result


def room_for(job: Job, cpus: Sequence[int], lanes: Mapping[str, Sequence[int]]) -> list[int]:
    """While the unit tests have a whole lane, an untimed job waits for a part of that."""
    if job.need.untimed and len(lanes.get("unit", ())) == NEEDS["unit"].cpus:
        cpus, lanes = lanes["unit"], {name: it for name, it in lanes.items() if name != "unit"}
    return [cpu for cpu in cpus if not any(cpu in lane for lane in lanes.values())]


def run_in_lanes(jobs: Iterable[Job], cpus: Sequence[int], options: Sequence[str]) -> list[Result]:
    """The biggest job that fits starts first. One that needs more CPUs than exist gets them all."""
    waiting = sorted(jobs, key=lambda job: -job.need.cpus * job.need.seconds)
    running: set[Future[Result]] = set()
    lanes: dict[str, list[int]] = {}
    results = []
    with ThreadPoolExecutor(len(waiting) or 1) as pool:
        while waiting or running:
            for job in list(waiting):
                free, width = room_for(job, cpus, lanes), min(job.need.cpus, len(cpus))
                if width <= len(free):
                    waiting.remove(job)
                    print(f"[INFO] Running {job.name}", flush=True)
                    lanes[job.name] = free[:width]
                    running.add(pool.submit(run, job, free[:width], options))
            ended, running = wait(running, return_when=FIRST_COMPLETED)
            for result in (it.result() for it in ended):
                del lanes[result.job.name]
                results.append(tell(result))
    return results


def tell(result: Result) -> Result:
    if result.passed and isinstance(result.job, KnownIssue):
        print(
            f"[INFO] The known issue {result.job.name} still shows, in {result.figures}", flush=True
        )
    elif result.passed:
        for line in ONE_CLASS.findall(result.output):
            print(line)
        print(f"[INFO] {result.job.name} passed in {result.figures}", flush=True)
    else:
        print(result.output)
        print(f"[ERROR] {result.job.name} FAILED in {result.figures}", flush=True)
    return result


def close(results: Sequence[Result], seconds: float) -> bool:
    """Ends as one run of Maven would, with the sums over all jobs. Then it says why each failed."""
    passed = all(result.passed for result in results)
    sums = map(sum, zip(*(result.totals for result in results if result.job.has_tests), [0] * 4))
    level = "[INFO]" if passed else "[ERROR]"
    rule = "[INFO] " + "-" * 72
    print("[INFO]", "[INFO] Results:", "[INFO]", sep="\n")
    for job in (result.job for result in results if not result.passed):
        print(f"[ERROR] {job.name} failed. Its log is {job.log}")
    print(level, "Tests run: {}, Failures: {}, Errors: {}, Skipped: {}".format(*sums))
    print("[INFO]", rule, f"[INFO] BUILD {'SUCCESS' if passed else 'FAILURE'}", rule, sep="\n")
    print("[INFO] Total time:  {:02}:{:02} min".format(*divmod(round(seconds), 60)), rule, sep="\n")
    for result in (result for result in results if not result.passed):
        print(f"[ERROR] {result.job.name} FAILED in {result.figures}, with these words:")
        for line in result.job.last_words(result.output):
            print("  |", line[:LAST_COLUMNS])
    return passed


def main() -> bool:
    jobs = all_jobs()
    parser = argparse.ArgumentParser(
        prog="latchkey test",
        description=__doc__.splitlines()[0],
        epilog="Other options go to Maven. Each job's log is target/lanes/JOB.log.",
        allow_abbrev=False,
    )
    names = [BUILD.name, *jobs]
    parser.add_argument("jobs", nargs="*", metavar="JOB", help="only these: " + ", ".join(names))
    parser.add_argument("--built", action="store_true", help="use the last build as it is")
    arguments, options = parser.parse_known_args()
    if unknown := set(arguments.jobs) - set(names):
        parser.error("there is no job named " + ", ".join(sorted(unknown)))
    if any(option.startswith(("-Dit.test=", "-Dskip", "-q", "--quiet")) for option in options):
        parser.error("to run or print less, name the jobs that you want")

    began, cpus = time.monotonic(), sorted(os.sched_getaffinity(0))
    LOGS.mkdir(parents=True, exist_ok=True)
    results = []
    if not arguments.built:
        results.append(build(cpus, options))
    if all(result.passed for result in results):
        chosen = [job for job in jobs.values() if job.name in (arguments.jobs or jobs)]
        results += run_in_lanes(chosen, cpus, options)
    return close(results, time.monotonic() - began)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
