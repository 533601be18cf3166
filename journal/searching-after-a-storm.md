# Searching after a storm

## The problem

After the storm of 300 servers, the drill's search of the audit log was stopped at 140 s. It must end within a minute.
It reads 500,000 records to learn that there are too many, then 200 devices' records, and then two million records of its set-up. That is over 450 requests.
They went through one server in turn, and each takes one or more round trips of 80 ms. No quicker member could have mended that.

## The choice

The drill asks eight servers of one region at once. A long period is cut into stretches after its first page, and the first stretch goes on from that page's cursor, so each record is read once.
It reads the same records as before. Leaving out the set-up, or sampling it, would have checked less. Servers of several regions would each have named the others during a cut, which the checker excuses.

## Measured

One run had the storm's estate and million marks, round trips of 80 ms, eleven servers, 32 s of light load and no faults. Two members were also given 2,700 segments of 300 made-up servers, with 621,000 records. A third of those had no index.
The whole lab shared four CPUs, the servers rewrote their snapshots meanwhile, and three processes were profiled.

The search took **64 s** for 540 requests, and found all 1,003,308 records that were checked. Roughly 17 s went on the first reading, 14 on the devices and 33 on the set-up. The old search was not run on this lab.

A sixth of a member's CPU went on opening segments that have no index and then finding that they lack the key. It now asks what it remembers first. It also reads no page that begins after a full page of results ends. Neither was timed.
Over a third went on collecting garbage. I suspect the pages of results, which are strings of 4 MB that are copied several times.
