# Closing names

A retired plain name must come back some day, for saved sessions and old programs. Only the device knows whether a revoked shell is still
open, so it takes an admin's word. That word can be stale in two ways: a new revocation may come after the admin looked, and a region that is cut off may
still take logins under the name.

So a close is a directory change that names the index of its listing. The listing gives an index only if every shard has reached it, and the directory
refuses the close if the name was retired after it. The server asks the shards again at the close, since a program can send any number.

| Option | Why not |
|---|---|
| Bring the name back when the last listed line is closed, so that 0.4.0's scripts work unchanged | The list comes from accounting records. A connection with no session is not on it, and nobody would have vouched for it |
| Let `--user` close the lines first, and then the name | A busy job always has lines that changed since the listing, so its name could never come back. `--all` still does both |
| Ask only each region's witness for the index | A further shard takes logins by its own view |
| Let `--era` close principals and devices too | Those were retired for reasons of their own. `--all-names` is for an admin who has checked everything |

The note that a change has retired a name is in the server's reply, and not worked out by the command. A responder may revoke without the right to list anything.
