# Drilling login names

## Problem

The drill's checker took a revoked shell to be gone once its stop record was sent, and excused denials by a model of the shard's count.
With login names neither holds. It must still judge an older cluster, and one that is upgraded under load.

## Choice

The new rules were written from the design, before the broker had them, and beside the old ones.

| How the checker could learn the level | Why or why not |
|---|---|
| Read it once, before the run | It changes during an upgrade |
| Poll the cluster's status | It is the cluster's own word, and more load |
| From each mint's reply, which has `standing_user` from level 5 (chosen) | A client sees it anyway. The last old reply and the first new one bracket the commit |

Run on histories of release 0.4.0, the new checker gave the same counts for `peak.json` as that release's own, and no violation for `heal-flood.json`.

## What the first runs found

They were at scale 0.03 on four CPUs.

**The design's rule for Linux hosts was wrong.** It offered the plain name to a `linux` host whose *last* login came over RADIUS, since a stock `sshd`
takes no other. The drill's hosts use both protocols. So after each RADIUS login, the next principal with a retired plain name was offered that name, and TACACS+ refused it.
That was 136 wrong denials in `peak.json`, from 9,954 logins.

| Option | Why or why not |
|---|---|
| Never offer the plain name on `linux` | A stock `sshd` that was set up by the 0.4.0 manual would lock out each principal after its first revocation |
| Take a retired plain name if the mint offered it | That revives revoked shells |
| Offer it only while *every* login has come over RADIUS under a plain name (chosen) | One TACACS+ login or one tagged name shows for good that the host is no stock `sshd` |

A mint still cannot know that a host is about to use TACACS+ for the first time. That case is a known issue, and `linux-radius` does not depend on the guess.

**A RADIUS login can race a mark too.** One login in `heal-flood.json` was refused under the name that its mint had just offered, since a mark had retired it.
The first response was to teach the checker that refusal, which was wrong: the design says that RADIUS takes it. The shard now takes the offered name over RADIUS, and the checker demands that.
Any other tag must be current there, since such a shell may ask about commands over TACACS+.

**A mistake in the checker.** Revoked sign-ins go on asking for tokens, and in a cut region they rightly get some. Those mints were recorded
with no standing name, so the checker took the level to have been committed late in the run, and called some 900 right denials wrong.

## What retired names cost

Good shells that another credential's revocation ended, of all good shells. Each figure is one run at scale 0.03 on four full CPUs, where a run has only a few single marks.
At full scale the busiest jobs meet marks more often, so the standing name should cost more there.

| Platform | `peak.json`, 0.4.0 | `peak.json`, names | `heal-flood.json`, 0.4.0 | `heal-flood.json`, names |
|---|---|---|---|---|
| `ios` | 0 of 3,571 | 0 of 3,592 | 0 of 4,538 | 2 of 4,361 |
| `iosxr` | 0 of 965 | 0 of 934 | 1 of 1,236 | 0 of 1,179 |
| `eos` | 0 of 1,292 | 0 of 1,272 | 3 of 1,684 | 0 of 1,509 |
| `nxos` | 0 of 2,670 | 0 of 2,436 | 1 of 3,345 | 6 of 3,180 |
| `linux` | 0 of 288 | 10 of 324 | 0 of 376 | 46 of 353 |
| The standing name by choice | | 14 of 240 | | 41 of 302 |

Sign-in names cost about what bars did. The standing name costs far more, because any revocation of a busy job ends all of its shells under that name. Linux has no other name.
The two on IOS had logged in to the same box over RADIUS. An earlier run of `peak.json`, whose few marks hit idler principals, ended 0 of 238 on Linux and 3 of 247 under the standing name.
