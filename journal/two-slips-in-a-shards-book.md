# Two slips in a shard's book of logins

## A refusal used up one of NX-OS's sixteen names

A simulated seed, and then the independent check, saw the standing name offered after only 15 sign-in names. The refusal of a retired name tells the user the next one, and that counted as given.

My first fix taught the simulation's checker to count such names. That was the wrong side: the name needs a new token, whose mint counts it, and until then the device has made no account.
A refusal now counts nothing, and the checker is as it was. The check's records confirm the cause: both principals had been refused with a name that no later mint gave.

## A late close removed a note that it could not vouch for

Seed 7310053 at 590fc02a left an open Junos shell unlisted. Its expired login had been dropped for room, which leaves a note. Any close that had seen more than the one before ended a note,
even a close that was listed long before the login and saved only after a cut. A row was already safe from such a close. A note now keeps the index of its newest login too, and the seed is clean with that change alone.
