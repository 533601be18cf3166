# The rest of the sweep for 0.7.0

A model tester finished [the sweep](c-a-sweep-for-0.7.0.md) of the testers' 297 scripts, leaving out those that only measure. Three to five labs shared eight CPUs on a machine that was otherwise full, which gave 2.3 scripts a minute.
The JVMs used only their first compiler. `-XX:-AOTReplayTraining` saved nothing that showed: a member still spent 1.2 to 1.4 s compiling in its first minute.

| Kind | Scripts | Retired | Exit 0 at once | In the end |
|---|--:|--:|--:|--:|
| `reuse`, `revocation`, `permit`, `security` | 102 | 1 | 93 | 100 |
| `loss`, `audit` | 29 | 1 | 27 | 28 |
| `promise`, `crash` | 24 | | 24 | 24 |
| `denial` | 83 | 1 | 75 | 79 |
| `report` | 44 | 1 | 42 | 43 |
| `overload`, `cost` | 15 | | 12 | 14 |
| **All** | **297** | **4** | **273** | **288** |

Of the other five, four show known issues 1, 25, 32 and 74, of which 74 is new. The fifth needs 32 idle CPUs, and passed on an earlier build.

**Few ran on the last build.** Their last runs were at 85cbf0c7 for 201 and at ee161d0a for 9. The earlier part's 83 were not repeated, and 62 of those are from before this release's last redesigns.
The earlier entry's count of 328 included this repository's own `faults/`. Apart from those that the suite runs, about 30 of them were not run.

## What did not exit 0 at once

The earlier part's seven are [listed there](c-a-sweep-for-0.7.0.md#what-did-not-exit-0-at-once). No script's limits, timing or workload were changed. "Alone" means one lab on its CPUs.

| Script | Its first run | Then |
|---|---|---|
| `denial-isolated-server-denies-good-commands` | The isolated server answers FAIL | [Known issue](../docs/known-issues.md) 25 |
| `denial-power-loss-ends-tokens-and-good-ios-shells` | The unspent token ends. The shell holds | Known issue 32 |
| `revocation-starved-server-is-silent-to-a-revoked-shell` | With one server at 2% of a CPU, 479 of 480 denials were late or missing | Known issue 1 |
| **`cost-many-runs-slow-every-login`** | Accounting's p99 went from 4 to 153 ms, alone on eight CPUs | Known issue 74. See below |
| `audit-old-file-moved-in-is-cut-short` | It found none of its 160,000 records on disk | They had been packed into `*.columns`, which it did not read, and a search gave them all. 0 once its helper reads those by `audit cat`, as the changelog says |
| `faults/revocation-starved-server-is-silent-to-a-revoked-shell`, with two servers | **9 of 900 commands met silence.** By our mistake, a lab of 100 servers was starting on its CPUs | 0 without that lab |
| `report-drill-calls-a-sign-in-name-retired` | **One owed denial timed out**, and its drill counted 200 more violations, nearly all late answers. Its CPUs were full nearly throughout | 0 alone |
| `denial-command-never-learns-that-a-server-hangs` | Twice its control took over 4 s. A command with no hung server took 4.5 to 6.3 s on those CPUs | 0 alone |
| `denial-server-in-bursts-denies-a-user-with-an-old-mark` | Its control had 5 of 6 good commands denied. The server gets 0.15 s between stops, and shared them. That is known issue 24 | 0 alone |
| `denial-heal-flood-of-one-jobs-marks-stalls-the-region` | One connection of 12,139 closed with no answer. The script's 400 threads saw waits of 13 s, in its control too | 0 alone |
| `denial-heal-by-image-beside-a-hung-member` | A batch of marks in its set-up took over 15 s | 0 alone |
| `overload-role-requests-recompile-every-role` | Its set-up met an election, after a directory member had stood still for 3 s | 0 alone |
| `denial-import-costs-many-servers-their-leases` | We ended it, since it needs 32 idle CPUs | It [exited 0 on those](c-the-bugs-of-plain-use.md#the-scripts-run-again-on-the-later-build) at 5b25134b |
| `cost-search-after-old-records-are-copied` | We ended it, since its CPUs were needed | 0 alone, once it counts `*.columns` among the copies |

The audit log's author read both edits for `*.columns`, and found them as strict. If `audit cat` failed, a check that something is absent would pass unseen.

## A log of many runs slows accounting again

The script gives two members records from 60,000 runs, as if 300 servers had each restarted 200 times. That was [mended once](audit-segments.md#a-history-of-many-runs), with a p99 of 7 ms afterwards. It has come back in this release. We ran it again and watched for longer, on six CPUs:

| Seconds after the records came | The region's cores | Its memory | Accounting's p50, p99 | Logins' p50 |
|---|--:|--:|--:|--:|
| Before | 0.7 | 2.2 GB | 3, 11 ms | 6 ms |
| 25 to 35 | 2.3 | 4.5 GB | 58, 168 ms | 6 ms |
| 35 to 45 | 2.3 | 4.8 GB | 25, 101 ms | 5 ms |
| 45 to 55 | 2.1 | 5.1 GB | 42, 146 ms | 5 ms |
| 55 to 65 | 2.2 | 5.4 GB | 26, 91 ms | 5 ms |

Every request succeeded. In each of the two members, the thread `audit-reader` took half a core and the collector a quarter. We did not profile it, find the commit, or see whether the memory levels off.
The third member's reader was not among the busiest threads. It was found after the code had closed, and the suite has no test for it.
