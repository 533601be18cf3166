# One line had two entries after an edit of its record's prefix

## Who found it

A model tester of recorded runs.

## How it showed

An IOS record was widened from an address to a /31. A run logged in and out, the edit was undone, and the logged-out shell ran on an earlier run's login. On EOS, a start record after the widening denied a good shell.

## The cause

A network's lines name their box, and a host's do not. A read fell back to the former line only while the present one had no entry, and a login or a record made a second entry beside the first.

## The fix

From level 6 a login or a record first moves the former entry to the present line.

## What is left

A shell is denied if its record is narrowed to its box and then gets a new address, with no login or record on its line in between.

## Tests

`LoginRightsTest.whateverRecordsComeThen` and the next.
