# Partial heals, and heals after the ceiling

## Marks from whoever has them

On separate machines, east healed to central alone while central's directory member waited below its floor. East permitted revoked
logins for another 29 s, though central's witness had the marks. A witness learnt marks only from directory members that were ready.

A committed mark is true whoever tells it. The floor exists because a member may have *forgotten* something, which makes its silence
worthless but not its statements. So after a round with no majority, a witness asks all nine possible sources for their index: three directory members, and
the other two witnesses' members. It fetches from any that is ahead. Those answers never count toward a confirmation.

| Choice | Instead of | Why |
|---|---|---|
| Ask every member of the other witnesses | Their leaders | A witness that has lost its majority still has the marks |
| Ask only while rounds fail | Always | A majority already reveals every saved mark |
| Leases end 6 s after the witness learns of marks that it lacks | Renewing as in any cut, or not at all | The first breaks P6 if the fetch is slow. The second would let a source that is merely slow stop a region at once |

The lease limit lifts when the source goes silent, since the region is then simply cut again.

"A majority already reveals every saved mark" was true, and not enough. In seed 600240249 the directory's leader committed a change, told its own region,
and died. The other two members held the entry but did not know it to be committed until they had elected a leader, 1.5 s or more later. Meanwhile that region's
servers asked another region's shard to catch up with an index that it could get nowhere, and a good command was denied. So the other witnesses are now asked
whenever any member has not answered the last round. Asking always would have been simpler, but would let a far witness start each download that the local member
is about to offer.

A member that asks a peer on a witness's behalf passes the answer on only once it has applied as much itself. At first it did not wait. In seed 600250579 it
could apply nothing, because its own witness was down, so the asking region had a majority that named an index which it could fetch from nobody, and gave no leases.

## Fresh tokens refused for good

After a heal past the ceiling, 84 fresh tokens were refused for good. A server elsewhere had minted them as soon as it could reach the
stale region's shard. The device then asked a local server that had not yet heard of the confirmation, and a refusal for staleness spends the token, as P2 requires.

| Option | Why not alone |
|---|---|
| Hold a redemption at a stale server | Every login in a long cut would wait, and a slow catch-up would still spend the token |
| Never spend a token for staleness | A later copy of the same request could then become a login |
| Refuse the mint while the device's region is stale | A server can lag behind its own shard |

We took the third, with a hold of 1 s for the confirmation, and closed its gap: the shard's leader treats a `stale` server as `unsure`
unless the shard's own region is stale too. That answer decides nothing, so the token stays good. Our first version passed it on as ERROR, and 3 of about 5,400 random
runs saw that in a calm region. The server now asks again for up to 1.5 s, as it waits for a lease. Both checks are the leader's own,
so the log did not change. `HealsTest` mints 40 tokens across such a heal, with one slow server.

## ERROR for devices with no fallback

A server that was cut off from the cluster, but not from devices, answered FAIL to 1,216 good commands beside a healthy neighbour. It cannot tell its own
isolation from its region being down, and ERROR or silence makes a device with a fallback run the command. Only the operator knows
whether a device has one, so `no_fallback` is part of the device's record, and FAIL stays the default.
