# A newcomer's read of the manual

The manual had just been rewritten for 0.5.0. To learn whether it could be followed, a reader with no earlier knowledge of Latchkey started at the README of 535b0870 and tried five tasks.
**The reader was a model, not a person**, and there was only one. It reads whole pages and guesses well, so a person may stop in more places.

That README did not link to the manual's index, and reached the first-login and contributing pages only through other pages. The reader found all three by listing `docs/`, which broke the rule of following only links.
The README of 55a6ba6b links to them.

## A login, accepted once and then refused

The README's lab commands ended with a token and nothing to use it on. The first-login page then pointed to the demo, or to the trial in Deploying, which starts a second cluster by hand.
Both work as written. In the trial, `radclient` got an Access-Accept and then an Access-Reject.

On the lab, the reader had to assemble the request from three pages and `lab.json`: the user is `job-0`, and the device is named by `NAS-IP-Address`. It worked at the first try. The lab's page now has those commands.

## A retired name

In the reader's words: a device that asks about a command gives a name and an address, and does not say which shell is asking. If a revoked user could log in again under the same name, the old shell would work again too.
So a revocation takes the name out of use, and new tokens come with another. The plain name returns when an admin states that no revoked shell is left. Latchkey cannot check that statement.

The page on logins was enough to understand this. The reader then played `west-nxos-0` with a small TACACS+ script of its own:

| Step | Result |
|---|---|
| Log in as `engineer-0`, and run a command | Both pass |
| Revoke, and run a command | Denied |
| Sign in again, and use a new token as `engineer-0` | Refused, with the name to use |
| List and close the name | `standing_user` is `engineer-0` again. The old shell is still denied |
| Log in as `engineer-0` from the same address | Passes, and so do commands on that line, as the page warns. The old row still says `revoked` |
| Close `job-0` without listing it first | Exit status 4, as documented |

Two things misled. The page said flatly that a retired name is refused, and only later that IOS and RADIUS logins may use it. Those are the very ones in every example.
And it called the refusal `barred`, a word that the user never sees. The page now says both in place, and the lab's page has the steps.

## Adding a platform and an API call

The reader added a platform in a scratch clone by the guide's first three steps. It compiled, and 684 selected unit tests passed. It wrote no new test and did not run `PlatformsIT`. The YAML examples applied to a lab, once `SECRET` was replaced by 16 characters or more.
The steps for an API call were compared with the code of `POST /v1/drains`, and every class was where the guide said.

The guide left out two lists in the tests, and nothing fails if an addition is missing from either:

- `PlatformPlanTest` keeps each shipped platform's rules from changing. `linux-radius` was itself missing from it.
- `OpenApiTest` compares records with their schemas. `DrainRequest`, the guide's example, was missing from it.

The guide now names both.

## The Java client

| What happened | Change to the page |
|---|---|
| `mvn install` stopped with `Unrecognized option: --sun-misc-unsafe-memory-access=allow`. The default JDK was 17, which the launcher had hidden by finding 25 | It says to set `JAVA_HOME`, as does the contributors' guide |
| There was no version, no imports, and no meaning for the `1` | They are given |
| `key` was not defined. A key file ends in a newline, and with it the sign-in is refused as a wrong key | The example reads and strips the file |
| The example kept the token and dropped `user`, which the rest of the manual tells programs to log in under | It keeps both |

A separate Maven project that depends only on `latchkey-client` compiled, and its code minted a token. Its tree has 32 jars, and no Raft, lab or server:

```
latchkey-client
+- latchkey-model
|  +- latchkey-base: slf4j-api, Prometheus (6 jars), lazysodium-java
|  +- re2j, Bouncy Castle (3)
+- Netty (9), tcnative with BoringSSL for linux-x86_64 (2)
+- Jackson (4), snakeyaml-engine, jspecify
```

## Commands, options, defaults and paths

| Checked | Against | Wrong |
|---|---|---|
| 194 mentions of `latchkey COMMAND` and their options, by script | The 63 `--help` pages | 0 |
| The defaults of 11 settings, 3 server options, 3 ports and 2 heap sizes | The code | 0 |
| 7 defaults of `lab up`, and those of `logins --limit`, `access` and `drill --report` | `--help` | 0 |
| The archive, the two jars, `test-classpath`, `lab.json`, `logs/` and `sign-in.json` | The disk | 0 |
| `/healthz`, `/readyz`, `/v1/status` and `/v1/whoami` | A lab | 0 |
| Every `Class.method` in the page on excuses, by script | The code | 0 |
| The lab's two roles | `export roles` | 1: `read-only` also permits Junos's screen settings |

The reader made one wrong guess. `status --wait` returned while a server was still `unsure`, which looked like a fault. The help and the runbook both say that it waits only for the server that answers.

The commands and the example that were added to the manual were extracted from the pages and run against a new lab.
