# A second reading of the limits on operations and upstreams

A model fixer that wrote none of these read each claim that no fix is possible, and each new row of the limits. It ran nothing.
For each it tried to name something that the system could keep or ask, and that tells the two histories apart. A row for which that succeeds is a known issue.

## Rows that fail

| Row | What tells the histories apart |
|---|---|
| `set name WORD`, and `authentication WORD` | The line's earlier command, such as `config system snmp community` or `hsrp 1`. A shard could keep each line's mode. The masking is forced only where that record is lost or late |
| A locked name whose removal the audit log no longer has | The record itself, if the retention deleted it after the upgrade. A server keeps what it finds only in memory, and the commit could have saved it as a note. The row holds only for a record that was gone before |
| A sign-in from below level 6, after two restores from the same data | The audit log has the first history's mark, unless it is lost too. A second restore could also [wait for a new era](one-era-twice.md#a-hold-for-sign-ins-not-merged) |
| An old account that is spelt like a tagged name | The directory could keep each such name that an upstream has accepted, and give it to no token. A cut or restored region would then know it. The row holds only for an account whose first login comes after the cut or the backup |
| A job's `logout` with no folder to write | A machine's identity can be read where nothing can be written. Each sign-in's audit record could carry it. The row holds only between clones |

## Rows that hold

| Row | What was tried | Why that does not do |
|---|---|---|
| `asmith` at an upstream | Ask LDAP for a person's other names | The upstream may have accounts that LDAP lacks |
| A request beside a token's ended shell on a shared line | Keep each session's port or task id | A request has no task id, and such a platform's ports are not its shells' own |
| A session on a line that an old password has logged in on | Allow one exec for each accepted login | A connection may open any number of sessions |
| A session under a plain name, after tokens from before level 6 | Read the `redeem` records | They show which lines had a token, and not which connections have closed. So the row should speak only of those lines |
| A CSV file that ends in a cell which looks whole | Compare the cell with the stored record | A shorter group may be the very edit that was meant |
| A server that nobody has heard from | The directory's list of servers | It cannot say whether one will return |
| A lock that a returning region knows as released | The audit log of who has listed locks | Having seen a lock is not relying on it |
| An engineer who never had an id or a subject | Compare names or mail addresses | Nothing of either was kept, and two people may share a name |
| A password that is typed as a command | Ask the device whether it took the command | It has no such request, and would refuse a mistyped one too |

The third, fourth and fifth are settled as a permit. That is a choice, though the doubt is forced. For the fourth it rests on too high a cost: a denial need not end every login by SSH key, but only those on lines that the audit log names.

## Arguments that are choices, and are listed as known issues

| Argument | What would settle it |
|---|---|
| An ID token that names no method | The operator's word, which a topology already has to give |
| A sign-in that returns after 64 others | An entry for each |
| Records that a server had not yet reported | A report before each acknowledgement, at a round trip |
| A server of 0.1.0 that has been down since the upgrade | Asking the admin for the old servers' names |
| A drain's unspent tokens | Letting them expire at the sender |
| A secret that no word hints at | Each platform's whole grammar, for every command that parses |
| A woken server's repeated denial | A new read of its dead lines, for a login from before the pause |
| The excuse for a token that names another region | Its expiry, in the token's own text |
