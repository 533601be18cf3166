# Checking from outside

**Problem.** The drill and the product were written side by side, and share codecs and one reading
of the design. A misreading common to both would pass every drill.

**Choice.** `independent-check/` was written from the design and the docs alone, in another language,
with its own clients and checker.

## What a record can prove

A client sees only that a decision fell between its send and its answer, and a fault has the same
doubt at each end. So each rule has a sure side and a possible side. A permit is a violation only if
a mark surely killed the login and its deadline had surely passed. A denial is one only if nothing
possibly explains it. Every login gets a line of its own, so a command belongs to exactly one, and
the checker needs no model of lines and bars; one directed scenario covers a shared line.

| Option | Why not |
|---|---|
| A linearizability search | The promises are deadlines and at-most-once rules, which a direct pass checks in seconds |
| Excuse any denial near any fault | With four lanes of faults, nearly every moment is near one. A store that forgot its logins would pass |
| Excuse a member's whole absence | Two of three must serve. Only the elections at each end are excused |

The checker tells "cannot decide" from a refusal on the merits by the reason that the device is
given. A reworded reason makes the check fail, not pass.

## What it found

- A command whose home shard did not answer was held 1.93 s (median of 975), not 1.5 s, and 29 denials
  came after 2 s, where a device may already have run the command. Fixed in a057c43: longest 1.69 s.
- The docs did not say that a directory override ends every sign-in.

## Wrong guesses, all in the check

- It sent `do reload` to Linux hosts as `/usr/bin/do reload`, which is a program named `do`. It now
  sends the bare word, and expects the same answers.
- It expected a late unlock to be saved with no effect. The API answers 409, which it now requires.
- It expected the admin's sign-in to outlive a directory override. It now requires earlier logins to end.
- It opened a flood's 200 logins one by one after seeing the cut. On a busy machine that outlasted
  the cut, and the run failed because P10 had no case. They are now opened beforehand.

A separate model review: the first two are as strict. The last two had each lost something, now put
back: nothing asserted that an earlier *sign-in* ends at an override, and the flood's live marks were no longer shuffled among the rest.

## Listing the promises again

A second reading of the design and the docs, by a model that wrote none of the code, found these
promised and not checked from outside. 4f99161 added them.

| Promise | Now checked by |
|---|---|
| An acknowledged accounting record is on disk. Only a kill had tested it, and a kill keeps the page cache | A1, under power losses |
| A bulk change is all or nothing | P8c |
| A server's index never falls, and its status admits a cut | F1, F2 |
| Device locks, revoked keys, withdrawn roles and bars hold under faults | M2 to M5 |
| Only admins change things; an invitation works once; lifetimes end and locks do not; closing a line; a port's own rule | Five scenarios |

A separate model review found two new excuses too wide: wrong codes counted for ever, and a start
could take 120 s. fe76db3 bounds both.

To show that the rules can fail, we took a real record, falsified one entry of a case that had held,
and judged it again, once for each rule. All 29 rules that had a case in that record broke.

## Listing them a third time

| Promise | Now checked by | Result |
|---|---|---|
| On a shared line each shell keeps its own lifetime, and a bar outlives its login | `shared_lifetimes.py` (3521b82) | 28 of 48 cases failed at b856153, and none at 18d58f0 |
| Moving a device ends its logins; no spelling of a name escapes a mark | Two scenarios (9b32b45) | Held |

One rule changed (a1ba7f4). An edit of the estate may get `conflict`, as the docs say, if the record holds five other edits that
could have overtaken it. A mark never may. A separate model review found that an edit with no known outcome counted for ever, and
that a repeated refusal was excused past its receipt's life; cc309bc closes both. The README lists what is still not checked.

## At the peak, on separate machines: the first run

**Method.** 39 machines: one for each of 3 directory members (2 cores), 9 store members (4 cores, one
of them 2) and 18 servers (10, 5 and 3 a region; six had 4 cores, the rest 8), and 9 for the load.
The regions were 40, 80 and 150 ms apart, and the load a few ms from every server. Traffic went through
tunnels that take up to a core of each machine. The ceiling was 75 s.

Nine drill processes made the peak, and the drill's checker judged their history. Beside them this
check ran six processes on principals and devices of its own. The workload was the peak's, except that
the regions' shares were 55, 28 and 17%, and half the devices picked a server for each exchange.
Without that, devices that had failed over piled onto one machine and saturated its tunnel, as a
rehearsal showed.

Faults came from a seeded schedule, in lanes that overlap: the network, each Raft group, and each
region's servers. A wipe or rollback became a kill unless the whole group was seen at work, so no
group ever lacked two disks. The machines' clocks were first set by one of them, and each fault's edges
widened by 0.2 s.

| | The run |
|---|---|
| Commit, seed | ca3ef17, 636309 |
| Faults | 155 in 909 s |
| Kills, pauses, power losses | 58, 34, 18 |
| Wipes, rollbacks, clock jumps | 14, 11, 4 |
| Cuts of a region, a link, one member | 8, 4, 4 |
| Answered a second: redemptions, authorizations, records | 2,928, 64,828, 55,557 |
| Slowest denial in the drill: connected, healed | 1.75 s, 2.81 s |
| Verdict: this check, the drill | failed, failed |

The run cut the power of two whole regions, restarted all of a region's servers twice, and held one
cut past the ceiling. Servers lost, replayed or had damaged snapshots. Cases, with the broken ones in bold:

| | This check | The drill |
|---|--:|--:|
| P1 | 31,284 | 13,324 |
| P2 | 41,091 | 163,426 |
| P3 | 2,381 | 892 |
| P4 | 837 | 2,334 |
| P5 | 128,550 | 4,588,676 |
| P6 | 189,184 | 4,983,310 |
| P7 | 40,914 | 6,233,409 |
| P8 | 13,908 | 758,246, **1** |
| P9 | 80,535 | 2,722,958 |
| P10 | 11,531 | 1,257,870 |
| P11 | 170,295 | 40,858,633, **426** |
| Must be denied | 106,531 | 8,933,792 |
| Must be served (S1) | 692,960, **16** | 63,947,111, **426** |
| Answered in 2 s (D3) | 756,453, **194** |  |
| Records kept (A1) | 113,061 |  |
| Status (F1, F2) | 151,181 |  |
| Changes, locks, bars (M1 to M5) | 27,675 |  |
| Retried and wrong codes (C1) | 2,540 |  |
| Well formed (D4) | 1,438,353 |  |

### What it found

- **A server that has just restarted still denies good commands.** All 194 late
  answers came from a server 3 to 11 s after its own launch, while its machine was 88 to 99% busy and
  dropped no packets. Eight of the nine episodes were on 4 cores. The seven wrong denials whose details
  the drill keeps fall in those episodes. One restart is enough when devices spread their requests,
  because the server gets its whole share as soon as it opens. That its uncompiled code is the cause is
  inferred. It errs toward denial, but an answer after 2 s is later than a device is promised. Since 96244d7 a
  server [warms up](a-cold-server-under-a-stampede.md) first.
- **A cut region said `current`** for half a second after its witness lost a member (F2, in the
  rehearsal). Fixed in ca3ef17.
- **A server that restarted past the ceiling kept its ports closed** for up to 5 s (D3, on one
  machine). Fixed in c94c30b.

The 16 unserved requests:

| Cases | What | Reading |
|---|---|---|
| 2 | No lease, in one of those episodes | The fault above |
| 7 | West asked about east's devices, for 1.4 s, just after central was cut off | Probably east lacked west's index during the directory's election. No rule excuses that, and the drill saw it too |
| 2 | A redemption met silence for 5 s; another copy passed | Not traced. A lost RADIUS packet would look the same |
| 3 | A resend got "cut off for too long" from a healthy region | The check is wrong: the first copy went to a stale server, and P2 demands the same answer |
| 2 | A change got `conflict`, and was retried | The check is wrong: the docs allow it after five overtakings |

Those last five still count in this run. The check has since learnt both cases.

### Wrong guesses and failed runs

- Three runs on seven shared CPUs, at load averages of 30 to 100, each left a promise untested, and
  two had late or undecided answers. None had a wrong permit. They show nothing about service.
- The rehearsal (fe76db3, 190 s of faults) failed. Besides F2, it had five late denials at one server,
  four while its tunnel was saturated, and one reset that the drill could not explain. Then our script
  stopped the cluster 50 s before the load ended.
- A second run, on c94c30b, was stopped a minute before its end and never judged, since that commit
  has no fix for the denials. It shows nothing.

## The repeat

Both checkers passed it, as first judged, and cc309bc's narrower rules give the same result. **It is of 9d4d1ac, and the product has
changed since**: in how stop records find their logins, how a confirmation is dated, and how a directory member keeps its promise
record. The later code was checked [at a quarter of the peak](#the-third-run-at-a-quarter-of-the-peak), and not at all of it.

**Method.** As above, with these differences.

- 45 machines, 193 cores. Six servers had 4 cores, two in each region, and the other twelve had 6. Store members had 4, 3 and 2 cores
  in west, central and east. Fourteen drill processes and this check each had a machine.
- The load machines' clocks were steered to one of them all through the run. The others drifted by up to 44 ms.
- Only central and east lost their power, or all their servers, at once. One tunnel could not carry west's devices.

| | The run |
|---|---|
| Commit, seed | 9d4d1ac, 240942 |
| Faults | 155 in 907 s |
| Kills, pauses, power losses | 61, 34, 18, and 11 more pauses to copy a disk |
| Wipes, rollbacks, clock jumps | 13, 9, 4 |
| Cuts of a region, a link, one member | 8, 4, 4. One lasted 95 s, past the ceiling |
| Answered a second: redemptions, authorizations, records | 2,920, 64,664, 55,425 |
| Slowest denial in the drill: connected, healed | 1.22 s, 6.05 s |
| Restarts of a server; the slowest to its first answer | 57; 11.0 s |
| Verdict: this check, the drill | passed, passed |

None of these cases broke:

| | This check | The drill |
|---|--:|--:|
| P1 | 30,907 | 13,485 |
| P2 | 39,854 | 167,046 |
| P3 | 2,356 | 845 |
| P4 | 980 | 3,335 |
| P5 | 118,381 | 5,617,423 |
| P6 | 173,985 | 6,017,400 |
| P7 | 50,759 | 7,943,464 |
| P8 | 12,655 | 1,224,013 |
| P9 | 74,571 | 3,013,476 |
| P10 | 15,370 | 1,299,094 |
| P11 | 206,457 | 46,371,788 |
| Must be denied | 104,602 | 10,389,680 |
| Must be served (S1) | 683,832 | 69,638,407 |
| Answered in 2 s (D3) | 786,594 |  |
| Records kept (A1) | 109,763 |  |
| Status (F1, F2) | 151,153 |  |
| Changes, locks, bars (M1 to M5) | 26,915 |  |
| Retried and wrong codes (C1) | 2,561 |  |
| Well formed (D4) | 1,485,644 |  |

### What the verdict leaves out

The drill has no rule for 2 s, and this check sends one request in a hundred; its slowest took 1.85 s. Counted afterwards in the
drill's history, **1,653 of 78 million authorizations were answered after 2 s** by a server that was running. All fall in two episodes.

| When | Where | Late, slowest | What happened |
|---|---|---|---|
| 798 s | `east-server-0`, 4 cores | 11, 2.14 s | East had lost its power, and its store took 7 s to serve again. After 5 s with no progress, all three servers opened their ports **without a warm-up**, about a second too soon. In 3 s they denied 1,810 commands for want of a lease, the store or capacity, which the store's outage excuses |
| 799 to 808 s | `west-server-1`, 4 cores, never restarted | 1,642, 2.64 s | It took over a killed neighbour's devices, and went from 10,500 requests a second to over 15,000. Its machine was 89 to 95% busy, and its tunnel used 0.86 of a core, with up to 4,700 retransmits a second. We cannot tell which was the limit. One redemption timed out there, and passed at the next server |

The other 54 restarts warmed up for 25 to 200 rounds. None denied a command for want of a lease or the store in its next 20 s, and
the longest wait, a pause aside, was 1.12 s. The drill also lists 14 mints that the load could not send, just after a server's pause.

A rehearsal on 20 machines (96244d7, seed 911321, 20 faults in 133 s, one region at its share of the peak) had no violation. This
check failed it for want of a case past the ceiling.

Not covered by either run at the peak: a second shard, failing or full disks, packet loss, replaced machines, overrides, rotations, RADIUS
disconnects, servers' clocks, logins that expire under load, and the real 4-hour ceiling.

## Later, on one machine

5525e0d, on 16 CPUs, with this check's own load, which is far below the peak. A lab has no power losses.

**The long form passed**: seed 794319101, a 30 s ceiling, 237 faults in 900 s and 572,410 calls. None of these cases broke:

| P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 | P10 | P11 | S1 | D3 | A1 |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 12,761 | 14,432 | 1,028 | 635 | 40,923 | 45,965 | 32,943 | 3,723 | 35,024 | 9,708 | 108,754 | 286,124 | 255,142 | 44,803 |

**The scenarios failed.** Twenty-two passed, `shared_lifetimes.py` failed in 3 of its 48 cases, and the one after it did not run.

A bar stayed although every shell on the line had sent its stop record. It needs a revoked login that has expired, a later login
still on the line, and a stop record that is known by its elapsed time alone. A sweep of the timings showed it in all 7 such
cases. With a start record, or with no clue at all, the bar lifted in all 36. The scenario sends its stop 2 s after the later
login's expiry, so it meets the fault only sometimes; we infer that the store had not yet removed that login. It errs toward
denial. 4c8a2ab fixes it.

At 4c8a2ab **all 24 scenarios passed**, with all 48 of those cases. Since they meet the fault only sometimes, we also sent the stop
while the later login was surely live, in 32 cases. All held. One commit earlier, the 8 with elapsed time alone failed.

## The third run, at a quarter of the peak

Both checkers passed 4c8a2ab, as first judged, in the only run made.

**Method.** As in the first run, with these differences.

- 23 machines, 65 cores: 2 for each member, and 4 for each of 7 servers (3, 2 and 2 a region). The ceiling was 60 s.
- Three drill processes sent the peak's workload at `--scale 0.25`, with its own regional shares and 2 marks a second. Half the devices
  picked a server for each exchange, a tenth sent no stop records, and a tenth of sessions came from jump hosts. This check ran three
  processes. We chose the quarter so that one server could carry central alone; the servers' median CPU use was 34 to 44%.
- Every clock was steered to within 0.4 ms of one. Faults' edges were widened by 0.05 s, or 0.3 s for a cut or a power loss.

| | The run |
|---|---|
| Commit, seed | 4c8a2ab, 870226444 |
| Faults | 180 in 919 s, and 18 more pauses to copy a disk |
| Kills, reboots, pauses, power losses | 29, 16, 27, 29. Central and east each lost all power once |
| Wipes, rollbacks | 16, 16. Three more became kills, since the group was not all at work |
| Kills of a server with its snapshots deleted, replayed, damaged | 12, 10, 11. Five times both of a region's servers went together |
| Cuts of a region, a link | 8, 6. One lasted 85 s, past the ceiling |
| Answered a second: redemptions, authorizations, records | 723, 15,827, 13,384 |
| Slowest denial in the drill: connected, healed | 0.62 s, 3.01 s |
| Last permit in this check: after saved, after a heal | 0.87 s, 1.93 s |
| Restarts of a server; the slowest to its first answer | 55; 5.4 s |

None of these cases broke:

| | This check | The drill |
|---|--:|--:|
| P1 | 17,059 | 3,240 |
| P2 | 21,831 | 41,729 |
| P3 | 2,575 | 210 |
| P4 | 923 | 969 |
| P5 | 56,223 | 1,027,987 |
| P6 | 84,675 | 1,185,015 |
| P7 | 22,976, of which 4,457 past the ceiling | 1,575,315 |
| P8 | 6,161 | 457,293 |
| P9 | 45,558 | 817,599 |
| P10 | 7,727 | 1,062,139 |
| P11 | 102,284 | 10,825,112 |
| Must be denied (D1, D2, T1) | 58,488 | 2,258,273 |
| Must be served (S1) | 370,650 | 16,020,681 |
| Answered in 2 s (D3) | 354,022 |  |
| Records kept (A1) | 61,705 |  |
| Status (F1, F2) | 73,851 |  |
| Changes, locks, bars (M1 to M5) | 13,441 |  |
| Retried and wrong codes (C1) | 2,779 |  |
| Well formed (D4) | 728,155 |  |

### What this verdict leaves out

- **No server was overloaded**, so the run says nothing of the repeat's late answers. Counted afterwards, none of the drill's 19 million
  authorizations took over 1.03 s, unless its server was paused or down. This check's slowest took 1.56 s.
- **No login expired under load**, because this check assumes the default lifetimes. Only the scenarios reach the latest changes to expired shells.
- Faults excused 22,098 more of this check's rightful requests. The drill's longest gap in a region's answers was 10.2 s.
- The drill lists two mints that no fault explains. West asked for east's devices 3 s after central was cut off, got `no_store`, and succeeded
  at the next server. That fits [P11's limit](../docs/promises.md) for a directory election; we did not trace it.
- A directory member that rebooted inside the long cut was back at work only after the heal, 70 s later. Every other process took under 18 s.
- There were no clock jumps and no cuts of one member, and nothing that the runs at the peak left out was added.

### Listing the promises a fourth time

P1 to P11 each have a rule. A model that wrote none of the code found these promised in the docs, with no rule here and no place in the
README's list of what is not checked.

| Subject | Not checked from outside |
|---|---|
| Codes | That one from two steps away is refused; that the wrong-code lock ends by itself; that a locked engineer hears only `bad_credentials` |
| Invitations | Every way that one ends, but its use |
| Lines | That a silent bar ends after a lifetime; which login a stop with no clue ends; bounded memory with no stop records |
| The estate | That a removed device's logins end; that a key left out of a record is revoked; that the last admin stays; dry runs and explanations |
| Access | A certificate's role on the link; a PROXY header from an unlisted sender; a RADIUS login with no Message-Authenticator |
| Reports | What `revoke` says of each region; `/readyz`; audit records other than accounting and overrides, such as a token's second use |
| Clients | The commands' exit codes, `latchkey ssh` and the Java client |

## Overload, and the records of successes

P14 has a directed scenario, and is not part of the load under faults, since Python cannot overload a server that has a whole CPU. The
scenario gives one server a quarter of a CPU, and floods it from two processes of their own, so that the flood cannot delay the measurements.

Commands and a light job's mints passed from the start. A revocation on a new connection did not.

| Commit | The revocation | What we thought |
|---|---|---|
| Shortly before 04970e1 | Its connection was closed after 9.2 s | The flood shared the admin's address, which was unfair. We gave it its own |
| 04970e1 | Saved after 10.7 s, of which about 10 s went on connecting | 234 connections waited in the kernel to be accepted, ahead of any fair queue. Setting up TLS seemed too costly |
| be0ddd6, which sets TLS up later | Saved after 10 to 12 s | The queue drained at two or three a second, or about one for each turn of the busy thread that also served requests |
| After 7b56746, which accepts on a thread of its own | In time, in 7 runs of 7 | The heavy job had 24 to 65% of its mints refused, and the light job none |

The rule for P13 looks for every sign-in, mint, login and change by its id. It was added just before replies stopped waiting for their
records, and held for 32,565 cases afterwards.

The check also found that on IOS a stop with no start record sometimes left a login's rights in place (1 of 2,526 cases; fixed in d81a4cb).

## Listing the promises a fifth time

A model that wrote none of the product read the design, the README and the pages on promises, logins, shells, members, overload and the audit log. P1 to P13 each have a rule under load, and P14 has a scenario.

| Promised, with no rule here | Now |
|---|---|
| A logged-out shell works only while a live shell of another run may be on its line. The rules asked only once every login there had expired or logged out | A scenario. A drill had found such a permit. At 058455e it failed in the 3 of its 9 cases where the logout overtook the exec request. All 9 held at 0166927 |
| What a search says just after a server's loss, recovered records, and where copies are put | Listed as not checked |
| The order of work in an overload, most fair shares, and a crowd at a new server | Listed as not checked. The [runs at the peak](separate-machines.md#restarts-and-a-power-loss-at-the-peak) had such a crowd |

[Another entry](half-failures-from-outside.md#two-runs-after-020) has the two runs that followed. In the second, P13's rule missed one change. We first took it for a lost record. It was there under its index, with the request id
`[token]7a3cb98`: the first 25 digits of a random id had passed for a token. We left the rule as it is, since an admin who looks for that id would not find it either, and [fixed the masking](masking-commands.md#an-id-that-passed-for-a-token). A fault on a member was left out, 4 and 3 times, when its group was not seen to be whole.

Two shorter runs came before those, with 270 s of load, about 30 faults, and no machine destroyed.

| Commit | 04970e1 | 7a5f10a |
|---|--:|--:|
| Faults | 29 | 33 |
| P1 | 4,172 | 4,088 |
| P2 | 6,056 | 5,897 |
| P3 | 1,262 | 1,231 |
| P4 | 413 | 371 |
| P5 | 14,486 | 12,682 |
| P6 | 51,472 | 49,710 |
| P7 | 23,054 | 23,119 |
| P8 | 1,527 | 1,697 |
| P9 | 10,700 | 8,852 |
| P10 | 7,564 | 6,140 |
| P11 | 63,199 | 73,134 |
| P12 | 80,186 | 62,267 |
| Accounting records kept (A1) | 102,121 | 102,620 |
| Other records kept (P13) | Not checked | 149,663 |
| No live login, no command (D2) | 4,928 **(1)** | 4,865 |
| Answered in 2 s (D3) | 313,390 | 305,430 **(2)** |
| Served (S1) | 427,148 | 429,334 |

**Both runs failed**, and no other rule had a violation. The first permitted a command after its shell's stop record, which d81a4cb has fixed. In the
second, two answers took 2.09 and 2.02 s. Around the longer one, the load sent a third of its usual requests to both of that region's servers, so the
wait may have been the load's own. The other is not traced.
