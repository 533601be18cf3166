# Lines on Linux

## The problem

A line was named by its remote address. On SONiC and Cumulus the login has the caller's address, but a command has the user's own
`$SSH_CONNECTION`, `UNK` or the switch's name. So good commands were denied, and a revoked shell could name the address of a newer login.

## Options

| Option | For | Against |
|---|---|---|
| Drop the address from the key | A read stays one look-up | Stored lines must be merged in the entry that commits the level. A hand-over between Linux and another shared platform needs a case of its own. Listings lose where a login came from |
| A new kind of line | The hand-over already copes with a change of kind | The same migration, and a new case in every test for a shared line |
| **Keep the keys, and judge a request against all lines of its name** | Nothing stored changes, so earlier shells and bars hold by construction | A read that misses the server's cache looks at one line for each address that the name has logged in from on that switch |

Only the third was built, and its cost was not measured. The lines of one name are neighbours in a sorted map, and the budget for remembered
shells bounds them.

## What was nearly missed

Coarsening forgets one line and leaves its neighbours. A mark on the forgotten login then barred no exact line, and its shell could name a
neighbour's address. Coarsening now tells the neighbours that unknown shells are beside them.

A start or stop record under a strange address is counted on the only open line, and is never guessed among several: a wrong guess would
make a line forget a revoked login.
