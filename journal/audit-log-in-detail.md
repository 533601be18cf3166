# The audit log in detail

The manual says how to search, keep and export the audit log. This entry keeps how the copies work, why, and the measurements in full, as they stood at f72c6623. The last section measures the exporters.

## Searching

An admin, or a principal with the right `read`, can search the whole cluster from any region:

```sh
latchkey audit --device core-1 --since 12h
latchkey audit --user alice --event account --since 2027-01-05T22:00+01:00 --until 2027-01-06
latchkey audit --event redeem --outcome already_used --json
latchkey audit --command '^reload|shutdown' --since 30d --csv >changes.csv
```

Records come in time order, each once. `--since` includes its time and `--until` does not. `--user` and `--device` also find
the records that name them inside an id, such as a mint, or a mark on one of their tokens. An `--event` that is not in the table is an error. `--json` prints one record a line.
Programs use `GET /v1/audit`, which gives the same records in pages.

| Option | Does |
|---|---|
| `--command PATTERN` | Keeps commands that contain this RE2 pattern, ignoring case. `$` also matches before a final ` <cr>`. A masked secret cannot be searched for |
| `--outcome OUTCOME` | Keeps one outcome, or with `not_ok` all but `ok` and `asked`. Accounting records have none. An unknown outcome is an error |
| `--csv` | Prints UTF-8 CSV, with a byte order mark and a header. The last column, `other`, has the remaining fields as JSON |

No index serves `--command` or `--outcome`, so in a large log give a period, a user or a device too. A page of such a search may be empty and still have a `next`.

In CSV, text that a spreadsheet might take for a formula, a number or a date gets an apostrophe in front, as in `'=1+1`, `'007` and `'1/2`.
So does a formula after a semicolon. Control characters are written like `\u001B`. Use `--json` for the exact text.

A search returns every record that was acknowledged before it began, or else names the region that may lack some. The command names
such a region on standard error, prints what it did find, and exits 4.

The search first waits, for up to 6 s, for the deposits that shards hold. It then asks every region's store members.
If one is silent or has just started, it waits up to 3.5 s more for the newest records to reach the others. A region is named in these cases:

- One of those waits was in vain, or a shard has no leader.
- More than one member is silent.
- One is silent, and the others cannot tell that it holds nothing more. That is so while a replaced member is refilling, if they have not heard
  from the silent one since they started, and if a server on another machine crashed just before it fell silent, or at any time since.
- One is silent or has just started, and a server has yet to read its own files.
- A member has lost its newest records, with its disk or with a file, and a server that crashed at that time has not reported since. Start that server, or a replacement with its id.
  The other members' logs name it, and `latchkey status` shows them as `refilling`. This needs feature level 4.
- The region has lost records of the period, as after a rebuild. The search then names the period too. This needs feature level 5.

To notice that loss, each server tells the directory the number of its newest record: at the first of each run, and then once a minute while it is `current`. A search checks that some member still has that record,
for each of a server's last 64 runs, unless it is past the retention. Otherwise it names the whole run, until the files are put back. It cannot make this check while no directory member answers.

A server that is stopped with SIGTERM waits up to 2.5 s for its last records to be copied and then tells the members, so it causes no such doubt.

A member notes the newest record of each server in its `run_dir`, so it notices a disk that has gone back, however briefly. A reboot loses those notes, and a loss of power then looks like such a disk.
So if a server stopped within seconds of a member's reboot, searches name the region until that server, or a replacement with its id, has been started. Below feature level 5 the notes are on the disk, and a step back of under a second goes unnoticed.

A search also waits for a new server's old files to reach the members, as after an upgrade from 0.1.0. If that takes over 3.5 s, it names the region.

Below feature level 3 a search does not wait, and can lack the last two seconds' records while a member is down.

## Records of mints and logins

From feature level 3, the reply to a mint or a login does not wait for the audit log. Its record travels inside the command that the shard commits, so it
is already on two disks. The server writes it with its next batch, or after 200 ms. The shard holds this **deposit** until the server says that two machines have synced the record in the audit log.

If the server dies first, another server of the region writes the record about three seconds later. If the region has no server left, one from another region
does so within half a minute. Its `time` is when the shard decided, and its field `recovered_from` names the first server.

The first server may have written the record just before it died, so a recovered record can be a second copy. Two records with the same `event` and `token` and the outcome `ok`
describe one mint or one login.

A mint or a login whose reply is lost on its way from the shard fails, though the shard has decided it. From feature level 4 its server tells the shard so, and the recovered record has the failure as its `outcome`.
If the server cannot reach the shard within about a second, the recovered record says `ok`. Nobody else can know better, since a server that answered and then died looks just the same.
The server's own record of the failure then has the same `token` for a mint, and the same `attempt` for a login. A request that fails for want of the audit log can also leave an `ok`, followed by a failure with its `token`.

A server whose audit log has failed lately, or has kept nothing for a second, makes no deposits and waits for each record.

## Where records are kept

A server writes each batch of records to its own disk and to one store member of its region, and answers when both have synced it.
A batch is whatever arrived while the one before it was being synced. A batch of fewer than 32 records waits for more in two cases: up to 3 ms if the one before it had several senders,
and up to 200 ms while batches keep taking over 3 ms longer than the quickest one did, as on a full machine. The records of revocations never wait.
It prefers a member that is not its shard's leader, and from feature level 3 it never uses one on its own machine. It can tell that only if they share a kernel, since a virtual machine is not told which host it is on, and
only if the region's members are on at least three machines. Members say where they run once they have read their files, and until then the server writes to two members of one shard.
If either has not answered in 200 ms, the server asks another member too,
so one slow, hung or dead machine delays requests by about that long, and refuses none. The server stays with the other member only if that one answers first. No other region takes part, so a cut changes nothing.

The member gets the records already compressed. The server compresses its run once, as a stream that it flushes with each batch, and
the member appends those bytes to a file called a **segment**. A segment ends when it has `audit_file_mib` of records, when it is an hour
old, or when the server turns to another member. The server then sends its index. If the server dies first, the member makes one.

From feature level 5, a member makes the batches of all its servers durable with one sync of a **journal**, and syncs their segments within about ten seconds.
After a power loss it restores the segments from the journal when it starts. With many servers it pauses between syncs so that more batches share each: 6 ms with 300.

Within about a second, that member copies the new bytes to a second member, and passes over one that is slow. So each record ends up on three disks.
Servers and members keep comparing what they hold, and send on whatever has too few copies. From feature level 4 a server is told only of the records that it holds or exports.

| If | Then |
|---|---|
| A server's disk is full, slow or failing | Two members take its records. Its own files lack them |
| A server is lost | Its records are still on members, and are still found and exported |
| A member comes back with an empty disk | What it held is copied again at once |
| A member stays away | What it held is copied again after a minute |
| A file turns out to be damaged when it is read | It is renamed to `*.damaged`, and its records count as lost from that disk. An uncompressed file has its checksums beside it. Lines that an earlier release wrote have none |
| A file cannot be read | Its records count as lost from that disk, and the process shows as unwell. A member then counts as silent in a search. The file is tried again every 30 s |
| A member's disk takes no writes, though it has room | Other members take its part. It shows as unwell until a trial, which it makes twice a second, succeeds |
| A file is moved off, emptied or replaced, even one that is being written | Its records count as lost from that disk, and none is acknowledged into it |
| A member lacks records that it was sent twice | They count as owed, and go to another member |

The acknowledgement of an accounting record waits for its two copies. So does the reply to each sign-in, invitation, mark
and change that succeeds, and below feature level 3 to each mint and login. If a record cannot be kept within 4 s (2 s for a login), the request ends like this:

| Request | Answer |
|---|---|
| Accounting, or a login | ERROR, or silence over RADIUS, so that the device tries again |
| A sign-in, an invitation or a mint | 503 `no_audit`. The credential is not revealed |
| A change, an unlock or a close | 504 `unknown_outcome`. It has taken effect, and repeating it writes its record |
| An admin's sign-in, a revocation or a lock | Success, since stopping an intruder comes first |

Refusals and denials do not wait for their records, so a crash can lose about the last 20 ms of those, or 250 ms while batches are slow.
If they waited, a hung disk would turn a denial into silence, on which a device may run the command. Permits do not wait either, and are recorded only with `audit_commands`, since what a device ran is in its accounting. If a server dies between
saving a change and recording that, the caller gets no answer. The log then has the change's `edit` or `asked` records, and gains its result when the request is repeated.
A change waits 0.5 s for its `asked` records. From feature level 4 it then deposits them with its region's witness, or another region's, and they may appear twice.
If no witness takes them in 1.5 s more it goes on, so that nothing stops a revocation.

## Files and retention

| File | Holds |
|---|---|
| `audit.jsonl`, in a server's `audit_dir` | The server's newest records. Leave it to the server; a line that a crash tore is removed at the next start |
| `audit-000000001.jsonl.zst` and upwards | Closed files, of at most `audit_file_mib` each before compression. `zstdcat` prints their lines, and an index at their end lets a search skip most of them |
| `audit-SERVER-RUN-SEQ.jsonl.zst` in `copies`, in a store member's `audit_dir` | A segment: that run's records from `SEQ` on. Two members' files of one name have the same bytes. While it grows, `zstdcat` prints its lines and may then complain of its end |
| `audit-file-HASH.jsonl.zst` in `copies` | A copy of another machine's whole closed file |
| `.heard-SERVER` and `.unfinished-SERVER` in `copies` | Nothing. Their names say which servers the member has heard from, and which may still be writing |
| `.journal-*` in `copies` | The bytes of segments that may not be synced yet. Leave them to the member |
| `.FILE.sums` | The checksums of an uncompressed file, which are checked at each start |
| `.newest`, `.taken-*` and `.begun-SEGMENT` in `copies` | The number of each server's last record, and for a few seconds the name of each new segment. By these a member notices that it has lost a file, or the end of one |
| `.time-N`, in a server's `audit_dir` | Nothing. Its name is the last group time that the server knew |
| `audit.jsonl` and numbered files in `copies` | Records that came uncompressed, as they do below feature level 3 and for a moment after a fault, and what is left of segments that never ended |


A closed file is named `audit-000000001.jsonl` for the few seconds until it is compressed. At feature level 3 a member rewrites, once and in the background, each file
in which release 0.2.0 mixed several runs, and gives it a new number. Files from release 0.1.0 are
compressed too, get a `run` and `seq` on each line, and are copied to members, after which a search finds them. You can move or copy such
a file into a running server's `audit_dir`. It is compressed once nothing has it open for writing. If it belongs to another user, or the
folder is on NFS, the server cannot see that, and waits until the file has not changed for ten minutes. If an archive already has its number, it gets a new one.

Nothing is deleted unless you set one of these, and then nothing that an exporter has yet to deliver.
Such records are also repaired, whatever their age.

| Setting | Deletes |
|---|---|
| `audit_retention`, such as `90d` | On every server and member, each closed file whose newest record is older than that, by the region's group time |
| `audit_files`, a server option | On that server, the oldest closed files beyond that many, once two members hold their records |

Closed files never change, a folder never gives two of them the same name, and you may copy them elsewhere. Moving them off a member frees no room for long, because
the other copies are sent back. To make room, enlarge the disk or shorten `audit_retention`.

With `syslog` set, a collector gets a copy of each record over UDP. The messages follow RFC 5424, with facility `log audit` and the event
as MSGID. They are cut at 8,192 bytes, are not encrypted, and are lost if the collector is down.
To resume after an outage of either side, export the log to Kafka, or to syslog over TLS.

## Size and speed

These figures are from one region on AMD EPYC virtual machines. Five servers had 8 CPUs each, shared with their part of the load, and three members had 4 CPUs and one disk each.
The drill sent the whole peak to that region for 80 s, and the last 40 s count. The log took 66,000 records a second.

**Size.** A record takes about 330 bytes, and 25 once it is compressed and indexed. That is 5.8 GB an hour for each of the three copies. More servers or faster disks
make smaller batches, and at 8 records a batch it is about a sixth more. So it is from feature level 5 at over 30 records a batch, which are compressed more lightly. Plan for any one member of a shard to hold all the records of the servers that write to that shard.

**Cost.** The first two rows each have two runs, made in turn. The first is a test build whose servers write only to their own disks. One member was slower than the
others, and the waits depend on its part.

| | Cores: servers | Cores: members | Accounting, p50 and p99 ms | Redemption, p50 and p99 ms |
|---|---|---|---|---|
| No copies | 11.3, 11.6 | 2.0, 1.8 | 5.7 and 47, 4.1 and 26 | 14 and 50, 10 and 29 |
| With copies, which the slow member takes | 11.1, 10.9 | 2.4, 2.3 | 29 and 94, 28 and 87 | 13 and 37, 11 and 33 |
| With copies and constant searches, while the slow member leads | 11.0 | 4.6 | 7.4 and 39 | 21 and 61 |

So the copies cost the members about 0.4 cores. Accounting waits for a member's disk, and a redemption does not wait for the copies at all. The second row was measured
with lighter compression than today's, which takes about 0.1 cores more. The test class `latchkey.audit.disk.AuditBenchmark` times the log alone.

**Search.** Two members held all the records, all within the hour that was searched, in the page cache. Each time is for all the pages from `GET /v1/audit`, asked in another region.
It is the slowest of four or five neighbouring devices or users.

| Search | In 10 million records, idle | In 100 million records, at the peak |
|---|---|---|
| The median of 45,000 devices | 46 records in 0.30 s | 929 records in 0.52 s |
| The 5,000th busiest device | 275 in 0.20 s | 3,076 in 0.96 s |
| The median of 8,200 users | 225 in 0.13 s | 2,510 in 0.69 s |
| The 1,000th busiest user | 1,228 in 0.43 s | 10,266 in 2.2 s |
| The 300th busiest user | 3,295 in 0.74 s | 35,018 in 5.5 s |
| A device with no records | 0.04 s | 0.16 s |

The time goes with the number of records found, so the target of 2 s is **missed** for an hour of more than about 10,000. No request timed out or was refused during the searches.
Each second's p99 for a mint had a median of 50 ms, against 43 ms before them. To repeat this, write the files with the test class
`latchkey.audit.disk.ManyRecords`, and link them into the `copies` folders of two members.

## Speed

One exporter keeps up with 60,000 records a second, which is a whole cluster's peak. In this measurement a server's
audit writer ran at that rate for 90 s, and the sink was killed for 20 s in the middle.

| Sink | Lag | Rate while catching up | CPU for exporting |
|---|---|---|---|
| Kafka 4.4, with TLS and SASL | up to 2.2 s | about 180,000 records a second | about 0.5 cores |
| rsyslog 8.2302, with mutual TLS | up to 4.2 s | about 200,000 records a second | about 0.3 cores |

Each figure is from one run over loopback, on a 32-core AMD EPYC that was busy with other work. The broker had one
replica. The CPU is what the process used beyond what it used while the sink was down. To repeat it, with `kafka` or `syslog`:

```sh
mvn -q process-test-classes
java @src/main/resources/jvm/common.options @src/main/resources/jvm/server.options \
  -XX:ActiveProcessorCount=4 -cp "tests/target/test-classes:$(cat target/test-classpath)" \
  latchkey.interop.ExportBenchmark kafka 60000
```

`ExportIT` checks delivery to a real broker and a real rsyslog. It kills both under load, kills one server and destroys
another, and then looks for every acknowledged record in both sinks.
