# Device exchanges without sockets

## Problem

Most devices open a TCP connection for each request, and earlier measurements put a Netty channel at
about 25 µs more per connection than plain C. The listener will therefore be replaced. The protocol
rules (prompts, two keys, single-connection mode, time limits) must not be written again with it.

## Choice

`tacacs.Connection` takes a `ByteBuffer` and calls a `Transport` of four methods. It holds no buffer,
timer or thread. `TacacsChannel` and `TacacsListener` were all the Netty there was. The tests of limits
move a fake clock, so they take no time. [The listener](device-listener.md) was later replaced, with one method added here.

## Smaller decisions

- **FAIL, where RFC 8907 says ERROR.** Devices with a fallback run the command on ERROR. Every failure
  in an authorization, an exception included, goes through one function that answers FAIL.
- **Open exchanges are counted by type.** With one count, records waiting for a stalled disk would use
  up a shared connection's allowance, and commands that memory could answer would be shed.
- **Lengths alone do not pick a key.** Under a wrong key, the four lengths of a START add up to
  40 bytes of text about three times in a million. With two keys, at 3,000 logins a second, that is a
  garbled login every two minutes. Enumerated fields must also be under 16, which makes it 65,536
  times rarer. This is arithmetic, not a measurement.
- **No cache of RADIUS replies.** The store's receipt already answers a resend, from any server. Only
  duplicates in progress are dropped. A resent accounting record is written twice.
- **No Message-Authenticator in accounting.** The first version put it in no reply of code 5, which
  also left it out of the answer to Status-Server on an accounting port. It now depends on the request.
- **Junos patterns err towards denial.** The plain mapping, permits to `allow-commands` and denies to
  `deny-commands`, is unsafe: Junos lets an allow beat a deny, so "deny reload, permit .*" would allow
  reload. The `-regexps` attributes let a deny win, but cannot then deny by default, and need Junos
  18.1. A seeded test checks that the patterns never allow more than the rules.

## A token that seemed to redeem twice

The first run against Perl's Authen::TacacsPlus passed two logins with one token. Captured on a plain
socket, runs within one second were identical byte for byte: the client seeds its session id from
the clock. The second login was a resend, which P2 must answer alike, so the test was wrong. It now
waits for the clock to move on, and still expects a refusal. No server can tell such a client from a retransmit;
the manual states that limit.

A separate model review: as strict. The design defines a resend by these very bytes, and a second use with a new id must still fail.
