# K206: a burst of RADIUS packets was dropped unseen

**Found** by a model tester. The socket asks for 4 MiB. Under the usual `net.core.rmem_max` it gets 212,992 bytes, and about 2,480 of a burst of 3,000 got no answer. Nothing said so.

| Option | Verdict |
|---|---|
| `SO_RCVBUFFORCE` | Needs `CAP_NET_ADMIN`, which a server should not have |
| Twenty sockets with `SO_REUSEPORT` | A second server could then bind the port by mistake, and one balancer's packets still reach one socket |
| **Empty the socket into a queue before every 16 requests** | Chosen. Reading a packet costs far less than answering it |
| **Read back what was granted, and the kernel's count of drops** (`SO_MEMINFO`) | Chosen too, since no queue helps while the thread is off its CPU |

The start warns of a small buffer and names the setting. Drops go to `latchkey_dropped_packets_total`, and to the log once a minute. The count is read only after a turn that found several packets, so a quiet port makes no further system call.
The backlog that throttles mints is now the real age of the oldest waiting packet, where it was an estimate.

**The queue only halves the loss.** Under the usual cap, three bursts of 3,000 lost 702, 2,076 and 1,441, against about 2,480 each before. That was a server which had just started, on four CPUs that it shared with the sender and fourteen other processes. With the full buffer none was lost. So the setting is the cure, and the manual now names it.

## Twenty sockets after all

A setting is no fix, so a second reader went back to the table. Both objections to many sockets had fallen away.

- A port already has a socket for each thread. The first binds before it agrees to share, so a second server still cannot start.
- The kernel picks a socket by the sender's address and port. A RADIUS client can have only 256 requests open from one port, since the identifier is one byte, and the smallest socket holds 500.

So a port now opens sockets until the kernel has granted it 4 MiB in all: one for each thread where the limit has been raised, and about twenty under the usual one. The warning at the start is gone.
With the usual limit and a thread that reads nothing meanwhile, a burst of 3,000 packets from 600 senders now waits whole. One socket holds about 500.

**What is left.** More than 500 packets that wait in one socket: a balancer that rewrites every device's source port to one, or a few senders with hundreds each that hash alike. Those are dropped and counted, and the log names the setting.
A filter that spreads packets at random (`SO_ATTACH_REUSEPORT_CBPF`) would cure that too, but would reorder one device's start and stop records, so it was not built. A burst beyond any buffer is UDP's own limit, and the device resends.

Tests: `RadiusListenerTest.aBurstFromManyDevicesWaitsWholeForAThreadThatIsOffItsCpu`, and `RadiusListenerTest.eachDatagramOfABurstIsEitherReadOrCountedAsDropped`.
