#!/usr/bin/env python3
"""A job in a cut region shares one Java client among its threads, and cannot reach the other regions'
servers. One mint for a device that it has no role on is refused with "cut": true, and the client then
prefers the next server, and the next. Good mints begin at those silent servers too, and wait 6 s
for each, though their own server is well (P7, API-6). New in 0.4.0. Found by a model tester.
Needs JAVA_HOME, or a JDK 25 on the PATH."""

import os
import socket
import subprocess
import time

from api_kit import command_env, control, run
from shells import check, need

PROGRAM = """
import latchkey.api.*;
import latchkey.client.*;

void main(String[] args) throws Exception {
  var servers = Stream.of(System.getenv("LATCHKEY_SERVERS").split(",")).map(URI::create).toList();
  try (var transport = new HttpsTransport(Path.of(System.getenv("LATCHKEY_CA")), 1)) {
    var client = new Client(transport, servers);
    var key = SignInRequest.withKey(System.getenv("LATCHKEY_KEY"));
    String credential = client.signIn(key).join().credential();
    var _ = client.mint(credential, args[0]);
    Thread.sleep(1000);
    long start = System.nanoTime();
    client.mint(credential, args[1]).join();
    IO.println((System.nanoTime() - start) / 1e9);
  }
}
"""


def scenario(lab):
    source, good = lab.dir / "Job.java", lab.device(0)["name"]
    source.write_text(PROGRAM)
    # These stand for the two other regions' servers, behind the dead link.
    silent = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
    servers = [lab.server(0), *({"api": "https://%s:%d" % it.getsockname()} for it in silent)]
    java = (
        os.path.join(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
    )

    def is_prompt(before):
        done = subprocess.run(
            [java, "-cp", "target/latchkey.jar:target/lib/*", source, before, good],
            env=command_env(lab, servers, next(lab.jobs())["key"]),
            capture_output=True,
            text=True,
        )
        need(f"the job runs ({done.stderr[-500:]})", done.returncode, 0)
        print(f"      the good mint took {float(done.stdout):.2f} s")
        return float(done.stdout) < 2

    control("with no cut, a good mint after a refused one is prompt", is_prompt("retired-1"), True)
    lab.do("cut", "west")
    time.sleep(6)
    control("in the cut, after another good one", is_prompt(good), True)
    check("in the cut, after a refused one", is_prompt("retired-1"), True)


run(scenario, "--servers", "1")
