# The last second readings of 0.7.0

A model tester who wrote none of these asked of each whether it is as strict as what it replaced. One was not, and is mended.

## Checkers and tests

| Change | Judgement |
|---|---|
| 930fb425, a killed server's last answer | As strict. It drops only answers to requests from before the kill, and its new case still blames a closed port after the successor's first answer |
| 8e52a7cc, emergency access and services under the common judges | Stricter. Silence now counts as a permit, and a refused request extends nothing. `ServiceCheck` no longer fails silence or `stale` itself, but `Judge.served` and `Judge.ceiling` do, and in more conditions than peace |
| af91ef89, a spare name after a move | Wider. It also covers a rename, a removal and a new platform, which end a login just as a move does. It excuses only which name a mint offers, and only after a login of that same sign-in. No permit or denial passes by it |
| 10131c3a, `Server.knownIndex` | Looser, and rightly, since a lease may rest on an outline. It takes the server's word for how far it enforces, as it did before. Each answer is still judged against the true marks, and `outlines-miss-a-veto` plants a false outline |
| 24f2c57b, two planted bugs brought up to date | The same two bugs, in the new spelling of their lines |
| 9145e343, six new planted bugs | Additions. Three are silence or an error in place of a denial, which the checkers passed before 8e52a7cc |
| `TacacsListenerTest`, `HeldMemoryTest`, `CluesTest` | As strict. One case went with its design, the spare threads. That a light load keeps to few threads is now in `CrewTest`. The new case's loop is bounded by the class's time-out, and waits for an event, not for a time |
| The lie for P1 | As strict. It picks a refusal to turn into a permit, since a yes to a resend is no lie. The rule is unchanged |
| **The excuse for a refused revert** | **Too wide.** Any `conflict` passed while any region had a fault, even a false claim that the record was edited since. Now the refusal must name the silent regions, and each must have had a fault. Two new cases fail under the old excuse |

The narrower excuse had a second reader of its own.

## Changes that were read before they landed

| Change | Judgement |
|---|---|
| The busy machine's script starves one server alone, and a change may take 120 s | As strict. The 15 s that it drops was no promise. With the optimizing compiler lowered on purpose, the old form failed 0 of 2 runs and the new 1 of 4, so **neither guards that bug well** |
| No lease for a server that is ahead of its witness | Too wide as first written, since a good server can be ahead of a restored or slow witness. A seed then failed so. It now bars only a run's first lease |
| Polls go on beside notices that do not fit | No new way to a lease |
| A name for each IOS token after a lost region | Stricter on such shells. The checker allows that name for longer than a day, which the excuses now list |
| The soak rotates audit files at 4 MiB | As strict, with 16 times the rotations |
| Two more ways in which a local lock explains a refusal | They need a real lock on that very subject, and pass no permit |
| A retried sign-in is judged by the directory's index | It spares only a retry that gets a dead sign-in. Every use of that is still judged |

## Three edits to the testers' scripts

| Edit | Judgement |
|---|---|
| The mock providers say `amr: [mfa]` | Set-up only. A script's own claims still override it |
| `status --wait` gets `--changing-settings` | Set-up only |
| `security-revoked-sign-in-returns-when-its-mark-is-dropped` reads the standing name on NX-OS, and opens its second shell on another box | As strict. The bug retired the user's plain name everywhere, so either box shows it, and the control takes the same path |

## The `conflict` in two rounds of `features`

We read both records again. In each, the change was planned once, with a `basis` of 5, and refused one round trip later.

| Round | Planned after | Refused after | Saved meanwhile | The same request at another server |
|--:|--:|--:|---|---|
| 2 | 1.45 s | 1.74 s | Three edits of devices, the first by 0.21 s | Saved |
| 3 | 0.86 s | 1.30 s | Three edits of devices, the first by 0.53 s | Saved |

`EstateEdits.save` plans again after a conflict, unless the request is late, it has no plans left, or the estate is unchanged. This was its first plan, and the estate had changed. So the request was late, and its basis was the index known when it came.
A late change is refused if the estate has changed at all, as [the manual](../docs/api.md#requests-that-arrive-late) says. In round 3 the directory answered within 1.2 s, which leaves a standstill of over 0.3 s or a slow arrival, on four CPUs that were full.
**It is the documented refusal, and no wrong answer.** The check has no excuse for full CPUs, and we added none.
