# Exporting the audit log

## The problem

The only way out of the audit log was a UDP datagram for each record, sent from the writer's thread. It was lost
whenever the collector was down, cut at 8 KiB, and not encrypted. Export had to survive an outage of either side, and
never slow the log.

Only the chosen design was built. The other options below were rejected by reasoning, so they have no numbers.

## Where the records come from

A queue between the writer and the exporter would be faster, but it must either drop or block when the sink is down, so
it needs a second path from the disks anyway. The exporter has only that path. It proved fast enough: with
`ExportBenchmark` at 60,000 records a second and a 20 s outage, Kafka's lag stayed within 2.2 s before the outage and
the backlog drained at about 180,000 a second; rsyslog's figures were 4.2 s and 200,000. The machine's load average was
about 80 on 32 cores.

The cursor is a set of record numbers, not an offset in a file. Files are compressed and renamed, and a server whose
disk was bad has records that only members hold.

## When syslog has a record

| Option | Why not |
|---|---|
| Once it is written to the socket | Everything in the kernel's buffers is lost with the collector |
| Once the connection has lived a few seconds longer | A silent network keeps a connection alive for many minutes while nothing arrives |
| Once the collector has answered a close | A collector that is killed closes too, with its queue still in memory |
| RELP | It has acknowledgements, but it is another protocol, which many collectors lack |

The choice joins the second and the third. Connections overlap, each carries 2 s of records, and a round counts only
once the following connection has been closed well too. That costs a handshake every 2 s for each busy server.

## A destroyed server

Its cursor is gone, and its records are on the members. Sending them all again is safe, but that may be months of
records, and new ones would wait behind them. Members already remembered what each server had delivered, to hold back
their retention, so the reply to that message now returns the previous value. Asking with a separate request would
have raced with the replacement's first report, which overwrites the value.

The members do not know which sinks the value was about. So it is believed only by a server that started with no audit
file. Otherwise a sink that was added later would silently skip the history.

## Kafka's settings

The client ignores a name that it does not know, so a misspelt `security.protocol` would send in clear. Its errors
also quote what they reject, which can be part of a password. The file is therefore checked before the client sees it,
and the client's own log is off.

Keying messages by server would keep their order, but a compacted topic would then keep one record for each server.
The key is the record's number.

## What failed

GnuTLS could not read the test's EC key, because Java leaves the public part out of PKCS #8. The test now writes it in.
