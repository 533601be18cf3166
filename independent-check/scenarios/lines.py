"""What the next login does to a line that has a revoked one."""

import functools
import itertools
import time

from checker.entitled import LINE_CACHE_S
from checker.timeline import DENY_S
from clients.devices import Use
from record import YES
from scenarios.scene import Scene, expect


def revoked_login_bars_a_shared_line(scene):
    server = scene.server("west")
    revoked = scene.shell(scene.token("west", "nxos"))
    neighbour = scene.shell(scene.token("west", "nxos"), line=revoked.line)
    scene.revoke("west", revoked)
    time.sleep(DENY_S)
    for stopped in (revoked, neighbour):
        token = scene.token("west", "nxos")
        expect(token.name == f"{token.user}+1", "the first numbered name", token.name)
        refusal = scene.devices.redeem(server, Use(token, line=revoked.line, name=revoked.name))
        expect(refusal.is_verdict and token.name in refusal.reason, "the name to use", refusal)
        scene.expect_permitted(scene.shell(scene.token("west", "nxos"), line=revoked.line))
        calls = scene.commands(neighbour)
        expect(all(call.is_verdict for call in calls), "the line to be barred", *calls)
        scene.account(stopped, "stop")
    again = scene.shell(scene.token("west", "nxos"), line=revoked.line)
    expect(again.name == again.user, "the plain name to be back", again.name)
    scene.expect_permitted(again)
    return "barred until both shells had stopped; a numbered name worked meanwhile"


def job_logout_bars_nothing(scene: Scene) -> str:
    """Two runs of one job share a line, and the first has another shell that is alone on its own."""
    server, job = scene.server("central"), scene.fleet.jobs[2]
    ended, going = (scene.sign_in("central", job) for _ in range(2))
    alone, beside = (scene.shell(scene.token("central", "nxos", ended)) for _ in range(2))
    good = scene.shell(scene.token("central", "nxos", going), line=beside.line)
    spare = scene.token("central", "nxos", ended)
    logout = scene.api.mark(server, ended, [("logout", "sign_in", ended.id)])
    expect(logout.answer == YES, "the logout to be saved", logout)
    time.sleep(DENY_S)
    calls = [*scene.commands(alone), scene.devices.redeem(server, Use(spare))]
    calls.append(scene.api.mint(server, ended, spare.device)[0])
    expect(all(call.is_verdict for call in calls), "its shell, token and mint to fail", *calls)
    scene.expect_permitted(good)
    name = scene.token("central", "nxos", going).name
    expect(name == job.name, "the plain name", name)
    scene.mark("central", ("revoke", "sign_in", ended.id))
    time.sleep(DENY_S)
    scene.expect_revoked(beside)
    return "the other run's shell and the plain name went on; a later revocation barred the line"


def logged_out_shell_keeps_nothing_of_a_later_run(scene: Scene) -> str:
    """The logout may overtake the shell's exec request, or its start record too."""
    server, job = scene.server("east"), scene.fleet.jobs[2]
    ended, going = (scene.sign_in("east", job) for _ in range(2))
    cases = list(itertools.product(("iosxr", "nxos", "eos"), range(3)))
    shells = [scene.redeem(scene.token("east", platform, ended)) for platform, _ in cases]
    steps = [
        functools.partial(scene.devices.open_shell, server),
        functools.partial(scene.account, op="start"),
    ]
    for shell, (_, in_time) in zip(shells, cases):
        for step in steps[:in_time]:
            step(shell)
    logout = scene.api.mark(server, ended, [("logout", "sign_in", ended.id)])
    expect(logout.answer == YES, "the logout to be saved", logout)
    time.sleep(DENY_S)
    for shell, (platform, in_time) in zip(shells, cases):
        for step in steps[in_time:]:
            step(shell)
        later = scene.shell(scene.token("east", platform, going), line=shell.line)
        scene.expect_permitted(later)
        scene.account(later, "stop")
    time.sleep(LINE_CACHE_S)
    failures = [
        f"{platform}, with {in_time} of its exec and start before the logout: {call}"
        for shell, (platform, in_time) in zip(shells, cases)
        for call in scene.commands(shell)
        if not call.is_verdict
    ]
    expect(not failures, "each logged-out shell to be denied", *failures)
    return f"{len(cases)} cases: each was denied once the later run had ended"


def linux_line_ignores_the_address(scene: Scene) -> str:
    """A Linux switch may name another address in a command than it did in the login."""
    shell = scene.redeem(
        scene.token("central", "linux", scene.sign_in("central", scene.fleet.jobs[3]))
    )
    elsewhere = Use(shell.token)
    scene.expect_permitted(elsewhere)
    scene.revoke("central", shell)
    time.sleep(DENY_S)
    token = scene.token("central", "linux", scene.sign_in("central", scene.fleet.jobs[3]))
    refusal = scene.devices.redeem(scene.server("central"), Use(token, name=shell.name))
    expect(refusal.is_verdict, "the name to be barred from every address", refusal)
    for each in (shell, elsewhere):
        scene.expect_revoked(each)
    return "a command from another address had the login's rights, and then its bar"


def closing_a_line_lifts_its_bar(scene):
    revoked = scene.redeem(scene.token("east", "eos"))
    unasked = scene.redeem(scene.token("east", "junos"))
    outdated = _listed(scene, revoked)["line"]
    scene.redeem(scene.token("east", "eos"), line=revoked.line)
    for login in (revoked, unasked):
        scene.revoke("west", login)
    time.sleep(DENY_S)
    listed = [_listed(scene, login) for login in (revoked, unasked)]
    states = [each["state"] for each in listed]
    expect(states == ["revoked", "unstoppable"], "each to be listed for what it is", *listed)
    for line, status in ((outdated, 409), (listed[0]["line"], 200)):
        scene.expect_revoked(revoked)
        body, admin = {"line": line}, scene.admin.credential
        reply = scene.api.send(scene.server("east"), "/v1/closed-lines", body, admin)
        expect(reply[0] == status, f"{status} for a close", line, reply)
    again = scene.redeem(scene.token("east", "eos"), line=revoked.line)
    expect(again.name == again.user, "the plain name to be back", again.name)
    scene.expect_permitted(again)
    return (
        "listed as revoked and as unstoppable; only a close of the line as it stood lifted the bar"
    )


def own_port_keeps_the_later_token(scene):
    """Only a token that was minted after a login opened shows that the port has a new shell."""
    earlier, first, later = (scene.token("central") for _ in range(3))
    revoked = scene.redeem(first)
    scene.revoke("central", revoked)
    time.sleep(DENY_S)
    for token in (earlier, later):
        scene.devices.redeem(scene.server("central"), Use(token, line=revoked.line))
        scene.expect_revoked(revoked)
    scene.expect_permitted(scene.redeem(scene.token("central"), line=revoked.line))
    return "tokens from before the login did not revive its shell; a fresh one took its port"


def _listed(scene, login):
    path = f"/v1/logins?device={login.device.name}&limit=1000"
    _, page = scene.api.send(scene.server("central"), path, None, scene.admin.credential)
    found = [each for each in page.get("logins", ()) if each["token"] == login.token.id]
    return expect(found, "the login to be listed", page)[0]
