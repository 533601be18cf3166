"""Runs every rule, and prints each promise's cases and violations."""

import collections

from checker import audit, bad_machines, cuts, devices, feed, names, revocations, service
from checker import emergency, open_shells, reverts, single_use, stored_secrets
from checker.history import History
from record import to_json

RULES = [
    single_use.tokens,
    single_use.retransmits,
    single_use.codes,
    single_use.token_bounds,
    revocations.deadlines,
    revocations.finality,
    revocations.indexes,
    revocations.blocks,
    names.retired,
    names.offered,
    names.sign_in_names,
    feed.bulk_changes,
    feed.statuses,
    cuts.code_sign_ins,
    cuts.service,
    cuts.ceiling,
    cuts.changes,
    cuts.heal_flood,
    service.answers,
    service.recoveries,
    bad_machines.members,
    bad_machines.isolated_servers,
    devices.commands,
    devices.lifetimes,
    devices.replies,
    devices.accounting,
    audit.successes,
    audit.searches,
    audit.changes,
    audit.logins,
    audit.proofs,
    emergency.sign_ins,
    emergency.limits,
    emergency.extensions,
    emergency.service,
    stored_secrets.passwords,
    stored_secrets.keys,
    reverts.undone,
    open_shells.listings,
    open_shells.disconnects,
]
SHOWN_VIOLATIONS, SHOWN_ENTRIES, SHOWN_CHARACTERS = 5, 8, 500


def tallies(record):
    history = History(record)
    return sorted((tally for rule in RULES for tally in rule(history)), key=_order)


def judge(record):
    """Prints the verdict. True only if every promise was tested, and held."""
    results = tallies(record)
    faults = collections.Counter(fault.do for fault in record.faults)
    lines = [
        f"seed {record.run.seed}, ceiling {record.run.ceiling_s} s, {len(record.calls)} calls",
        "faults: " + ", ".join(f"{count} {kind}" for kind, count in sorted(faults.items())),
        f"{'':5} {'cases':>8} {'broken':>6}",
    ]
    for tally in results:
        counts = f"{tally.name:5} {tally.cases:8} {len(tally.violations):6}"
        verdict = "ok" if tally.passed else "FAILED" if tally.cases else "UNTESTED"
        figure = tally.figure and f" ({tally.figure})"
        lines.append(f"{counts}  {verdict:8}  {tally.promise}{figure}")
    for tally in results:
        for what, evidence in tally.violations[:SHOWN_VIOLATIONS]:
            lines.append(f"{tally.name}: {what}")
            lines += [f"    {to_json(e)[:SHOWN_CHARACTERS]}" for e in evidence[:SHOWN_ENTRIES]]
    print("\n".join(lines), flush=True)
    return all(tally.passed for tally in results)


def _order(tally):
    return tally.name[0] != "P", tally.name[0], int(tally.name[1:].rstrip("abcde")), tally.name
