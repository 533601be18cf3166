# K204: one server could lift the ceiling

**Found** by a model tester. In a cut past the ceiling, one server that restarted with a higher `staleness_ceiling` served again. The audit log had nothing of it, and after the heal `status --wait` passed with 8 h in west and 3 min elsewhere.

The witness renews leases past the ceiling, and reports the confirmation's age. Each server compared that age with its own setting.

- **A renewal now carries the witness's ceiling**, and servers and other shards keep to the lower of the two. A member alone lifts nothing either, since servers keep their own.
- **Each start of a server is audited**, with the ceiling and the three lifetimes. I had wanted a record only for a raise. But a server cannot tell one: when a whole region is raised, all that it can ask agree with it.
- **`status` names the processes that differ** in any of those four, and `--wait` fails. A rolling change of a setting passes through that state, so it needs `--changing-settings`.

The lifetimes are in the list because a mark is dropped after their sum.

**What I did not do.** The witness could store the ceiling of its last confirmation, so that no restart in a cut could raise it. That takes away the runbook's only way through a long cut, and should wait for emergency access.
Below level 7 a renewal has no such field, so the first and third points start with the upgrade's commit.

Tests: `CeilingTest.onlyServersAndMembersTogetherCanRaiseTheCeiling` and `UnevenSettingsTest`.
The first fails without the lower ceiling. I did not reproduce the bug on a lab of 0.6.0, only in that test. On a lab of this release, the restarted server stayed `stale`, its `start` record had `8h`, and `status --wait` failed after the heal. `CeilingIT` now holds all three.
