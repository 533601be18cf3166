# The drill and the cluster tests excuse less

**Found by** a model reviewer of the journal, who listed the limits and excuses that had changed after failing runs.

| It was | It is | Test |
|---|---|---|
| A run passed with 1% of its mints, logins, records or changes failing for no reason | One fails it | `ReportTest.oneRefusalWithNoCauseFailsTheRun` |
| Full CPUs excused a refused mint in a cut, in a flood and beside a bad member | They do not. A flood that fills the CPUs is just what P10 is about | `OverloadTest.fullCpusExcuseNoRefusalInACutInAFloodOrBesideABadMember` |
| Any failure in the set-up was excused | None is | `OverloadTest.theSetUpExcusesNothing` |
| An unsent request was explained by a fault at any time in its wait, or 2 s before | Its server must have been away when the wait began | `OverloadTest.anUnsentRequestIsExplainedOnlyIfItsServerWasAwayWhenItsWaitBegan` |
| A starved server might deny a good command after 1.4 s | It may not. The device would have waited for 3 s, so nothing forces that denial | `FaultsTest.aServerThatStoodStillMayDenyOnlyWhenItsTimeIsUp` |
| A drill's servers had two and a half times a member's share of the CPU | They have one share again. The load keeps four, which only makes the run harder for the cluster | Every drill |
| `RestoreIT` judged only permits | The checker knows a restore, and the test demands its whole verdict. The load lasts 90 s for 25, so that it outlives the restore | `RestoreCheckTest` |
| `AuditIT` allowed second copies of records when no server had died | Only after a server's death | `AuditIT.loginsGoOnAndAreRecordedWhicheverDiskHangs` |
| The independent check took no local lock | Two scenarios do | `scenarios/local_locks.py` |
| No test ran the JDK's TLS on the links | One region does, beside two with BoringSSL | `JdkTlsIT` |

**A restore as a mark.** We first thought of a second load after the restore. It would have met the first one's locks and spent codes, and knows of neither. Taking the restore for a mark on every sign-in was
less code, and also demands that older shells are denied. With the deadlines of an ordinary mark, every sign-in from the 15 s after the restore would have been in doubt for good, and those are nearly all that the load has. So one that has worked since counts as new.

**Not put back.**

- `GroupCommitTest` still gives a group 270 ms behind a hung one, where it once gave 21. At 21 ms a hung write and a slow one look the same, and sending a group every 20 ms behind slow ones [kept three hundred servers' members slow](the-storms-at-full-size.md).
  No promise names that time. With a disk that answers, the limit is 25 ms as before.
- The tests that time a cluster still skip on a small machine, and have 16 or 24 CPUs in CI. What fails on fewer is the known issue of a machine with no CPU to spare.

**The cost.** A drill that fills its machine now fails where it used to pass.
