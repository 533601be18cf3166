# Late requests that name no state

## The problem

An admin's unlock sat in the socket of a paused server. The admin unlocked at another server, later locked the job again,
and then the first server woke and lifted the new lock. The server did bind an unlock to its lock before proposing it, but
it did so when it read the request. A change of the estate had the same fault twice over: it was planned on the newest
estate, and planned again when the directory said that it had been overtaken.

Programs that follow the first release's manual send an unlock with no `lock`, and a change names no state at all.

## Options

| Option | Why not |
|---|---|
| Require every unlock to name its lock | It breaks those programs, and does nothing for changes and invitations |
| A deadline that the client writes | The client does not know group time, and old clients write none |
| Ask the kernel when the socket last got data (`TCP_INFO`) | That is the last data and not the first. A client that gives up sends a TLS close, which makes its request look fresh |
| Refuse whatever was read after a stall | Safe, but a busy machine then refuses good requests that nothing overtook |
| Have `latchkey unlock` read the locks and name them | Worse than before. The read waits at the paused server too, and comes back with the newer lock |
| **Notice stalls, and hold a late request to the index known at its arrival** | Chosen (09a1dcb) |

None of the losers was built.

## How it works

Each API thread ticks every 50 ms. A gap of over 300 ms is a stall, and what the thread reads until its second tick afterwards is
dated from the stall's start. Only after that is the kernel asked, to tell the rest of the backlog from new requests. A connection
that waited to be accepted passes its date on to its first request.

The server remembers when it came by each index. A late change goes to the directory with that older index as its basis, and the
rule for overtaken plans does the rest. A late unlock that would name a newer lock is sent naming none, which the directory refuses.
So there is no new command, it works at level 1, and the retry of a request that was saved is still answered `saved`.

The refusal is 409 and not 503. The first sketch had 503, but a client that is still waiting takes that as a reason to send the same
request to the next server, where it is fresh.

## What is left

Delay before the request reaches the machine is invisible, and so is a stall shorter than 300 ms. A command that is still
signing in at a paused server has sent nothing yet, so what it sends afterwards counts as new.

## Judging admins

Reads were judged from the mirror with no lease, and before the body. After a restart from an old snapshot, the server had neither
the lock nor the time, so a locked or an expired admin could read. All of them now pass one method that waits for a lease. Marks
do not: the directory judges them, and a region whose store is down must still be able to revoke.

## Logging out after expiry

The directory refused every change from an expired sign-in. Teaching it an exception would have waited for level 2. Servers are trusted
to say who asks, so for the one mark that revokes the sign-in itself the server lifts the expiry, and moves the epoch up to the horizon.
A second try is refused by that very mark, so an old credential cannot fill the log.
