# Resends that seemed to change their answer

## Problem

One drill of the peak in one region, with a pulse to 1.4 times and no faults, counted 144 violations of P2 and 11,990
wrong denials. It ran on a virtual machine whose host withheld 263 CPU-seconds. Only totals were kept: the load ran 4 s
late, 1,829 redemptions timed out, and the longest wait was 53 s. Five runs on too few CPUs did not repeat it.

**The cause of that run cannot be proved from its totals.** Stalls reproduce its wrong denials and none of its P2
violations. A jump of the machine's wall clock reproduces the P2 violations and nothing else.

## Experiments

All ran 2775af4 with its own checker, on `peak-in-one-region.json` with two servers in the busy region, shorter sessions,
and 90 to 100% of redemptions resent. Stalls were SIGSTOP and SIGCONT.

| Stall | Sessions a second | P2 wrong, of cases | Wrong denials |
|---|---|---|---|
| Each server, each store member and the load, independently, for 0.3 to 6 s every few seconds (seed 1) | 180 | 0 of 25,898 | 488 |
| The same on a crowded machine (seed 4). The load ran 4.06 s late at p99 | 1,200 | 0 of 155,390 | 2,493 |
| A server for 68 s, so that its copies outwait tokens and receipts; a store member for 53 s, and the others for 10 s; the load for 58 s (seed 2) | 180 | 0 of 22,729 | 0 |
| None. The wall clock of every process steps forward 15 s, through a preloaded `clock_gettime` | 150 | **109** of 18,362 | 0 |

The store keeps a receipt for 65 s of the group's time, which is the median of its members' wall clocks. In a lab those
are one clock. The load times everything by the monotonic clock, and sends some copies up to 58 s late. When the wall
clock gains over 7 s on the monotonic one, a copy that the load takes to be 54 s old finds its receipt gone, and is
refused as `unknown_token`. The last run sent 15 such late copies a second, as the peak does, and 21 at the pulse would
have made its 109 about 150.

A virtual machine's clocks part like that when its host suspends it and sets its wall clock afterwards. The copy then
really is over 65 s old, and the checker was wrong. If instead the wall clock was set wrongly, all three clocks of the
group were wrong at once, which the promises do not cover.

## Every way to count a violation of P2

| The checker counts | It could do so wrongly if | Ruled out by |
|---|---|---|
| A yes, then a no to a copy within 60 s | Its seconds are not the cluster's | **Was possible.** The load now records any jump, and the run is unjudged: `aReceiptThatSeemsLostAcrossAJumpOfTheClockBlamesNobody` |
| | The minute began at a later copy than the one that decided, or ended at a copy's send | `theMinuteRunsFromACopyThatTimedOutUntilTheLastCopysAnswer` |
| | A time-out, an error or an unreadable reply passed for an answer | `aCopyWithNoVerdictNeverBreaksP2` |
| A no, then a yes to a copy, at any time | The yes was decided first, and read after a later copy had outlived the receipt | **Was possible**, with a reply over a minute late, so not in that run. Fixed: `aYesThatWasReadLateDoesNotFollowTheRefusalOfAForgottenReceipt` |
| A yes or an unreadable reply to a new request, after another was refused | The two raced, and the winner's first copy timed out | `aRaceIsNoRefusalOfTheWinnerHoweverLateItsAnswer`. Each of these also counts as a wrong permit, and that run reported none |

## Wrong guesses

- That a copy which waits past the token's minute is decided afresh. It finds neither token nor receipt, and its refusal
  goes to a device that gave up long before.
- That a stall between a member's readings of its two clocks moves the group's time. The median drops that reading.
- That a member which catches up from a snapshot, and then leads, lacks receipts. The third run gave it the chance.
