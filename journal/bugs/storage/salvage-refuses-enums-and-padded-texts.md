# `salvage` refused enums and padded texts

Status: fixed

In short: it compared real types with those that a loader sends.

2027-01-10. Found by an independent model review of the newest types.

**How it showed.** `salvage --into` said that the new table must have the old one's types, though it was made with `LIKE`.

**Cause.** A loader sends an enum or a `CHAR(n)` as text, and the new table's types were asked of the loader.

**Fix.** Both tables' are. The gateway checks each label and length, as for any load.

**Test.** `SalvageCommandTest.enumsPaddedTextsAndTheSignOfAZeroComeBack`.
