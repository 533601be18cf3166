# Refusals that confirm no password

## The problem

A sign-in checked the password first, and only a right one went on to the directory. So `locked`, `code_locked` and
`no_majority` each told a guesser that the password was right. Looking for those three turned up three more: a right
password took two directory round trips longer, was never throttled, and moved a `code_locked` counter that anyone
may read.

## Options

| Option | Why not |
|---|---|
| Name the lock before the password is checked | Only a right password earns a wrong-code lock, so five tries and a look confirm it. It also shows which users exist |
| Name the lock only to a right password and a right code | Then codes can be tried during the lock, uncounted |
| Send wrong passwords to the directory as decoy spends | Strangers would fill the memory of answers that retries rely on |
| **One refusal for all, after the same steps** | Chosen (f90020a) |

A wrong password now waits for two empty commits, where a right one waits for one and its spend. Every "no" costs a
guess. The refusal lists a lock among its causes and says what to do; the audit log has the true one.

The broker still returns the true reason and the API hides it, so the simulation goes on checking that each lock has a cause.

## Measured

One lab with an 80 ms round trip, 19 refusals of each kind in each region, in random order:

| Region | Wrong password: median (range), ms | Right password, wrong code |
|---|---|---|
| West | 406 (391 to 445) | 407 (393 to 435) |
| Central, which led | 225 (210 to 253) | 234 (217 to 279) |
| East | 399 (377 to 415) | 406 (383 to 419) |

## What is left

The right password was 1 to 9 ms slower at the median, which many tries might have shown. It proposed a spend, where a wrong one only waited for a barrier.
A wrong one now proposes a spend too, for a name that nobody has, which every release refuses without counting it. It costs an entry that the directory remembers for two minutes.
In the simulation both take exactly as long (`CodesTest.aRightPasswordWithAWrongCodeTakesNoLongerThanAWrongOne`), and 80 pairs on a lab showed no difference. Some microseconds of the directory's own work still differ.

## The index confirmed a password

A wrong-code lock took a directory index, so that an unlock could name it. A server's index is public, so in a quiet cluster five tries
confirmed a password. Hiding the index would have broken `/v1/status` and a metric, and moving it for wrong passwords too would let strangers
write to every mirror. From level 2 the lock is numbered by the directory's time, and nothing is published.
