# Stand-ins and drains, from outside

Stand-ins, drains and moved members had been checked only by their authors. `faults/regions/`, written by a model from the manual, records what
Python clients send and get while they reach all three regions. Each revoked shell has another login of its user before it and after it.

Commit 73b7a03e, four CPUs, one server and shard in each region, 80 ms, 2,400 devices, about 8 sessions a second in bursts. Each round ran once.

| Plan, seed | Faults |
|---|---|
| `lost`, 1 | West is cut off, called lost, healed and undrained. A leader is killed in the undrain |
| `drain`, 2 | Three leaders are killed in a drain. West is off past a 20 s ceiling. Two are killed and one paused in the undrain |
| `standin`, 3 | West is cut off, while east's leader is killed. It is then frozen, and then killed whole with a reboot |
| `halfway`, 4 | West is cut off in its drain, called lost, healed and undrained beside a killed leader |
| `leaders`, 5 | Leaders are paused and killed, a server is killed, a member moves, certificates are issued anew, and a cut heals with 20,000 new devices |

| Promise | Cases | Flagged |
|---|--:|--:|
| P1, a token works once | 2,311 | 0 |
| P2, a resend gets the same yes or no | 7,312 | 0 |
| P6, a revoked shell is denied | 9,460 | 0 |
| P11 and P12, a good command passes within 2 s | 14,933 | 0 |
| The same for a mint | 3,935 | 0 |
| The same for a login | 7,952 | 13 |
| P13, what was acknowledged is found | 25,243 | 0 |

Five of the 13 got an error or silence while the drained west was off. It was switched off after 8 s, not the runbook's minute, and receipts stay behind.
Eight were refused after west's reboot, which fits the known issue that such a shard drops its unspent tokens.

Requests to a dead server, across a cut, or for a login that a lost region had are counted and not judged. So is all of west's service in a cut in
the middle of a drain, which excuses more than the manual's 50 devices: 92 of 234 such commands failed.

The judge was wrong once. It gave `--lost` 3 s to take effect, and so took one of east's tokens for west's, and flagged three commands. It now goes by the command's end.

Not checked: the peak, local locks, disconnects, resends' attributes, the Java client's search for a stand-in, which certificate is shown, and a link thin enough to need notices.
No lie was planted to test the judge.
