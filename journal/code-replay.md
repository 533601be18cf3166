# One-time codes that work once

## The problem

RFC 6238 forbids accepting a code twice. With three regions, someone who watches an engineer type a
code can send it to another region within the same second.

## Options

| Option | Why not |
|---|---|
| A last-step watermark per region, merged by maximum | Both regions accept before they merge |
| Give each engineer a home region | Works in a cut, for those whose home is on their side. But P4 asks for refusal, and losing a region would lock out a third of the staff |
| Remember used code strings | A space or a full-width digit gets past it, and it says nothing of earlier steps |
| **The last step, in the directory's log** | Chosen. Check and spend are one entry |

## Details that turned out to matter

**The same digits in two steps.** Six digits repeat in nearby steps about once in 300,000 codes. "Step
greater than the last" then accepts them twice. The command therefore carries every nearby step that
the digits match, and is refused if one of them is among the four steps at or below the last spent.
`CodeStepsTest` has three real collisions, one, two and three steps apart.

**Who opens the secret.** The first sketch had the state machine open the sealed secret and compute
the code. That makes replicas diverge if one lacks a key during a rotation. The second had the leader
do it. The third is simpler than both: the server asks for a majority anyway, the reply carries the
directory's time, and the server sends the matching steps. The directory then needs no keyring, and
never sees a secret. A right code and a wrong one take the same path, so only a commit tells them
apart, and a cut region is no oracle.

**A replay is not a guess.** The design says that the command either spends the step or counts a
failure. Counting replays would let anyone who has a password and saw one code lock its owner out
with five copies, and so would a client that races one code through six servers. A replay teaches
a guesser nothing, since the refusal reads the same, so it is not counted.

**Retries.** The answer is remembered for two minutes by a hash of user, enrolment, code and request
id. A wrong code that is resent after a leader change is counted once.

**Wrong passwords.** Counting per server multiplies the budget by 300. Counting per user lets anyone
lock a user out. The witness's leader keeps one allowance for each user name and source address: 20,
and one more every 15 s. It is taken before the hash is computed, so parallel guesses gain nothing,
and given back if the password was right. It is not replicated; an election grants one more burst.

**After an override** the log may have lost a spend, so every step up to the next one counts as spent
for everyone. That costs up to a minute of sign-ins.

## A step belongs to the secret

The ledger was kept by name, so a code signed in again after a rename, or after two engineers swapped secrets.

| Key of the ledger | Why not |
|---|---|
| The sealed secret | It changes with the sealing key |
| The enrolment's version | It changes with the password |
| A hash of the secret | HMAC pads its key with zeros, so a secret with a zero byte added gives the same codes and another hash |
| **An HMAC made with the secret** | Chosen. Secrets that give the same codes get the same one |

The server sends it with each spend from level 2, and the directory keeps it for three minutes. The ledger by name stays, for wrong codes.

Spends of level 1 have no such key. Treating every step as spent at the upgrade would refuse everybody's code for up to a minute. Instead such a
spend counts against all secrets only once its engineer's enrolment may have changed, which costs nothing in an ordinary upgrade.
