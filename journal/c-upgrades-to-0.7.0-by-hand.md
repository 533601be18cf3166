# Upgrades to 0.7.0, by the tests and by hand

A cluster of af8287cc must upgrade under a checked load, and be able to go back until the commit. What any earlier release stored must open whole.

## What the suite covers

| Test | Starts from | Under load | Goes back |
|---|---|---|---|
| `UpgradeIT` | A lab of af8287cc | Yes, with every answer checked | Yes: every process, after all had the new release, and then forward again |
| `OlderReleasesIT` | Labs of 2775af4, a548f32, 7e2e881, a7b024c6, f72c6623 and af8287cc | No, they are stopped | No |
| `ReleasesAgreeIT` | Simulated logs and snapshots of those six | | |

All three passed in the full suite at ee161d0a.

They leave out the archives, the link and `rehearse`, going back from a stopped upgrade, and two builds from before 2775af4: 5938314 and 450c3bb. We ran those by the manual.

## From 5938314 and 450c3bb, to 4c6d7fe3

Each lab had good shells on IOS and NX-OS, a revoked shell, a spent token, a lock and 221 audit records. We stopped it, copied its folders, started the new release, went back, and then upgraded for good.

**Going back hung, as the manual had it.** Every store member waited for its floor. Its `run_dir` remembered the log that the new release had written, so it took the copy for an old disk, as it should.
With each `run_dir` emptied the old release served again, and the manual now says so.

Both then passed. After going back and after the commit, the good shells worked, and the revoked shell and the spent token did not. After the commit the lock held, and a search found all 221 records.

## From the archive of 0.6.0, to that of 824028a7

Both archives were unpacked side by side, and every restart went through a link. `maintenance.json` ran throughout, at 20 sessions a second. The lab had 18 processes on four CPUs, and each turn restarted up to seven.
We moved the link forward, back and forward again, with three turns each time, and then committed the level twice. Every command of the manual exited 0.

| | Cases | Wrong |
|---|--:|--:|
| Wrong permits | 46,241 | 0 |
| Wrong denials | 67,819 | 0 |
| P1, P2, P3, P5, P6, P9, P11 and P14 | 240,650 | 0 |
| P12, a login within 2 s beside one bad member | 54,553 | **6** |

**So the checker's verdict was a failure.** Six mints and logins took over 2 s or got no decision, all in the west and all during a turn. Four of them also count as unexplained.
A turn took up to 40 s, with seven JVMs starting on four CPUs, and a compiler shared them in the first. `UpgradeIT` asks for eight.

The commit also came only one second before the load's end.

We ran the same steps and load once more, on eight CPUs and with the archive of ee161d0a. The host withheld 13% of those CPUs. **It passed**, with no violation in 66,353 cases of a wrong permit, 86,803 of a wrong denial and 28,455 of P12.
The longest gap in a region's answers fell from 4,676 ms to 397, and the load went on for 168 s at the new level. That fits full CPUs as the first run's cause, though the build differed too.

`audit verify` passed on a server's folder, and called its two runs under 0.6.0 unsigned.

## Level 7's samples

Five scenarios were added for its parts. No member stores a patch, nor the four refusals that a server gives by itself, so `StoredMomentsTest` leaves those out.
A witness sends `Unseen` only after changes that are too large for a sample. Our scenario that went through a real restore gave no such moment, so `SampleDenials` sends one that is made by hand.
The backup and the audit files are from a lab of 824028a7. That lab closed no audit file, so no `*.columns` file is among them.
