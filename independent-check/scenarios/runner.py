"""Plays groups of scenarios, each group in order on a lab of its own."""

import time

from cluster.lab import Lab
from scenarios import audit, authority, cuts, lifetimes, lines, lost_write, marks, override, races
from scenarios import shared_lifetimes
from scenarios.scene import Broken, Scene

GROUPS = {
    "regions": [
        races.one_token_twelve_uses,
        races.one_code_three_regions,
        marks.revocation_everywhere,
        marks.late_unlock_lifts_no_newer_lock,
        marks.wrong_codes_count_across_regions,
        marks.removed_principal_loses_its_login,
        audit.acknowledged_records_outlive_a_kill,
        cuts.cut_region_serves_then_denies,
        cuts.directory_reboots_during_a_cut,
        cuts.region_starts_cold,
    ],
    "stores": [
        lines.revoked_login_bars_a_shared_line,
        lines.closing_a_line_lifts_its_bar,
        lines.own_port_keeps_the_later_token,
        lost_write.spent_token_after_a_wipe,
        lost_write.spent_token_after_a_rollback,
        override.override_a_store_then_a_directory_member,
    ],
    "directory": [
        authority.only_admins_change_the_directory,
        authority.one_invitation_three_regions,
        marks.no_spelling_escapes_a_revocation,
        marks.moved_device_loses_its_logins,
        lost_write.spent_code_and_mark_after_a_wipe,
        lost_write.spent_code_and_mark_after_a_rollback,
    ],
    "lifetimes": [
        shared_lifetimes.each_shell_keeps_its_own_lifetime,
        lifetimes.credentials_expire_and_locks_do_not,
    ],
}
# Tokens outlive each outage, so that expiry cannot be what refuses a second use.
LONG_TOKENS = {"token_lifetime": "5m"}


def play(group, folder):
    """Stops at the first failure, which may leave the lab broken. Returns whether all held."""
    settings = lifetimes.SETTINGS if group == "lifetimes" else LONG_TOKENS
    with Lab(folder / group, "--brief", snapshot_interval="2s", **settings) as lab:
        scene = Scene(lab, folder / f"{group}.jsonl")
        for scenario in GROUPS[group]:
            began = time.time()
            try:
                scene.settle()
                figures = scenario(scene)
            except Broken as failure:
                print(f"FAILED {scenario.__name__}: {failure}", flush=True)
                return False
            print(f"ok {scenario.__name__} ({time.time() - began:.0f} s): {figures}", flush=True)
    return True
