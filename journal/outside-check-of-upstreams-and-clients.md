# An outside check of upstreams, the Python client and the console

## The problem

Upstream servers, the Python client and the console's cookie had tests of their own, but no check from outside had run them while nodes failed.
A model that wrote none of them listed their promises from the manual, without reading their source, and wrote `faults/upstreams`.

The lab has three regions 80 ms apart, with one server each, on four CPUs. It has 72 devices with an upstream: six platforms, with a secret or a PROXY header, with and without `no_fallback`.
Sessions arrive at 2.5 a second, with bursts of 15, and most go to a few devices. This tests answers, not capacity.

## The first check, at 535b0870

Each of the three plans ran once, with seed 1. The recorder never stalled for 0.3 s. Of 32 promises, 30 held, and a planted lie was caught for each of the 32.

| Promise | Cases | Violations | What happened |
|---|---|---|---|
| A mark stops other spellings | 704 | 305 | A locked or revoked `alice` got in as `alice@corp.example`. The manual listed this as a limit |
| The upstream's verdict reaches the device | 1,628 | 94 | Every login as `CORP\alice` was refused as not valid, even with no lock. The manual said that such a name was passed on |

## Wrong guesses

- The judge first reported 36 fresh tokens that never logged in. Each had been shown under the plain name first, and that refusal spends it. The manual says to use a new token after `barred`, so the rule now leaves those out.
  The refusal's text was misleading, though: "A revoked login shares this line", when nobody had been revoked.
- Six logins by PAP got no answer in the device's 5 s while an upstream server hung. That is as documented: a password that came with the request waits 60 s for the server that took it.

## The second check, at cc679c2f

The same three plans ran after the fix for spellings, and before the last change to the product, which [took back](one-late-thread.md) a change to the TACACS+ threads. The recorder never stalled. No lies were planted this time.

| Promise | Cases | Flagged |
|---|--:|--:|
| No token, key or sign-in goes upstream | 1,218 | 0 |
| No password or token is in a log | 2,220 | 0 |
| A token in the wrong place is refused | 418 | 0 |
| A tagged name is never passed on | 4,944 | 0 |
| A token never waits for the upstream | 1,072 | 0 |
| A token's good command is permitted | 1,480 | 0 |
| A token comes with a tagged name | 867 | 0 |
| A token works at most once | 867 | 0 |
| A fresh token logs in | 524 | 0 |
| Only the upstream admits a plain name | 2,406 | 0 |
| The upstream learns name and device | 2,932 | 0 |
| The upstream's verdict reaches the device | 2,261 | 0 |
| An old shell's command is answered in 2 s | 1,876 | 0 |
| A marked cookie mints nothing | 332 | 0 |
| A mark stops the plain name | 387 | 2 |
| A mark stops the other spellings | 563 | 0 |
| A mark stops tokens and their shells | 990 | 0 |
| Accounting reaches the audit log | 3,005 | 0 |
| Accounting reaches the upstream | 2,940 | 0 |
| An old login is audited | 578 | 0 |
| The Python client mints through every fault | 429 | 0 |
| Each worker gets a token of its own | 429 | 0 |
| Workers share one sign-in | 9 | 0 |
| The credential is only in a strict cookie | 156 | 0 |
| A code signs in at most once | 163 | 0 |
| A cookie needs its header and origin | 261 | 0 |
| A cookie mints | 379 | 0 |
| The recorder did not crash | 3 | 0 |
| A stand-in's token logs in | 16 | 0 |
| With no verdict, FAIL or ERROR as documented | 200 | 0 |
| It takes no stand-in for a region that answers | 23 | 0 |
| A cookie mints in a cut | 6 | 0 |

Both flagged logins were refused. Each was a device's second try. Its first had gone to the west, which was cut off and lacked the mark, and so had passed the password on.
The judge blames the second try for what the upstream heard from the first. We left the judge as it is.
