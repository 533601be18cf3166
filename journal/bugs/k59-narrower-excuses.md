# The simulation's excuses, narrowed (K59, C7, C8, C11, C12)

**Found by** a model reviewer, who read the commits that followed failing seeds. Several excuses accepted more than their limits need.

| Excuse | It accepted | It now needs |
|---|---|---|
| `Blackouts.mayBar` | Any bar for good after a restart in doubt, by any mark however old, and in any region for a box that had moved | A loss at a home of that box, a mark since then or a move that passes the loss on, and a name from before it. A sudden loss of power in peace excuses nothing |
| `Blackouts.mayKeepRights` | A permit after any such restart, for a token's and a login's lifetime | Such a loss, a stop after it, and a login that has neither expired nor logged out |
| `barred` on a closed Linux line | Any | A start after the close, and a mark that may concern the principal |
| `mayLackItsOwnRights` | A denial beside a further session at any time of the run, or beside a twin that had sent nothing | A further session by then, a neighbour that has stopped or expired, and a record of the twin's |
| `hasFollowedItsBox` | A lock in any region that the box was ever in, and no lock at all | A move out of the lock's region since its author signed in. The lock must follow within 10 s of peace |
| `Moves.areKin` | The causes of boxes that became kin only later in the run | Kinship by then |
| A code's retry under a local lock | Either answer | A refusal |
| `isSurelyOver` | Any permit once the box had a new address | A move of another kind |

Random runs also gained a Junos box, requests from a box's second address, and a restore of the directory.

**Wrong guesses.**

- We first allowed a loss to bar only shared lines. Seed 240 denied a shell on a port of its own, and rightly: a lost login may have replaced it there, and been revoked.
- We first asked that a move give the locked name to the other region. A box that falls into a network's record also takes a lock on that network home (810001071 and 810001080 of `--moving`).
  That is more than following the box needs, but the lock is on the very device that its author named.
- We first demanded a retry's refusal by the index that its server had at the start. In seed 810006238 a stalled server caught up meanwhile, and so had an ordinary lock, under which a retry gets its dead sign-in.

**A fault in a check.** Seed 810000147 of `--moving` denied a shell whose line an admin had closed. The check took the kind of line from the record that the user knew, which was a platform behind. It now takes it from the listing.

**Two bugs that the excuses had covered.** Both deny a good shell, and both fit [two histories](../../docs/internals/shells.md). `GuessedRightsTest` is expected to fail on them.

- A further Linux session whose start is lost, or looks like a copy, has no rights once the first has stopped. Giving a look-up rights would let anybody keep an ended line alive.
- With no starts, the late stop of an expired shell ends the rights of the newer login to which its `elapsed_time` points.

**Fresh seeds.** Seed 810007075 of `--moving` met the [second address that came back](k56-good-shells-after-an-edit.md), and has passed since that was fixed. Seed 77130014 of `--moving` passed at each of six commits from f6d95aa to a1cbb11, so we never saw its failure.

Seed 810004045 fails at a48b576. It has since come to give another run, which is clean, so that is no sign of a fix. A shell on a box with no starts was counted for 2 s, lost its stop, and was closed. A newer shell's stop, also of 2 s, was taken for the late one of the first, and the line kept its rights until they expired.
`GuessedRightsTest` plays both histories with the same records. The other answer would deny a good shell, so it stays a known issue, with no excuse.

**The starved process that wakes early** (81e7329) was looked at again, and stands. The fault had ended, and a real process runs as soon as it has a CPU.

## Sweeps

The checks and the product changed between these, so they are no single sweep of 4,500.

| First seed | Kind | Seeds | At about | Failures |
|---|---|---|---|---|
| 810000000 | `--moving` | About 150, then stopped | a1cbb11 | 5, all faults of the checks |
| 810001000 | `--moving` | 500 | a1cbb11 | 3, all faults of the new checks. One listed a Junos box by its old name |
| 810002000 | Plain | 500 | a1cbb11 | None |
| 810003000 | `--moving` | 500 | de65df3 | None |
| 810004000 | Plain | 500 | a48b576 | 810004045 |
| 810005000 | `--moving` | 500 | a48b576 | None |
| 810006000 | Plain | 500 | 6390fab | 810006238, a fault of a new check |
| 810007000 | `--moving` | 500 | 6390fab | 810007075 |
| 810008000 | Plain | 500 | c449033 | None |
| 810009000 | `--moving` | 500 | c449033 | None |
