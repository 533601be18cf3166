# A service's password is one long sign-in

See [programs that store a password](../docs/services.md), and [P19](../docs/promises.md).

rancid and its kin keep one user name and one password in a file. The server that gets such a password mints a token for it and redeems that token itself. So marks, grants, limits and audit records needed no second path, at the price of two commits for a login.

| Choice | Rejected | Why |
|---|---|---|
| A password has a token's shape, with a first letter of its own | Free text | It fits every device that a token fits, and logs redact it as they do a token |
| Each password has one login name for all unmarked devices | A name for each login | The program cannot learn a new one |
| A revocation that reaches one of its logins ends the password | Ending only that login | The next login would have the same name, and bring the shell back |
| A key's expiry cannot change | An editable date | Nothing has to be taken from a view ahead of time, and a revert cannot revive a key |
| Addresses are on the principal, and checked when a key or a password is shown | Checking each request | A grant's `from_addresses` does that already |
| A key with an expiry does not count as the last admin's | Counting it | The cluster would lock itself out on a date |

At first a lock or a device's mark left the password as it was, so its next login could bring back a stopped shell. That broke P6. Now a lock ends the password, and a device's mark changes its name on that device, by the index that changes standing names there. Ending it on that device alone would need the index at which each password was made, which nothing stores.

The simulation passed while each real login failed: a mint that came from no API thread was cast to one, in code that only a real server runs. `ServicesIT` found it before the feature landed.
