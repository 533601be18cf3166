#!/usr/bin/env python3
"""Default settings. A shard is restored from disk backups, the directory's members have restarted, and one is down.
The shard waits 3 s for that one before it counts a loss, and meanwhile mints under the plain name.
Such a token logs in after the loss is counted, and a revoked shell that the shard has lost runs again (P6).
With `--control` the token is minted after those seconds."""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from blackbox import seconds_until
from operator_tools import directories, stores
from shells import Shell, check, mark, need, run


def scenario(lab):
    west, job, nxos = lab.server(0), next(lab.jobs()), lab.device(0, "nxos")
    members = stores(lab, 0)
    folders = [lab.dir / each / "data" for each in members]

    def mint():
        return lab.post(west, "/v1/tokens", {"device": nxos["name"]}, credential)

    def has_counted():
        logs = [(lab.dir / "logs" / f"{each}.log").read_text() for each in members]
        return any("may have been restored from backups" in each for each in logs)

    lab.do("pause", *members)
    for folder in folders:
        shutil.copytree(folder, f"{folder}.backup")
    lab.do("resume", *members)
    time.sleep(5)
    stolen = Shell(lab, west, job, nxos, task=1)
    mark(lab, west, "revoke", token=stolen.id)
    need("the revoked shell is denied at first", stolen.run(), "FAIL")
    credential = lab.sign_in(west, job["key"])

    lab.do("kill", *members, "--reboot")
    for folder in folders:
        shutil.rmtree(folder)
        shutil.move(f"{folder}.backup", folder)
    lab.do("kill", *directories(lab))
    lab.do("start", *directories(lab))
    time.sleep(20)
    lab.do("kill", directories(lab)[2])
    time.sleep(8)
    with ThreadPoolExecutor() as pool:
        pool.submit(lab.do, "start", *members)
        need("a mint", seconds_until(lambda: mint()[0] == 200, 60) is not None, True)
        time.sleep(0.5)
        early = mint()[1]
    need("the shard counts a loss", seconds_until(has_counted, 30) is not None, True)
    if "--control" in sys.argv:
        early = mint()[1]
    else:
        need("the early token's name", early.get("user"), job["name"])
    time.sleep(3)

    print("      its login:", Shell(lab, west, job, nxos, task=2, must=False, minted=early).login)
    check("the revoked shell", stolen.run(), "FAIL")
    check("a fresh login's shell", Shell(lab, west, job, nxos, 3, minted=mint()[1]).run(), "PASS")


run(scenario, "--servers", "1")
