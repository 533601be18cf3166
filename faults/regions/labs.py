"""A lab that leaves a CPU to the recorder, and may begin with an earlier release."""

import json
import os
import ssl
import subprocess
from pathlib import Path

import blackbox

CPUS_FOR_A_LAB = 4


class Lab(blackbox.Lab):
    def __init__(self, *options, checkout="."):
        super().__init__(*options)
        self.checkout = Path(checkout).resolve()
        cpus = sorted(os.sched_getaffinity(0))
        if len(cpus) > CPUS_FOR_A_LAB:
            os.sched_setaffinity(0, {cpus.pop()})
        self.pinned = ["taskset", "-c", ",".join(map(str, cpus))]

    def __enter__(self):
        try:
            self.do("up", *self.options)
        except BaseException:
            self.__exit__()
            raise
        self.facts = json.loads((self.dir / "lab.json").read_text())
        self.regions = self.facts["regions"]
        self.tls = ssl.create_default_context(cafile=self.dir / self.facts["ca"])
        return self

    def do(self, *words, check=True):
        line = [*self.pinned, self.checkout / "latchkey", "lab", *words, "--dir", self.dir]
        subprocess.run(line, check=check, stdin=subprocess.DEVNULL)

    def install(self, name, is_new):
        """The process's next start runs this checkout's build, or the one that the lab began with."""
        file, builds = self.dir / "control/plan.json", [self.checkout, Path.cwd()]
        before, after = (f"{it}/target/" for it in builds[:: 1 if is_new else -1])
        plan = json.loads(file.read_text())
        launch = plan["processes"][name]
        assert any(before in word for word in launch["command"])
        launch["command"] = [word.replace(before, after) for word in launch["command"]]
        file.with_suffix(".new").write_text(json.dumps(plan))
        file.with_suffix(".new").replace(file)
