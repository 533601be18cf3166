# Probes for a thousand servers, and a load for ten times the peak

## The problem

Drills with 100 servers or more ended unjudged, because the load [had no socket](a-lease-does-not-wait-for-the-view.md) for over 100,000 probes.

We first took the ordinary rounds for the cause, since each put one login to every server in one moment. But they keep to a budget. The last round did not: every login that was still watched came due within one second, and a flood leaves over a thousand of those.

## What changed (e5bb1575)

| Part | Before | After |
|---|---|---|
| An ordinary round | All servers at once | Bursts of 16, spread over the round's own period |
| The last round | Within one second, and sent regardless once the load closed | Queued, at 8,000 a second for each thread. The load stays until all are answered |

No probe is dropped, and no check changed. A separate model review found it as strict, with one caution: a last probe that waits past its login's lifetime is denied for that, and shows nothing.

One server that was listed 300 times, on four busy CPUs, got 130,000 probes of revoked logins, and none went unsent. That server was overloaded, so the run had 824 refusals with no fault to explain them, and no wrong permit or denial.

## The load's cost

On separate machines the load names devices by PROXY v2. In that mode it made and closed a socket for each exchange, though [using one again](the-load-generator.md#the-floor) had long been the rule on one machine. It now does so in both (e2f55a6e).
As two parts of one load, the old build's device threads took 3.17 CPU-seconds and the new one's 2.99, for a history that was 5% longer. That is a tenth, at only 2,000 exchanges a second each.

**The load is therefore still about as costly as the servers.** Most of it is the kernel's connections.

## The run that is still owed

`tenfold` has not been run again, and neither has a rehearsal at twice the peak. The question is [the same as last time](the-most-a-server-carries.md#the-question-that-this-leaves). For the next run:

- Give each load process `LATCHKEY_JAVA_OPTIONS='-XX:-UseG1GC -XX:+UseZGC'`. Only the parts that a lab starts get that by themselves, and G1's pauses [set the load's lateness](the-load-generator.md#each-change-by-itself).
- Keep each part beside its server, with `--play`, and read each machine's stolen time first.
- A busy server now holds up to four more connections to each member of its region.
