# The API client's connections

## The problem

HTTP/1.1 carries one request at a time on a connection, and a busy job mints thousands of tokens a second.
The first client (0fad394) used Netty's `SimpleChannelPool`, which dials whenever no connection is free. The guess
was that it would settle at a few dozen connections.

It did, once warm. But a cold client stepping to 3,000 mints a second found no free connection for its first
thousands of requests, and dialled for each. The handshakes delayed the replies that would have freed a connection.

## Options

One server of a lab, on a shared 32-core machine with a load average of 35 to 55. One run each, of the first 9,000 mints:

| Pool | Failed | Median wait | Longest wait |
|---|---|---|---|
| Dial for each request that finds none free | about 3,000 | 7.0 s | 10.8 s |
| **Queue, dial at most 8 at a time, take whichever connection is free first** | 0 | 2.9 s | 3.2 s |

Both then ran at a median of about 3 ms. A fixed-size pool was not tried: a size that suits a local server starves
requests that wait 80 ms for another region. Limiting the rate of growth needs no such number.

The queue also makes "never sent" exact. A request is written only to a connection that has finished its handshake,
so any failure before that lets a change count as refused and not as unknown.

## The server's side

Handshakes run on their own threads, and one whose client has left is skipped. While 3,000 other clients connected
in 7 s, the median of the kept connections' mints stayed at 3 to 4 ms, and the p99 was 13 to 45 ms against 8 to 26 ms before.
