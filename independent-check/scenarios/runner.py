"""Plays groups of scenarios, each group in order on a lab of its own."""

import time
from collections.abc import Callable
from pathlib import Path

from cluster.lab import Lab
from scenarios import audit, authority, cuts, lifetimes, lines, lost_write, marks, override, races
from scenarios import late_requests, local_locks, overload, restores, sequences, shared_lifetimes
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
        restores.operator_vouches_after_a_power_loss,
    ],
    "stores": [
        lines.revocation_retires_the_names_that_it_may_hit,
        lines.only_a_close_brings_the_plain_name_back,
        lines.logout_retires_nothing,
        lines.logged_out_shell_keeps_nothing_of_a_later_run,
        lines.linux_line_ignores_the_address,
        lines.own_port_keeps_the_later_token,
        late_requests.unlock_that_waited_lifts_no_newer_lock,
        late_requests.locked_admin_reads_nothing,
        local_locks.holds_through_restarts_and_is_saved_once,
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
        restores.restored_region_loses_no_mark,
        overload.open_shells_come_before_new_work,
    ],
    "lifetimes": [
        sequences.random_sequences,
        shared_lifetimes.a_line_lives_as_long_as_its_logins,
        lifetimes.credentials_expire_and_locks_do_not,
        local_locks.is_taken_past_the_ceiling,
    ],
}
# Tokens outlive each outage, so that expiry cannot be what refuses a second use.
LONG_TOKENS = {"token_lifetime": "5m"}


def play(group: str, scenarios: list[Callable[[Scene], str]], folder: Path) -> bool:
    settings = lifetimes.SETTINGS if group == "lifetimes" else LONG_TOKENS
    options = ["--brief", "--jobs", str(sequences.FIRST_JOB + sequences.SEQUENCES)]
    with Lab(folder / group, *options, snapshot_interval="2s", **settings) as lab:
        return _play(Scene(lab, folder / f"{group}.jsonl"), scenarios)


def _play(scene: Scene, scenarios: list[Callable[[Scene], str]]) -> bool:
    """Stops at the first failure, which may leave the lab broken. Returns whether all held."""
    for scenario in scenarios:
        began = time.time()
        try:
            scene.sign_in_as_admin()
            scene.settle()
            figures = scenario(scene)
        except Broken as failure:
            print(f"FAILED {scenario.__name__}: {failure}", flush=True)
            return False
        print(f"ok {scenario.__name__} ({time.time() - began:.0f} s): {figures}", flush=True)
    return True
