"""Programs that keep every CPU full, for the scripts beside this file."""

import contextlib
import os
import subprocess
import sys


@contextlib.contextmanager
def full_cpus(per_cpu, own_sessions=False):
    """Linux may share CPUs out by session first, and a lab's processes each have their own."""
    spin = (
        "import select, sys\nwhile not select.select([sys.stdin], [], [], 0)[0]: sum(range(9999))"
    )
    with contextlib.ExitStack() as hogs:
        for _ in range(per_cpu * len(os.sched_getaffinity(0))):
            hogs.enter_context(
                subprocess.Popen([sys.executable, "-c", spin], stdin=subprocess.PIPE, start_new_session=own_sessions)
            )
        yield
