# What drills and random runs do, in detail

The manual says how to run a drill or a seed, and how to read the result. This entry keeps how each provokes the promises, what counts as a case, and how many cases the simulation's sample had, as they stood at f72c6623.

## The load

A session is a mint, a login, an exec authorization, a start record, commands and a stop record. Each
device words these as its platform does, from its own address, and checks that the exec reply suits
it. It logs in under the name that the mint gave, except that one session in twenty on a shared line keeps to the standing name. Its records carry
start, stop and elapsed times. It waits 3, 4 or 5 s, then puts the same request to its next server, up to three.

The load is open loop: sessions and commands are due on a schedule that no answer moves, on each thread's 2 ms tick.
A busy thread reads its answers once a tick, and times each by the kernel's stamp of its arrival. A prompt in a login wakes the thread at once.

Each thread has up to 128 connections to a server's API, and further requests wait for one. A client that is refused with `Retry-After` waits that long, and then asks its region's next server. If it is refused again, its
session is lost.

On a full machine Linux would give a load process no more CPU than an idle follower, and it would run too late to judge anything. So a drill gives each load process four times a member's share,
at the cluster's cost. That needs the right
to raise a priority, as root has. Without it, leave some CPUs idle. An exchange costs the load 42 µs on a quiet AMD EPYC virtual machine, and a little over twice
that when the machine or its host is full. That makes 5 to 10 CPUs at the peak. About two thirds of it is the kernel's work, on both ends of each
short connection. To keep the cost down, a device resets a connection once it has its answer.

Each device belongs to one thread. One that gets over 20 sessions a second is played by all threads, unless it keeps one connection.

Before the run, every job signs in, and the busiest engineers do for 10 s. The run's code sign-ins
bring in the rest, and until then another engineer stands in. A client whose sign-in is refused gets
another.

These put the promises to the test.

| Promise | What the drill does |
|---|---|
| P1 | A third of second uses race the first, a third follow at once, and a third come up to 58 s later. Half go to another region |
| P2 | A tenth of resent redemptions are resent again up to 58 s later. Some tokens are revoked just before or as they are redeemed, then resent to up to six servers |
| P3 | Half the replays race the original |
| P4, P8 | Every 2 s of a `cut_region`, that region is asked for a code sign-in and to revoke a live login. A request in doubt is asked again with the same id. A login whose mark was refused is probed |
| P6, P10 | A login that a mark hits is probed on every server of its region, as often as every 25 ms, until all deny it. Only then does it log out. A quarter of a flood's marks name live logins |
| P6, after expiry | If `login_lifetime` is at least 10 s shorter than the run, a fifth of the marks wait for a silent shell on a shared line to outlive its login, and then name its token or sign-in. Its user logs in again from the same address, under the old name and under the mint's, and all these shells are probed |
| P6, after a stop | For every ten marks, one connection on a shared line sends its stop record and stays open. It is probed, then revoked, and its user tries to revive it in the same way. This needs feature level 5 |
| P5, P9 | Some revoked logins are probed, and some revoked sign-ins ask for tokens, to the end of the run. Among them are logins that were revoked just before their region was cut |
| P6, after a logout | For every ten marks, one busy job logs out and signs in again. Its old shells are probed, and some of those sign-ins are then revoked as well. This needs feature level 3 |
| P15 | From a `lock_here` to the end of the run, the locked job tries a command, a mint and a sign-in on every server of the region, up to ten times a second |
| P7, P11, P12, P14 | In each region a good login probes every server, as often as every 50 ms, all through the run |

Of single marks, about 65% name tokens, 22% sign-ins, 9% principals and 4% devices. One in twenty is a lock,
which is released 4 s later. Probes share a budget, so after a flood each login is probed less often.

## Overload

```sh
./latchkey drill bench/overload.json
```

This workload pins one region's two servers to one CPU, and takes 300 sessions a second for what they can do. From 40 s to 70 s the
rate rises through that figure, which shows the best useful rate. It is twice that from 90 s to 210 s, five times from 225 s to 345 s,
and half at other times. If your CPU does more or less, set `--scale` to match. The report's `by_second` shows how many
sessions completed, and when mints were back to normal.

## The verdict

| Exit status | `verdict` | When |
|---|---|---|
| 0 | `passed` | Nothing below applies |
| 1 | `failed` | A count in `violations` is not 0; or any request got no yes or no, and no fault explains it; or a promise that the faults should test got no case; or no token was redeemed |
| 2 | `unjudged` | The load itself was too late to judge the cluster, or the clock of its machine jumped. This is no pass |

`failures` lists the reasons in words.

The load is too late if one of its threads stalled for 3 s, or ran 1% of its timers half a second late, or had no socket
for a command. A stall of 1 s is enough if the run also has failures, because the load may then have taken an answer for
silence. A late load cannot make a server say yes, so a run with a wrong yes fails however late it was. If the wall clock
jumps by a second, as it does when a virtual machine is suspended, the history's times are no longer the cluster's.

Each fault that begins at least 10 s before the end of the run must give these promises a case.

| Fault | Promises |
|---|---|
| A region has no directory majority for 10 s | P4, P6, P7, P8 |
| Any fault of a store or directory member | P11, P12, and P5 for the directory |
| Any fault of a server | P11, and P9 if the server was started again |
| A flood that was saved | P10 |
| `destroy` | P13 as well |
| `pin` | P14 |

## A restore

If all three directory disks are lost at once, the checker takes the members' return for a restore. It counts as a mark on every earlier sign-in, submitted at their launch.
From then on the admin's sign-in must save no change, and no code that was good by then may sign in.
A job's sign-in that was issued before they were back may be of either era. Once it has worked after that, it must go on working.

## Violations and cases

`checked` counts the cases that could have broken a promise, so 0 there means that the run did not test it. One wrong
answer counts under each promise that it breaks. The checks cover the whole run, warm-up included.

| Count | A case is | It is wrong if |
|---|---|---|
| `P1` | an answer to another request for a redeemed token | it is a login |
| `P2` | a further answer to the same request within 60 s, or any request after a refusal | it differs, or is a login |
| `P3` | an answer to a code whose step another request spent | it is a sign-in |
| `P4` | a code sign-in wholly within a time with no directory majority | it gets a yes or a no |
| `P5` | a saved change; a P6 case after a directory member's fault | it was saved with no majority or got no higher index than an earlier one; it is permitted |
| `P6` | a use of a revoked, locked or logged-out credential, or of a line with a revoked shell, past the deadline | it is permitted |
| `P7` | an in-region request during a cut, or in the 10 s after a region must have reopened | it is wrongly denied or unanswered; past the ceiling, it is permitted |
| `P8` | a change in a cut region; a use of what a refused change named; an unknown change seen in force | it is saved or unanswered; it is denied; another of its marks is not enforced |
| `P9` | a revoked credential at a server that restarted since the deadline applied, or since the region gave a denial that only the mark explains. A server that says that it cannot judge gives no case | it is permitted |
| `P10` | an in-region request that must be served while a flood reconciles | it is wrongly denied or unanswered |
| `P11` | any answer that had to be one way while a process of the region, or a directory member, was away or back under 10 s | it is wrong. A server that never answers again counts too |
| `P12` | a good command, a mint or a redemption while one member of the region's store, or of the directory, is bad | the command is denied or unanswered; the mint or redemption takes over 2 s, or fails more than 2 s after the member went bad |
| `P13` | an accounting record that was acknowledged, or a sign-in, mint, login, change or mark that succeeded | a search of the audit log after the run does not find it |
| `P15` | each answer to a locally locked job from 2 s after the lock's reply, and each such lock after the run | it is a yes; the lock was saved twice; or every fault was undone, and it is not one ordinary lock |
| `P14` | a good command while its region is overloaded, at a server whose port is open | it is denied, unanswered, or takes over 2 s from its send |
| `wrong_permit` | a request that must be denied | it is not |
| `wrong_denial` | a request that must be permitted | it is denied, or the reply is malformed |

A flood reconciles from its submission until 10 s after it is saved, or in a cut region for 10 s from the heal.

`symptoms` groups violations and unexplained silences by operation, answer and the server's stated reason. A break on a device's kept connection has the reason `kept connection`. Each has up to three examples, with the session, its line's logins, and the marks and faults around it. After a check's first 100 symptoms, the rest count as `other symptoms`. The summary prints one example for each check.

## Random runs

A run has 60 s of traffic and faults, and then recovers. Finally each job logs in once more at each device, also under the name of each of its open shells, and every connection that is still open
tries another command. The seed also draws what kind of run it is.

| Kind | Share | What it adds |
|---|---|---|
| Short lifetimes | 1 in 4 | It lasts 150 s, in which logins expire and marks are pruned. In half of these, `remembered_shells` is at most 30, so shards drop lines |
| Stalls | 1 in 11 | It lasts 150 s, and processes stall for 40 to 80 s each. Requests come out after their tokens and receipts are gone |
| Upgrade | 1 in 7 | The cluster is founded at feature level 4, or in a quarter of these at level 1, and commits level 5 as soon after a random time as it can |
| Lost shards | 1 in 6, seeds that end in 1 or 6 | All three members of a shard are wiped, or restored from backups, while its shells are open. The other faults spare disks |
| Growth | 1 in 10, the seeds that end in 4 | Regions gain up to three shards each. Some steps meet a mark, a cut, or the loss of the leader that sends or receives |
| Drains | 1 in 5 | Regions are drained and undrained, with faults amid the steps. In half of these, regions that are at worst cut off are called lost |
| Junos | 1 in 10, the seeds that end in 3 | One more box asks about no command. At the end, each shell that is open there must be listed |
| Restore | 1 in 10, the seeds that end in 7 | After the run, the directory is lost and is restored from a backup from before it, in half of these with no witness in reach. Jobs then log in beside the old shells |
| One bad member | 1 in 7 | The only faults are those of P12, one member at a time |

**Users** sign in, mint, and log in under the name that the mint offers. Between an eighth and half of a run's logins use the plain name, the standing name or an earlier login's name instead. Between an eighth and half of the mints go to any server and allow a stand-in, and the checks then hold that region to what they ask of a home.
Thieves replay codes and tokens. In half of the runs, users log out, whether or not their shells have ended.

**Devices** are few, so that logins often meet on a line, and some share a network's record. One in six is a Linux host, which looks its users up. A device reuses its ports, asks before it opens a
shell, may open several shells on one login, may keep a connection open with no session, and may restart. Half of the devices are odd in some way: they send no start records, no
stop records, no times or no exec requests. Many reuse task ids. Their records are lost, repeated and delayed, and so arrive in any order. A third of the devices have their clocks set by up to 11 days, and report restarts that never happened.

**Admins** revoke and lock what is in use, and send floods and bulk changes. They rename devices, remove them and add them again, change their
region, platform or address, add or drop a second address from which the box then sends every other request, and swap two addresses. They also close users and devices, without looking at any box.
A close may take 40 s to arrive, so it races with marks and with logins.

| Faults | |
|---|---|
| Paths | Cuts of a region or a link, one way or both; flapping; a false heal; delays of up to 2.5 s; messages that arrive after the heal |
| Processes | Crashes and pauses between any two steps; stutter; slowness; too little CPU; isolation from servers, peers or both, in either direction |
| Disks | Slow and hung syncs; power loss, of a member or a region; a wiped or rolled-back member; snapshots deleted, replayed, swapped, damaged or on a full disk |
| Clocks | A jump of 1 s to 11 days, either way; also while a group is down, and only two members return |

Faults overlap freely, within the design's assumptions: in each group, one member at a time has lost
its disk, and only one member's clock is ever wrong.

## Invariants

Servers are checked after each of their steps, and the clients' history is checked at the end. The checks share no decisions with the
product. They work out what each mark kills, and which names it retires, from what the clients were told, and they know when each shell was really open.
Excuses lists every answer that they let pass.

An invariant counts as tested only where its premise held, and the sample in `./latchkey test` fails if any count is 0.
For P4 and P8, a region is cut off during a request if nothing that it sent in that time was answered from outside by the end.

| Invariant | Holds when | Tests |
|---|---|--:|
| `P1_A_TOKEN_REDEEMS_ONCE` | A request for a token that another request redeemed is refused | 3,592 |
| `P2_A_RESEND_GETS_THE_SAME_ANSWER` | Each decided copy of a request agrees with the first | 10,838 |
| `P3_A_CODE_STEP_SIGNS_IN_ONCE` | No second request signs in with a spent step | 5,196 |
| `P4_NO_CODE_SIGN_IN_WITHOUT_A_MAJORITY` | A cut-off region decides no code, right or wrong | 4,269 |
| `P5_SAVED_IS_ON_A_MAJORITY` | Two members have applied a change when it is called saved | 8,420 |
| `P5_SAVED_IS_NEVER_LOST` | Every view at or past a saved change holds it | 2,183,188 |
| `P6_NO_LEASE_WITHOUT_THE_DUE_MARKS` | A server that lacks a mark past its deadline does not serve | 127,530 |
| `P6_THE_REVOKED_ARE_DENIED` | What a due or known mark kills gets no yes | 47,172 |
| `P6_NO_LOGIN_REVIVES_A_REVOKED_SHELL` | The same holds for an open shell whose principal has logged in to its box since | 61,212 |
| `P6_A_RUNNING_SERVER_IS_NEVER_SILENT` | A running server answers each command within 2 s | 253,209 |
| `P7_A_CUT_REGION_SERVES` | A cut region that is otherwise calm decides each local request, and is not stale early | 46,903 |
| `P7_NOTHING_IS_SERVED_PAST_THE_CEILING` | No server serves once its region's last possible confirmation is too old | 2,189,626 |
| `P8_A_CHANGE_IN_A_CUT_FAILS_VISIBLY` | A first attempt in a cut-off region ends in `no_majority` | 3,654 |
| `P8_A_CHANGE_IS_ALL_OR_NOTHING` | A view holds all of a change or none, and none of a refused one | 737,605 |
| `P9_NO_RESTART_LIFTS_A_MARK` | A restarted server serves only with every mark that its region had enforced | 828 |
| `P10_A_FLOOD_STALLS_NO_LOGIN` | Local requests are decided while a flood arrives | 645 |
| `P11_NO_COMMITTED_ENTRY_IS_LOST` | Each new leader holds every committed entry | 2,488 |
| `P12_ONE_BAD_MEMBER_COSTS_NO_ANSWER` | With one bad member and no other fault, each mint and each request of a device is decided within 2 s | 55,938 |
| `REPLICAS_AGREE` | Members' snapshots at one log position match byte for byte, but for the order of a hash table's records | 25,139 |
| `LIFETIMES_HOLD` | Nothing is accepted after its expiry | 23,948 |
| `A_PERMIT_NEEDS_A_LIVE_LOGIN` | A command is denied once each login on its line has expired, ended, or lost its name | 126,380 |
| `A_STOP_ENDS_NO_RIGHTS` | A login's sessions work after one of them has stopped | 7,792 |
| `A_MARK_ENDS_NO_OTHER_SIGN_IN` | A shell under its sign-in's name outlasts a mark on another of its principal's | 5,626 |
| `A_MINT_OFFERS_ITS_PLATFORMS_NAME` | The offered name is plain or tagged, as the platform and the revocations require | 23,280 |
| `A_SIGN_IN_KEEPS_ITS_NAME` | Its mints for one device offer one name, until something retires that | 3,020 |
| `A_SIGN_IN_NAME_HAS_ONE_OWNER` | No other sign-in or device is offered it, or logs in under it | 14,268 |
| `A_RETIRED_NAME_IS_REFUSED` | It takes no login on a shared line, and passes no look-up | 2,111 |
| `THE_PLAIN_NAME_COMES_BACK` | It takes logins again after a close | 437 |
| `EVERY_REFUSAL_HAS_A_CAUSE` | A no is explained by a mark, lock, retired name, move, lost shard, expiry or earlier use | 1,577,534 |
| `A_CALM_REGION_SERVES` | With no recent fault, every request is decided and every record is acknowledged | 88,595 |
| `EVERYTHING_SERVES_ONCE_FAULTS_END` | Within 25 s of the faults' end, every server signs in, mints, redeems and permits | 12,215 |

One run in five, and each with `--locking`, also takes local locks, mostly in regions that are cut off. It revokes a third of their authors, and tries to lift them early. These runs test five more invariants.

| Invariant | What must hold |
|---|---|
| `P15_A_LOCAL_LOCK_IS_NEVER_LIFTED` | A server that serves has each local lock that is due, or that its region had before it started, or the mark that settled it |
| `P15_THE_LOCALLY_LOCKED_ARE_DENIED` | From 2 s after the reply, the region gives the lock's subject no yes |
| `P15_A_LOCAL_LOCK_FOLLOWS_ITS_BOX` | After 10 s of peace, a locked box is locked in its new region and under its new name, until a mark settles that lock |
| `P15_A_LOCAL_LOCK_IS_SAVED_ONCE` | A lock is settled at one index, and is saved unless its author was revoked first |
| `P15_ITS_AUTHOR_IS_JUDGED_AGAIN` | A lock whose author was revoked first is never saved |

Runs with Junos or a restore each test one more.

| Invariant | What must hold |
|---|---|
| `AN_UNSTOPPABLE_SHELL_IS_LISTED` | A listing has the login of each open Junos shell, or a note of its principal where the shard may have dropped it |
| `A_RESTORE_REVIVES_NOTHING` | No earlier shell or unspent token works after a restore, and no job loses a lock or the revocation of its key |

The counts in the first table are of `scripts/simulate.sh 1 222`. A sweep runs about 38 seeds in a CPU-minute.

Of about 900 fresh seeds of `--draining`, [six fail](spent-tokens-of-a-drained-region.md#a-second-drain). The [journal](draining-a-region.md#what-the-runs-showed) has the earlier failures.
A seed that restores a witness inside a cut can also meet a limit, which no check excuses.

## Planted bugs

`scripts/plant_bugs.py` puts each bug into a scratch copy of the source, and runs seeds from 1 until an invariant breaks in one that passes without the bug. Name some
bugs to run only those. `--sample` runs the six that `./latchkey test` does, and also fails if any other bug no longer fits the source.

| Invariant | Bugs that break it |
|---|---|
| `P1_A_TOKEN_REDEEMS_ONCE` | `a-receipt-answers-any-request` |
| `P2_A_RESEND_GETS_THE_SAME_ANSWER` | `no-receipt-for-a-refusal`, `the-earlier-of-two-clocks` |
| `P3_A_CODE_STEP_SIGNS_IN_ONCE` | `a-spent-step-signs-in-again` |
| `P4_NO_CODE_SIGN_IN_WITHOUT_A_MAJORITY` | `a-server-signs-in-alone-in-a-cut`, `a-server-judges-wrong-codes-itself` |
| `P5_SAVED_IS_ON_A_MAJORITY` | `saved-before-a-majority-applied` |
| `P6_NO_LEASE_WITHOUT_THE_DUE_MARKS` | `lease-counted-from-receipt`, `lease-of-three-seconds` |
| `P6_NO_LOGIN_REVIVES_A_REVOKED_SHELL` | `a-tokens-mark-retires-no-name`, `a-principal-keeps-its-plain-name`, `a-device-keeps-its-plain-name`, `the-standing-tag-never-changes`, `a-close-lasts-for-good` |
| `P6_A_RUNNING_SERVER_IS_NEVER_SILENT` | `a-denial-waits-for-the-store` |
| `P7_A_CUT_REGION_SERVES` | `no-lease-in-a-cut`, `the-later-of-two-clocks` |
| `P7_NOTHING_IS_SERVED_PAST_THE_CEILING` | `one-answer-confirms-a-round`, `no-ceiling` |
| `P8_A_CHANGE_IN_A_CUT_FAILS_VISIBLY` | `no-majority-check-before-a-change` |
| `P9_NO_RESTART_LIFTS_A_MARK` | `no-witness-poll`, `no-barrier-in-a-poll` |
| `P11_NO_COMMITTED_ENTRY_IS_LOST` | `no-floor` |
| `P15_A_LOCAL_LOCK_IS_NEVER_LIFTED` | `local-lock-is-not-in-snapshots`, `local-lock-is-untold-at-a-start`, `local-lock-ends-with-the-heal` |
| `P15_THE_LOCALLY_LOCKED_ARE_DENIED` | `local-lock-lets-a-login-in` |
| `P15_A_LOCAL_LOCK_FOLLOWS_ITS_BOX` | `local-lock-stays-with-its-name` |
| `P15_A_LOCAL_LOCK_IS_SAVED_ONCE` | `local-lock-is-saved-again`, `local-lock-is-lifted-before-saving` |
| `P15_ITS_AUTHOR_IS_JUDGED_AGAIN` | `local-lock-outlives-its-author` |
| `REPLICAS_AGREE` | `snapshot-drops-receipts` |
| `LIFETIMES_HOLD` | `time-from-the-leaders-clock` |
| `A_PERMIT_NEEDS_A_LIVE_LOGIN` | `a-retirement-ends-no-login`, `a-logout-ends-nothing`, `a-kept-yes-outlives-its-login`, `no-flush-on-a-mark` |
| `A_MARK_ENDS_NO_OTHER_SIGN_IN` | `a-mark-retires-other-sign-ins`, `a-stop-ends-rights` |
| `A_MINT_OFFERS_ITS_PLATFORMS_NAME` | `linux-is-offered-a-sign-in-name` |
| `A_SIGN_IN_NAME_HAS_ONE_OWNER` | `sign-ins-share-a-name`, `any-sign-in-name-takes-a-token` |
| `THE_PLAIN_NAME_COMES_BACK` | `a-close-brings-nothing-back` |
| `A_RESTORE_REVIVES_NOTHING` | `an-era-keeps-the-plain-name` |
| `EVERY_REFUSAL_HAS_A_CAUSE` | `no-receipt`, `a-moved-token-is-unknown`, `moved-mints-are-numbered-afresh`, `marks-pruned-early`, `a-shard-ignores-the-senders-index`, `no-login-replaces-a-ports-last`, `junos-loses-its-plain-name`, `open-lines-are-dropped-for-room`, `an-edit-retires-the-plain-name` |
| `A_CALM_REGION_SERVES` | `a-network-is-one-box` |
| `EVERYTHING_SERVES_ONCE_FAULTS_END` | `deny-everything` |

Most are caught within 25 seeds, and `no-barrier-in-a-poll` can take 300. Most break several invariants, and which is reported
depends on which thread finishes first.

Some bugs need a record or a fault that the random runs seldom have, so the script runs a class of scenarios for each of these.

| Scenarios | Bugs that fail them |
|---|---|
| `LocalLocksTest` | `local-lock-leaves-the-cache`, `local-lock-is-reported-at-once` |
| `LoginNamesTest` | `a-close-waits-for-no-region`, `nxos-has-no-limit-on-names`, `a-new-record-inherits-nothing` |
| `ReplacedUnseenTest` | `a-restore-leaves-no-doubt`, `a-moved-port-is-never-shared` |
| `LinesTest` | `any-login-replaces-a-ports-last` |
| `RecordsTest` | `any-stop-empties-a-listing` |
| `BadMemberTest` | `an-unwell-leader-stays` |
| `LostDirectoryTest` | `a-late-witness-hands-nothing-over`, `a-late-witness-takes-an-early-image` |
| `DepositsTest` | `a-deposit-is-dropped`, `snapshot-drops-deposits` |
