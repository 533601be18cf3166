# Invitations

## Problem

`latchkey new engineer` has someone carry a file with the engineer's code secret to an admin. An admin
should hold neither that nor the password. An invitation has to work once, in any region, and a lost
reply must not strand the engineer between two passwords.

## Options

Neither loser was built.

| Option | For | Against |
|---|---|---|
| Store each invitation in the directory | They can be listed; a new one can end the last | A new table in the replicated state, with its own expiry and retry rules |
| Sign a statement, and store nothing | No new state. Inviting has no unknown outcome | They cannot be listed, except from the audit log |

We sign. The statement names the enrolment version that it replaces, so using it makes it false. It is
shaped like a sign-in, so marks and the horizon apply as they are. A version can only return to "not
enrolled" by a removal, which leaves a mark.

## What the first version got wrong

The directory's half was written before anything called it. Reading it again, with a caller in mind:

- **An invitation outlived its admin.** A thief with an admin's sign-in could invite every engineer, change
  nothing visible, be revoked, and take over an account hours later. The invitation now carries the admin's
  sign-in, and the directory checks it in the entry that enrols. The price is that `logout` ends an admin's
  open invitations; `invite` says so.
- **A retry was not recognized.** The directory knows a retry by its equal enrolment, but a second server would
  draw another salt, and the engineer would hear "used" about their own success. The salt now comes from the
  request id and the code secret. From the code secret alone, anyone with that and the used invitation could
  have tried passwords unthrottled, by posing as a retry.
- **One refusal served for a dead invitation and a wrong code.** The command must stop at one and ask again at the
  other, so there is now `bad_invitation`.

## Smaller choices

- The client draws the code secret, so a server keeps nothing between showing the QR code and the confirmation.
  The server hashes the password, so that its length and cost are not the client's to choose.
- Wrong confirming codes count toward no lock: the caller chose the secret, and has nothing to guess.
- `GET /v1/invitation` exists so that nobody types a password and scans a code for a dead invitation.
- It lasts as long as a sign-in. One that lasted a week would be killed by the horizon after a day, since
  marks are not kept longer.

`EnrolmentTest` runs the race at every server, the retry after a server's death, and each way to end.

## A demotion must leave a trace

An invitation checked that its maker is an admin now, so promoting them again revived it. Revoking the principal on demotion would have been
one line, but would end their shells too. From level 2 a demotion is noted among the marks under an id of its own, which only invitations consult,
and which the horizon drops when it has killed every older invitation anyway.
