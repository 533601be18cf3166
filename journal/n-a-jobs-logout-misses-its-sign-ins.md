# A job's logout misses the sign-in that minted

**Found by** a model tester of clients. With `LATCHKEY_KEY` set, `login`, `token` and `logout` said "Signed out.", and the shell and a spare token still passed.

## The cause

`token` and `ssh` mint from a cached sign-in, and `logout` knew only `sign-in.json`. Two more kinds were out of its reach: the Python client's cache, which Ansible uses, and a cached sign-in that was replaced at its expiry while its shells ran.

## Options

| Option | Why not |
|---|---|
| `login` fills the cache | It orphans the sign-in that was there, and changes the login name under other runs |
| `login` reuses the cache | A login could then have a minute left |
| A list in the cache file | An earlier release cannot read it, and each writer needs the lock, whose wait now has a bound |
| **A note for each sign-in, in a folder for the key** | Chosen. It needs no lock, and both languages can write it |

`logout` with a key ends every noted sign-in, and deletes both caches, so that the next mint does not race the mark. Without the key it cannot open the notes. If the saved login's key has any, it ends what it can, exits 3, and asks for the key.

A first version dropped the notes when the cluster did not know a sign-in. One logout against the wrong servers would then have lost them. They now stay until a day past their expiry.

## Cost, and what is left

One small file for each sign-in, kept for 30 days, and one mark for each at a logout. A run with no writable home leaves no note, so `logout` there exits 1 and says so. The Python client of 0.5.0 left none either, so `logout` asks `whoami` for the id of what it kept, which works until that expires. `--lab` keeps its notes in the lab's folder, where `logout` does not look.

## Tests

`JobTokensTest.aLogoutFindsTheSignInsThatWereReplacedToo` and `PythonClientIT.aJobsLogoutEndsWhatThisClientAndTheCommandMintedFrom`.
