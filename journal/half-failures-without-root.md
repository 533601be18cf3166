# Half failures without root

## The problem

A slow disk, a member that only some processes can reach, and a lack of CPU had been seen only on separate machines, or with
`fsfreeze` and root. The drill must cause them as an ordinary user, at the full peak, and cost nothing in a run that has none.

## Options

Only the chosen ones were built (7454a4e).

| Fault | Options that fell on paper | Chosen |
|---|---|---|
| Slow disk | FUSE needs a device that containers lack. `LD_PRELOAD` needs a C compiler. A Java agent would have to rewrite a JDK class in a loaded process | Every sync goes through one method, where a lab's process can add a delay |
| Isolation | The [relay](cutting-regions-without-root.md) could carry traffic inside regions too. But every Raft message and redemption of every drill would then cross one more process, whose pauses would cause elections | The dialling process puts a valve below TLS, which holds bytes as the relay does |
| Starvation | Control groups need root. `nice` does nothing on an idle machine. Stopping the process for a fixed share of the time lets its threads use many CPUs in between | The keeper reads the process's CPU clock each millisecond, and stops it when its quota for 100 ms is used |

We had earlier rejected a switch inside the link, as test code in the product that would skip the handshakes and time-outs of a real cut. The valve
skips neither, because it sits below TLS. The product has only two hooks, and the code behind them is the lab's.

Each process's handicaps are four words in a file that the others map into memory. There is no polling thread and nothing to confirm, and it works on a
process that is paused or has yet to start.

## What they do not model

A frozen file system also blocks `write`, and the lab's hung disk blocks only the sync. A run with `fsfreeze` on a leader's own ext4 volume gave the same
result: a hand-over after 329 ms, and a longest wait of 415 ms. With real TCP, a loss in one direction soon stalls the other for want of acknowledgements,
and the valve does not.
