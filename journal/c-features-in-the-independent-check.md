# The features of 0.7.0 in the independent check

The independent check had no rule for emergency access, services, limited keys, `deny_always`, `revert` or the audit log's proof. [The last outside check](c-outside-check-of-0.7.0.md) had tried them with directed scripts, mostly with no fault at that moment.
It had also left about 70 denials of good commands untraced, because its CPUs were full and it kept too little. A model tester who wrote none of the product added both, from the manual.

## The design

| Option | Judgement |
|---|---|
| More directed scenarios | They show each rule once, at a moment that their author chose. The bugs of this product are at moments that nobody chose |
| Feed the new requests to the existing rules | Those assume a minted token behind every login, and a region that refuses all past the ceiling. Each would need exceptions, and every exception could hide a real violation |
| **Label each such call with its feature, and give the features their own rules over the same timeline** | Chosen. The old rules never see a labelled call, and both sets share the faults, deadlines and excuses |

Vetoes and reverts are the exception. They are ordinary changes and commands, so they go unlabelled, and all the old rules judge them too.
`short`, which the suite runs, is unchanged. The new stories are in `features` and `long`. **So the suite tests the new rules on made-up records, but runs no round of them.** `long` has not been run with them.

A run now also samples its CPUs twice a second, and writes `failures.txt`. That sets each violation, and each excused denial of a good command, beside the faults, the CPUs, its server's states and the log lines of its time.
Its first form showed 30 log lines for each, and nearly all were one warning about closed connections. It now shows one line of each kind for each process.

## Three rounds

Each was `check.py features` on four CPUs, with 2 sessions a second beside the directed stories, and lasted about four minutes. That keeps the CPUs from being full.

| Seed | Commit | Calls | Faults | CPUs busy, withheld | Violations |
|--:|---|--:|--:|---|---|
| 1 | b4d56d84 | 30,633 | 29 | 70%, 0.3% | 9, all a mistake of the check's own |
| 2 | c1bedc56 | 29,730 | 22 | 58%, 0.1% | 1 refused change |
| 3 | c4fdebd4 | 32,694 | 28 | 66%, 2.3% | 1 refused change |

| Rule, in all three | Cases | Violations |
|---|--:|--:|
| An emergency signature works once, and only in a cut | 840 | 0 |
| It has only emergency grants in its region, and a local lock binds it | 652 | 0 |
| It ends with the heal, and stays ended in the next cut | 1,312 | 0 |
| Past the ceiling it needs two people's extension | 524 | 0 |
| Within those limits it works | 1,125 | 0 |
| A service's password keeps to its name, addresses and expiry | 781 | 0 |
| An ended password and its shells never work again | 2,138 | 0 |
| Any other works | 5,951 | 0 |
| A job's key keeps to its addresses and expiry; and works until then | 1,731; 497 | 0 |
| `deny_always` holds in time; and ends with its revert | 245; 275 | 0 |
| `audit verify` passes sound files and names each forgery; checkpoints hold with `openssl` | 23; 30 | 0 |
| A token redeems once; a revoked shell is denied within 2 s; and within 10 s of a heal | 684; 3,941; 2,229 | 0 |
| A good request is served | 24,033 | **2** |

Only the third round had members' seals to forge. `check.py lies` planted 50 lies in each of the first and third records, and all were caught.

345 good commands failed, and a fault explains each: 130 were for a region out of reach, 94 were near or past the ceiling, 77 were at a server that was down, and 44 at one that reached nobody. None came from one bad member, with 3,280 cases.

## What they found

**A revert inside a cut got no answer for over 15 s.** It looked for its change in four periods, and waited for the silent regions in each. Since 2e1641b6 it is refused after 4 s.

**An admin's first change got `conflict` with no fault, in two rounds of three.** Both came in the load's second second, when five changes met cold servers and the CPUs were 92 to 100% busy in the third round. Each took over 1.3 s, and each retry was saved.
The audit log shows one plan and no second, which by reading means that the request counted as [late](../docs/api.md#requests-that-arrive-late). The manual allows that after a standstill of 0.3 s. But neither the reply nor the record says that a request was late, so **this is not proven**.
We did not move the story's start or excuse it, so `features` can fail in this way on four CPUs. The record now keeps a refusal's words. The product should say when it has called a request late.

## Our own mistakes

- We took a second revert of one change for a revert of something "edited since". It is saved and changes nothing, which is right. The story now reverts a role that really differs.
- A replay at a server that had given no challenge crashed the checker.
- An old lie was no lie. For P1 it could turn a resend of the winning login into a yes, which is allowed, and then reported a miss.

## The audit log under destroyed machines

`faults/loss-audit-records-under-faults.py` ran again at c4fdebd4, after members began to sync records on the thread that reads them. A server and a member were each hung, filled, destroyed, destroyed after a hang, and crashed.
All 261,400 acknowledged records were found once, as sent, and on two members. None stayed unsigned, where about 13,000 had before members sealed crashed runs.
