# Handing over a device's shells

## The problem

Lines were kept under the device's name in its home shard. A rename or a change of region revoked the shells and left their bars
behind, so the user's next login revived them.

## Who knows that a record has a past

| Option | Why not |
|---|---|
| Every new record asks all shards what they remember of its name and address | During a cut, every brand-new device would need numbered names |
| Key lines by address | A renumbered box loses them, and the shard is still chosen by region |
| A family id for linked records | One catch-all network would make a family of the whole estate |
| **The directory notes each record's origins** | Chosen (a8c9b8e). Only records with a past cost anything |

## Safety does not wait for the transfer

We began with the transfer as the mechanism, and the unreachable owner as a special case. It is simpler the other way round. A generation
owns a block of numbers that no earlier record can have used, so a moved device is safe at once, and the transfer only wins the plain name
back. A crash at any step then needs no recovery: the next leader starts again, and merging is idempotent. The fence is the change itself
in the old shard's log, after which it refuses the device.

A block works only if nobody can climb out of it. A user may type any number, and coarsening raises the lowest usable number past it. So
a number is accepted only within 1,000 of the first free one, and a block's last number is never used.

## The old shard keeps its copy

To release it would lose memory when two records inherit from one, the first by address and the second by name. Keeping it raised two other
problems. A device that moves back would meet its stale lines, so lines are kept by name and incarnation. And a chain of moves would import
a line twice, so origins are a tree, and a record's own origins are asked only if it never received them.

## Wrong guesses

- We thought that inherited shells could keep their rights when two devices swap addresses. Their tokens name the other device, and a
  coarse record cannot say which. All are barred.
- We forgot the memory of copies. A start and a stop that were resent after a move would have ended an inherited shell whose own start was
  lost. Record ids now carry 20 bits of the device's name, so that they can be found and sent along.
- A host that only changes its address was at first to get a new generation, which would have stopped its live shells whenever its
  old region was unreachable. Its lines hold no address, so it needs none.

That last choice, and the tree, were [replaced](repairing-the-hand-over.md) at level 3.
