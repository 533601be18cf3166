# Sign-ons and copied receipts, from outside

Single sign-on had no outside check under faults, and [copied receipts](spent-tokens-of-a-drained-region.md) were new. A model that wrote neither added the plans `sso` and `twice` to `faults/regions/`.

Each round ran once, on four CPUs, with one server and shard in each region, 80 ms, 2,400 devices and about 8 sessions a second in bursts.

| Commit | Plan, seed | Faults | Good logins that failed |
|---|---|---|--:|
| 179f97a4 | `halfway`, 31 | West is cut off in its drain, called lost, and undrained beside a killed leader | 0 |
| 179f97a4 | `standin`, 32 | West is cut off, frozen and rebooted. East's leader is killed | 9 |
| 179f97a4 | `sso`, 33 | The directory's leader is paused, and killed. A server starts with the provider down. West is cut off, and rebooted | 11 |
| 179f97a4 | `drain`, 34 | Five leaders are killed and one is paused. The drained west is switched off | 11 |
| bf6df363 | `drain`, 34 | The same | 0 |
| bf6df363 | `lost`, 35 | West is cut off, called lost, and undrained beside a killed leader | 0 |
| bf6df363 | `twice`, 36 | West goes to central, back, and to east within 40 s, and is switched off | 2 |

## The promises

| Page | Promise | Cases | Flagged |
|---|---|--:|--:|
| Promises, draining, stand-ins | P1, a token works once | 3,174 | 0 |
| The same | P2, a resend gets the same yes or no | 10,080 | 0 |
| The same | P6, a revoked shell is denied, also after restarts (P5, P9) and an edit of `sso` | 14,347 | 0 |
| The same | P7, P11 and P12, a good command passes within 2 s, in moved and stand-in shells too | 21,754 | 0 |
| The same | So does a mint | 5,594 | 0 |
| The same | So does a login | 11,230 | 33 |
| Promises | P13, what was acknowledged is found | 36,178 | 0 |
| Sign-on | It works once, with two proofs of one attempt and races in three regions | 121 | 0 |
| Sign-on | A retry gets the same sign-in | 137 | 0 |
| Sign-on | A cut region refuses | 32 | 0 |
| Sign-on | A revocation or an edit of `sso` ends an attempt and its proof | 71 | 0 |
| Sign-on | An unknown subject is refused | 58 | 0 |
| Sign-on | Each step works at any server | 672 | 0 |

Another 8,055 requests were not judged, and 6,077 of them failed. They went to a dead server or provider, across a cut, to a region that was lost or down, or met a cut in mid-drain.
To test the judge, every seventh answer of the `sso` record was falsified. P1, P2, P6, P13 and all five rules for the safety of sign-ons then failed.

## What was flagged

- **20 were tokens from before west's reboot.** That is a [documented cost](../docs/members.md#a-restored-region).
- **11 were the bug that CI had found.** While the drained west was off, 30 of 1,090 redemptions elsewhere got an error or silence. With copied receipts, none of 907 did.
- **Two are a case that bf6df363 leaves.** In `twice`, 17 of 680 redemptions got an error while west was off. All those tokens were minted while central kept west's devices.
  One was unspent, and worked only once west was back, against the manual. From reading the code: such a token names central, which is not drained, so `TokenSearch` asks nobody else, and central passes it on to west.

The judge flagged only 11 of the 30 and 2 of the 17. It does not require a second use to get a clear refusal, and it skips a request whose rival got an error. The rest were counted from the records.

## Promised, and not checked here

| Page | Promises |
|---|---|
| Promises | P3 and P4 for codes, P7's ceiling, P8, P10, P14, P15, resends' attributes, half failures, and old or empty disks |
| Sign-on | A real provider, the command, `acr`, `amr`, `max_age_s`, bad ID tokens, new keys, the ten and two minutes, unique identities, passwords and the last admin. The provider was down for only 2 s |
| Draining | Several shards, the peak, local locks, growth, disconnects, listings, exit codes, and the bound of 50 devices |
| Stand-ins | The clients' search, the spelling of names, listings, disconnects and local locks |

The new throttle, the Python client and the console had not landed when these rounds ran.
