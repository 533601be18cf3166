# Reading the code against the RFCs

The independent clients in the tests send what a well-behaved device sends, so they show little about the rest. We
therefore read the texts beside the code: RFC 8907 §3 to §10 and RFC 6238 §3 to §6 whole, and in RFC 2865, 2866, 5080 and
5176 the paragraphs with a MUST or SHOULD that bind a server, or a client that sends Disconnect-Requests.

Each **fixed** row has a test (most in b95ff31 and f90020a), except the jitter. Each **departs** row is in
[the manual](../docs/devices.md#departures-from-the-standards).

## RFC 8907, TACACS+

| § | Requirement | Where checked | Verdict |
|---|---|---|---|
| 3.6 | An unknown type gets its own header back, with no body | `Connection.take` | **Fixed.** Only a first packet got it, and its flags were cleared |
| 3.6 | An unknown header value gets ERROR | `Exchanges.ask` | **Fixed.** Minor versions 2 to 15 were served |
| 3.7 | User names keep their case | `Names.fold` | **Departs**: devices vary the case, and a mark must hit every spelling |
| 3.7 | Text has no control characters | `Commands.parts` | Holds: such a command is denied |
| 4.1 | Odd sequence numbers from clients, no wrap; unknown flags ignored | `Connection.take`, `Header` | Holds |
| 4.1 | A setting for the largest packet | `Packet.MAX_BYTES` | **Departs**: fixed at the recommended size |
| 4.3 | The first packet settles single-connection mode; idle connections time out | `Connection` | Holds |
| 4.4, 10.5.2 | After a wrong key, no new session, and a close | `Exchanges.openWithAny` | **Fixed.** A CONTINUE with no open prompt was answered unopened: under the wrong one of two keys, or with no close |
| 4.5 | The pad; lengths must add up; the unencrypted flag is dropped | `Obfuscation`, `Packet.open`, `Connection.take` | Holds |
| 4.5 | ERROR for a wrong key | `Exchanges.undecided` | **Departs** for authorization: on ERROR a device may run the command |
| 5.1 to 5.3 | Layouts; no echo at the password prompt | `Authentication*` | Holds |
| 5.4.1 | The minor version suits the method | `Header.next` | A duty of the client. Either is served, and the reply repeats it |
| 5.4.2 | FAIL for a method that is not implemented; three user prompts at most; PAP is one exchange | `Dialogue` | Holds |
| 5.4.2.1 | Data in an ASCII START is ignored | `Dialogue.begin` | **Departs** for IOS XR, which puts the password there |
| 5.4.3 | An abort ends the session | `Exchanges.resume` | Holds |
| 6.1 | `authen_method` decides nothing; a name ends at the first separator | `AuthorizationRequest`, `Arguments` | Holds |
| 6.1, 6.2 | The receiver handles each mandatory argument | `MandatoryArguments` | **Fixed.** PASS_ADD also granted those that we ignored. FAIL is asked only of clients, and with no complete list for any platform it could deny every shell there. PASS_REPL, which a client must obey, drops them. No request that we know a device to send gets it |
| 7.2 | SUCCESS only once recorded; ERROR for invalid flags | `KnownDevice.keep`, `AccountingRequest` | Holds |
| 7.2 | A watchdog without START has its arguments ignored | `Activity.of` | **Fixed.** Its `cmd` was audited as a command that ran |
| 8.1 | A number's length is checked first | `Activity.of` | Holds |
| 8.2 | `cmd` is the name; only `cmd-arg`s have an order | `Arguments.command` | **Fixed.** `cmd-arg=show cmd=reload` was matched as `show reload`, and so permitted. No device is known to send that order |
| 8.2 | The services | `Profile` | **Fixed.** We had the draft's `tty-daemon` and not the RFC's `tty-server`, whose stop record would have closed the user's shell |
| 8.2, 8.3, 9 | `timeout` in minutes; no assumed form for `task_id`; levels 0 to 15 | `TacacsDevice`, `Activity` | Holds |
| 10.5.1 | A key for each client, of 32 characters and more, in no log | `Specs`, `Complaints` | Holds |
| 10.5.1 | A policy for the least complexity of keys | `shortest_device_secret` | **Fixed.** There was none. It is off by default, because devices come with their secrets |
| 10.5.1 | Track key lifetimes and remind; warn of shared keys | `SecretWarnings` | **Fixed**, [with no stored date](#a-secrets-age) |
| 10.5.2 | Only known clients | `Admission` | Holds |
| 10.5.3 | A CHAP-only mode | `Dialogue` | **Departs**: tokens are stored as hashes |
| 10.5.3, 10.5.5 | No SENDAUTH, no FOLLOW | `Dialogue`, the `Status` types | Holds |

### A secret's age

We first thought that this needed a new stored format. The text asks it of the "management system", and ours includes the
operator's files.

| Option | Why not |
|---|---|
| The directory dates each change of a secret | A migration, and every secret would look new on the day of it, or of its import |
| A last-changed date in the file, and a setting for the longest age | Two things to set |
| Check in the command alone | Misses a secret shared with a device of another file, and API users |
| **A due date in the record, checked by the server and then dropped** | Chosen. It reminds only those who run `apply` |

Only the last was built. Sharing is found by comparing sealed bytes, so between a new sealing key and `reseal` it is missed
for devices that the request leaves out.

## RFC 2865, 2866 and 5080, RADIUS

| § | Requirement | Where checked | Verdict |
|---|---|---|---|
| 2865 §2, §3 | Silence for an unknown client, a bad code or a short packet; padding ignored | `Responder`, `Packet.read` | Holds |
| 2865 §2.2 | A reject for CHAP without the password in clear | `Responder.decide` | Holds |
| 2865 §3, §5.4 | The source address picks the secret | `Responder.receive` | **Departs** behind a listed balancer |
| 2865 §4.1 | A valid client gets a reply | `Responder.likeliest` | **Fixed.** An unsigned login with a control character in its password was dropped as a wrong key. A login that the store cannot decide still gets silence, since its token may be spent |
| 2865 §5, 2866 §5 | Reject, or drop, a request with an attribute of a wrong length | `Packet` | A packet that cannot be parsed is dropped. A number of the wrong size counts as absent |
| 2865 §5.2, §5.26 | Password hiding; vendor attributes; no empty text | `Secret`, `Dialect` | Holds |
| 2865 §5.33 | Proxy-State comes back in order | `Responder.sign` | Holds |
| 2866 §3, 5080 §2.3.3 | A record's authenticator is checked | `Secret.verifiesRequest` | Holds |
| 2866 §4.1 | Reply only once the packet is recorded | `KnownDevice.keep`, `Transcript` | **Fixed.** Only the attributes that we read were kept. The rest have a field of their own, since `details` also tells one stop record from another, and Acct-Delay-Time differs between copies |
| 5080 §2.2.2 | Duplicates in progress are dropped; a bad signature affects nothing | `Responder.answer` | Holds |
| 5080 §2.2.2 | Replies are cached | | **Departs**: the store's receipt answers a resend at any server. The decision is the same; a role changed in between can alter its attributes |
| 5080 §2.5 | Unknown attributes are ignored; vendor attributes go only to their vendor | `Dialect` | Holds |

### The reply's address

Bound to 0.0.0.0 and asked at 127.0.0.2, the listener answered from 127.0.0.1, which a device drops. That is the
default binding, so any server with a second or a floating address would have been mute there.

| Option | Why not |
|---|---|
| Tell operators to bind one address | It was the manual's advice, and leaves an unsafe default |
| A socket for each local address | Misses addresses that come later, as floating ones do |
| Netty | Its datagram channel cannot choose a reply's source |
| **`recvmsg` and `sendmsg` with `IP_PKTINFO`** | Chosen, on the poller that TACACS+ already had. The request's control message goes back with the interface cleared, so asymmetric routes work |

Only the last was built. Its speed was not compared with Netty's.

## RFC 5176, Disconnect-Request

| § | Requirement | Where checked | Verdict |
|---|---|---|---|
| 2.3 | The authenticator; a resend repeats the packet and the port | `Exchange`, `Secret` | Holds |
| 2.3 | A reply with another code is dropped | `Exchange.read` | **Fixed.** It counted as a NAK |
| 5080 §2.2.1 | Resends back off, with jitter | `Exchange` | **Fixed.** There was no jitter |
| 3 | Only identifying attributes; User-Name | `Exchange.identify` | Holds |
| 3 | The device's address (SHOULD) | `Exchange.disconnect` | **Fixed.** We know only the address that its requests come from, and a wrong one must get a NAK. So a NAK is followed by the request as it was before |
| 3 | Acct-Session-Id (SHOULD) | `Exchange.identify` | **Departs** where the start record [does not repeat Class](radius-disconnect.md#naming-the-session). Without it the device must end every matching session, which is what closing the line on an ACK assumes |
| 3.4, 3.5 | Message-Authenticator both ways; Error-Cause is logged | `Secret`, `Exchange.read` | Holds |
| 6.3 | Event-Timestamp is sent, kept in resends, and checked in replies | `Exchange` | **Fixed.** Replies were not checked |

## RFC 6238, codes

| § | Requirement | Where checked | Verdict |
|---|---|---|---|
| 3, 4.2 | HOTP over 30 s steps from the epoch, in 64 bits | `Totp` | Holds |
| 3 R5, R6 | A random secret for each engineer | `Totp.newSecret`, `CodeSecrets` | **Fixed.** A supplied secret could be another engineer's. Servers check, as only they can open secrets, so an enrolment that races another change can still slip by. Randomness cannot be checked |
| 5.1 | Secrets stored encrypted, and opened only to check a code | `Enrolment`, `SignIns.spend` | Holds. The key is a file, and not in hardware |
| 5.2 | One step of delay at most; a code works once | `CodeSteps` | Holds |
| 6 | A limit to drift | `CodeSteps` | Holds: one step either way, and no drift is learnt |

## Found on the way

A refused method, such as CHAP or `enable`, was audited with the user name as typed, though that may be a password
typed too soon. It now follows the rule of the other events.
