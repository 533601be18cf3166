# A second reading of the tests around closes, unlocks and spare names

A model that wrote none of these changes read each, and asked whether the test still fails on the fault that it is there for. Where it could not tell, it planted the fault.

| Change | Judgement | Done |
|---|---|---|
| The simulation's excuse `Names.mayOfferASpareName`, widened after two seeds | **Both seeds were right, and it hid no fault that we could find. But it was wider than the rule.** Any mint by another sign-in excused a spare name for ever, even a refused one. So did a sign-in's own old mint with no login. And one new case guessed whether an earlier mint *may* have lacked the plain name, where the history says what it was given | It now needs a login that was sent, a token of the last two minutes, or a spare name that was really offered. Seeds 1 to 400 are clean with that |
| `CallTable` dates its unlocks in the far future | As strict. The table is about who may call, and the date only keeps the new 409 from hiding a 200 or a 403 | |
| `CallTable` expects 400 from `/console/token` | As strict. A caller who is not signed in must still get 401 first | |
| `AdminRightsTest` signs in again before an unlock | As strict. The holder and its rights are the same | |
| `RevokedShellsTest` closed the line *if* the close failed | **Weaker.** It took any failure, and took success too, so it passed with the refusal gone | It demands 409 exactly where the shell has the plain name |
| `RefusedClosesTest`, in place of three known issues | **Weaker in two ways.** Nothing showed that a server refuses for a login which its shard has dropped: the new case in `LoginBudgetTest` shows only that the row is listed. With that half of the check removed, every test passed. And no case asked the shell itself | A case for each. The first fails with that half removed |
| The drill's probes are spread over their round, and the last ones queue | As strict. Up to 16 servers nothing changes, and no probe is dropped. A last probe that queues past its login's lifetime would prove nothing | |

## What these tests still do not show

- The simulation never demands that two sign-ins get *different* names on Linux. Only `SpareNamesTest` does.
- The excuse still lets another sign-in's login count after it has expired and stopped. So the simulation would miss a plain name that never comes back.
- Two of the three old known issues were about a revoked shell that asks *after* a close, under its device's new name or once its line was dropped. A close can no longer pass such a shell unless an admin says that it has ended. If the admin is wrong, those two cases still revive it, as a silent shell would be.
