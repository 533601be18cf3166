#!/usr/bin/env python3
"""A deny does without a space that no command can have. But where the group before it is optional,
or the next space is written as \\s or ' +', the dead space stays, and the deny misses (POL-2)."""

from api_kit import control
from blackbox import authorize
from devices_clients import job_with
from shells import Shell, check, run


# A deny that holds, the same but for dead spaces, and the command.
CASES = [
    ("(no |default )?shutdown", "(no | default)? shutdown", "shutdown"),
    ("(no |default )?shutdown", "(no|default)? shutdown", "shutdown"),
    ("(no|default)? shutdown", "(no | default)? shutdown", "no shutdown"),
    ("(reload|halt) +in .*", "(reload | halt) +in .*", "reload in 5"),
    (r"(reload|halt)\s.*", r"(reload | halt)\s.*", "reload in 5"),
]


def scenario(lab):
    server, device = lab.server(0), lab.device(0, "ios")
    for plain, spaced, line in CASES:
        for judge, deny in (control, plain), (check, spaced):
            job = job_with(lab, server, {"deny": deny}, {"permit": ".*"})
            shell = Shell(lab, server, job, device, task=1)
            judge(
                f"deny {deny}: {line}",
                authorize(server, device, shell.user, line, port=shell.port),
                "FAIL",
            )


run(scenario, "--servers", "1")
