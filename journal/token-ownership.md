# Who owns a token

## The problem

A token must redeem once across three regions, and a region must keep redeeming while it is cut off
for hours. No quorum across regions can do both, so something has to be given up.

## Options

| Option | Why not |
|---|---|
| Spend in the directory's Raft group | A cut region redeems nothing, and every login costs a WAN round trip and three fsyncs in three cities |
| Signed, stateless tokens, with a set of spent ones gossiped between regions | Two regions can both say yes before the gossip arrives. Converging later is not single use |
| The region that minted it owns it | An engineer in the east who mints for a western router would need the east at login time, and the login's line would live far from the device's commands |
| **The device's home shard owns it** | Chosen. What is given up: while a region is cut, nobody outside it can mint for its devices. They mostly cannot reach those devices either |

None of the losers was built: each fails on a counter-example, not on a number.

The token spells out its region and shard, so a server needs no look-up, and a lagging inventory
cannot send two copies to two shards. Token, receipt and login share one log, so a redemption is one
entry.

## What we changed from the design

**No forwarding between servers.** The design has other regions forward to the home region. A server
here dials the home shard's leader itself. That is one hop fewer, servers listen on no link port,
and the sender's lease plus the rule that a shard first catches up to the sender's index give the
same guarantee.

**A mint is never resent.** The first plan was to retry a mint with the same hash, as an idempotent
command. Working through a paused server showed the hole: the copy can arrive after the token was
spent and its receipt forgotten, and would create it again, unspent. Each attempt now draws a fresh
token, and only the one that was answered is revealed. The others expire unseen.

**A server with no lease still asks.** P2 says that any server answers a resend. So the request
carries the server's standing. With none, the shard answers from a receipt or decides nothing. Past
the ceiling it refuses, with a receipt. A shard that cannot catch up to the sender treats it as having
no lease, instead of failing outright, for the same reason.

**The wrong user or device does not spend a token.** We went back and forth. Burning it would stop a
rogue device from using a token that was typed into it by mistake. But that refusal can never turn
into a login, so P2 needs no receipt for it; a mistyped user name is far more common than a rogue
device; and the attempt is audited with the token's id either way.

**Failover without duplicates.** The usual client gives each attempt a short time-out and tries the
next member. Under overload that multiplies the load just when it hurts. `GroupClient` leaves the
request with the leader, asks the members who leads while the leader is silent, and moves requests
only when the answer changes.
