# Leads that nobody has tried, and changes that nobody has checked

Model testers and fixers came on these by reading, or saw them once. None has been repeated on a lab.

| Part | Lead |
|---|---|
| Override | An admin job whose keys were all revoked after an override still counts as unchanged, so a late witness may bring it back with a key that the override had lost (`LateAdmins`). A `restore` after an override on a deposed leader takes the uncommitted tail for kept (`Basis.keptBeside`), and may skip a cut region's lock. A witness that missed two overrides may lock devices whose moves were kept |
| Restore | A leader that starts from a snapshot between its restart and its catch-up may miss a restore from before level 4. Shells that a restored sender opened before the commit stay unknown to a grown shard |
| Local locks | A lock on a whole network may be sent to its home when one box of the lock's region falls into it. An enrolment may ignore a local lock |
| Leases | Just after the directory regained its majority, an isolated server permitted two revoked shells for under 3 s after "saved". P6 allows that, and a strict reading of 2 s does not |
| Shells | None is left. The stop from before a restart that ended a newer NX-OS login [fits two histories](n-late-records-from-before-a-restart.md), and is a known issue |
| Rights | On Junos a narrower role's allow may beat the template's class where `.*` did not, so a help desk's engineer could gain by a demotion. A role that permits NETCONF and no statement gets no limits on configuration, which devices.md says and no test shows |
| Files | The tag `!pci` becomes the group `pci`. A CSV that is cut inside its last cell is taken. `keys: null` keeps the keys with no warning |
| Masking | A few rare forms are in clear, as in 0.3.0, such as `passwd bob <<< $(echo PW)` |
| Servers | Under an open-file limit of 4,096, a flood of HTTPS connections briefly takes every descriptor. One change got no answer in 9 s at a round trip of 300 ms. `latchkey ssh` keeps the first token's user name when it mints again |

No new tester has tried d7991fbe, 77dede7a, 1c5c42a3 or 6df22ede, nor the fix in n-an-odd-name-fails-its-neighbours.md.

c-a-second-check-of-changed-tests.md has the verdicts on other changed tests. Nobody but their author has checked that these are as strict:

- The excuses that checking-under-bursts.md lists for the outside checker's new plans.
