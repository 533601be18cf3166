# A second reading of sign-on and sync

A model that wrote none of it read the code. It had RFC 9207 §2.4, OpenLDAP's manual of password policies and the LDAP library's host check to hand. The other standards were from memory.
Every fault below was found by reading, and all are in the sync.

| Fault | Effect | Choice |
|---|---|---|
| An engineer kept a subject that their entry had lost, or that another entry had gained too | With a subject such as a badge number, its new holder signed in as the old one | Nobody has a missing or shared subject. Keeping it unless another listed person has it fails when the new holder is in no listed group |
| Only leavers counted towards `--confirm-removals` | A slash after the issuer, or another name attribute, revoked everybody at once | Count whoever the change revokes. Lost groups are not counted, since the next good run gives them back |
| One subject with a line break refused the whole list | Every leaver stayed | It is a missing subject |
| A sync named all principals in its footprint | Of two jobs that start in the same minute, a slower one that takes over 2 s was refused each time | It names its job and the engineers that it edits |
| A bare record was compared with one of rank 0 | Where engineers have ranks, each run revoked a locked leaver again | The rank is left out |
| `pwdStartTime` and `pwdEndTime` were not read | An account that OpenLDAP had ended kept its access | Both count. The library reads the year 0 as no time at all, so that is taken for long ago |
| The library's host check takes the CN even beside alternative names | A certificate for other hosts could pass, against RFC 6125 §6.4.4 | Its strict setting. It still skips the check for a loopback address |

## Left as it is

- A lock follows `people.id`. An entry that is made again with a new id and a new name is a new person, even with the old subject.
- A region that has been cut off since before a restore doubts every later sign-in by single sign-on, since `View.againstUse` can only compare passwords. No engineer mints there with so new a sign-in anyway, but an admin needs a password or a key for a local lock.

## Not tried

A proof raced on a lab while the directory's leader dies, a directory that hangs in the TLS handshake, a search of the logs for secrets, and the sync file as other editors save it.
