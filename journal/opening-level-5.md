# Opening level 5

Login names, relays and a cheaper server all change what members store or send, so they share one new level.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where login names grow | Behind a switch on main, or on a branch that takes in main | The branch. The demo, the command and three checkers change with the rules, so a switch would have doubled their tests. It worked end to end after about 20 minutes, and needed another hour to be nearly green |
| Stored samples of level 5 | Make them after each change, or once at the release | Once. `StoredMomentsTest` checks released levels, and the newest only with `-Dpick`. `shapes-5.txt` is still pinned. **Raise `LAST_RELEASED_LEVEL` when the samples are made** |
| Upgrades under load | From every release, or from 0.4.0 | From 0.4.0. That took `UpgradeIT` from about 1,100 s to 304 s. `OlderReleasesIT` opens the rest after a stop, in about a minute |

## What only the merge showed

- The first full run after the merge failed 4 jobs: two scenarios that asserted withdrawn behaviour, a planted bug whose text had moved, and a new test that searched before old audit files were copied.
- A table of field cases had passed before the merge, and failed one case after it. My first guess was that a device's acknowledgement no longer ended a listing. The listing was in fact empty.
  `logins --unstoppable` printed the retired plain name, and also noted it as seen, which is what allows a close. That listing hides the TACACS+ shells that a close revives, so it now shows no names.
