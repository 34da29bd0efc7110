# `salvage` revived a deleted -0

Status: fixed

In short: deleted rows were known by a key's hash, in which 0 and -0 are one.

2027-01-10. Found by an independent model review of the newest types.

**How it showed.** Of two rows that differed only in the sign of a zero, the deleted one was saved in place of the live one.

**Cause.** A deleted row may have to be left out of a merged file, so it is known by its hash and not by its place. That was the hash of keys.

**Fix.** One function hashes rows for all of `salvage`, and tells the two apart.

**Test.** `SalvageCommandTest.enumsPaddedTextsAndTheSignOfAZeroComeBack`.
