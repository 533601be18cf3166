# A sweep of the fault scripts, and fresh seeds, for 0.7.0

A model tester ran the testers' scripts as in [the last sweep](c-a-sweep-of-the-fault-scripts.md), each in a network namespace of its own, on four CPUs. **84 of 328 were run, and 244 were not.** [The rest](c-the-rest-of-the-sweep-for-0.7.0.md) came later.

A lab's 15 JVMs cost about 80 CPU-seconds to start, and a script 150 to 190 in all. Three labs that started together took 140 to 220 s each, where one alone takes 20 to 60 s.
So the runner began a script only while the CPUs were under 55% busy, which gave about 1.5 a minute. The rest would take 2.7 hours so, or 20 minutes on 32 CPUs.

| Kind | Scripts | Run | Exit 0 at once | In the end |
|---|--:|--:|--:|--:|
| `reuse` | 1 | 1 | 0 | 1 |
| `revocation` | 64 | 50 | 46 | 50 |
| `security` | 23 | 23 | 21 | 23 |
| `permit` | 26 | 9 | 9 | 9 |
| `loss` | 17 | 1 | 1 | 1 |
| `promise`, `audit`, `crash` | 38 | 0 | | |
| `denial`, `report`, `overload`, `cost`, `soak` | 159 | 0 | | |

Of the 94 runs, 67 were at b4d56d84, 22 at c1bedc56 and 5 at c4fdebd4. **So most came before this release's last redesigns.** 36 of those left are this repository's own, in `faults/`, and 13 of them are about revocations.

## What did not exit 0 at once

None showed a wrong permit or a loss.

| Script | Its first run | Then |
|---|---|---|
| `reuse-restored-region-after-the-directory-restarted` | A login of its set-up was refused, while two more labs started. We did not trace it | 0, with no other start beside it |
| `revocation-stale-inventory` | Its commands timed out after 5 s, which include the launch of `lab resume` on full CPUs | 0 alone |
| `revocation-witness-leader-without-a-route` | Its control had 6 good commands denied. Another lab was starting, and the logs show main loops stuck for 0.9 s and four elections | 0 alone |
| `revocation-woken-server-denies-after-three-seconds` | **Five denials came after 3 s.** The server gets 0.1 s between two pauses, and another lab and a slow disk shared it. That is known issue 1 | 0 alone |
| `revocation-mover-between-two-syncs-escapes-a-lock` | Its provider shows no second factor, which 0.7.0 demands | 0 with `amr: [mfa]` in its ID tokens, as three more scripts had from their first run |
| `security-restore-takes-a-replaced-password` | `status --wait` never ended while it changed the ceiling by restarts in turn | 0 with `--changing-settings`, as the changelog says. We first blamed full CPUs, but it failed alone too |
| `security-revoked-sign-in-returns-when-its-mark-is-dropped` | Its second sign-in on a Linux box now gets a spare name | 0 once it reads the standing name on NX-OS, and opens its second shell on another box |

The last three lean on something that 0.7.0 changes on purpose. Their checks are unchanged, but nobody else has read the edits.

## Retired

These four need a server that serves at a level below 6, which no longer exists. They were not run.

- `denial-export-fails-across-the-upgrade`
- `loss-role-for-a-new-platform-splits-the-directory-in-an-upgrade`
- `report-upgrade-through-a-server-that-was-left-out`
- `revocation-commit-misses-a-revoked-radius-shell`

## Fresh seeds

These ran at c1bedc56, on four CPUs.

| Option | First seed | Seeds | Failed | CPU-seconds a seed | 5,000 on 32 CPUs |
|---|--:|--:|--:|--:|--:|
| None | 730100001 | 250 | 1 | 2.4 | 6.2 min |
| `--draining` | 730200001 | 250 | 0 | 2.0 | 5.3 min |
| `--moving` | 730300001 | 250 | 0 | 1.9 | 4.9 min |

The last column is an estimate, and includes each JVM's warm-up twenty times over. Seed 730100249 got a spare name that the checker did not expect. The name was right, and af91ef89 gives the checker that case.

## Known issues with no test

We matched each row of the known issues with the tests marked `@KnownIssue` and the scripts in `faults/`. Ten of 56 rows had neither. Eight of those have since left the list: 5, 58, 59, 60, 61, 63, 64 and 66.

| Issues | What shows them now |
|---|---|
| 21, 22, 23 | Only a script that needs a full machine, and that the suite does not run |
| 62 | Nothing. Our three rounds on spare CPUs did not meet it |

No test names its issue's number, so this match was by reading, and can rot. A number in the annotation would let a test check it.
