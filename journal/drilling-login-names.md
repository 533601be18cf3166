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

**A mistake in the checker.** Revoked sign-ins go on asking for tokens, and in a cut region they rightly get some. Those mints were recorded
with no standing name, so the checker took the level to have been committed late in the run, and called some 900 right denials wrong.
