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

## A port that is not Kafka's

Kafka's client takes the first four bytes of an answer for its length, and allocates that much (KAFKA-4090). A TLS port's alert asks for 352 MB and
a web server's greeting for 1.2 GB, and a server exits when its heap runs out. The client has no setting for a limit.

| Option | Outcome |
|---|---|
| Require `security.protocol` | Rejected on paper. It breaks working files, and a wrong value still kills |
| Probe each bootstrap server first | Rejected on paper. It misses the brokers that they name, and a port that is switched to TLS later |
| Give the producer a selector with a limit | Rejected on paper. The constructor for that is not public, and we expected the SASL exchange to read around the selector |
| Catch the error | Not possible, since the JVM is told to exit on it |
| Check lengths in an `SSLEngine` of our own, the only supported hook on the client's bytes | Rejected on paper. A plain connection would need an engine that pretends to be TLS |
| Run the producer in a second JVM, which may die | Rejected on paper. It is the only sound way without a patch, but adds a process to each server, and a JVM's start to each retry |
| **Replace `MemoryPool`**, the interface whose constant hands out the buffer of every reply | Chosen |

The bytecode of client 4.4.0 confirms that neither its selector nor its SASL exchange has a limit. The upstream fixes, such as
[KIP-498's](https://github.com/apache/kafka/pull/7160), were closed. Once the client has a setting, use it and delete our copy.

Our copy of that interface is in our jar, which comes first on the class path. That is a liberty with a library, so `KafkaSinkTest` fails if a new
client stops using it. With a heap of 256 MB and a port that sends an alert, the JVM exits when Kafka's jar is put first, and with ours first it reports the mistake.

## A record that is too long

syslog-ng 3.38 closes the connection on a frame of over 65,536 bytes, so a record of 72 KB was sent again for ever, and all behind it waited.
Skipping or cutting it would lose evidence, and the end of a long command is where someone would hide a deed. So it goes in pieces, each of them
valid JSON with the record's number. A real syslog-ng with its defaults refused the whole record, and took its three pieces and the next record.

The limit could have been 8,192 bytes, which every usual collector takes. That would have changed the form of ordinary `edit` records for those who
followed our own rsyslog example. At 65,536 only records that syslog-ng could not take change, and `max_message_bytes` covers the rest.

## Secrets in old records

Release 0.1.0 stored commands in clear. Rewriting its files would change evidence, and would have to be repeated whenever masking learns a form.
So a search masks every record again. An exporter does the same for those written before its process began, which leaves its usual work as it was.
