# A key on a BPCHAR refuses a value that ends in a space

Status: open

In short: such a key is allowed again, but a value with last spaces gets `0A000`.

2027-01-10. Left by [the fix for mixed lengths](mixed-lengths-lose-their-padding.md), which refused the key itself.

**Cause.** Keys are hashed, locked, partitioned and looked up as they are held, and a `BPCHAR` holds its spaces.

**Fix, in part.** A write refuses such a value, and a new key such a row. All other values are held as they are compared.

**Rejected.** Trimming on the way in, as 2751fc384 did: the stored value would silently differ, and a new key would have to rewrite rows. A derived key would change every path that guards against duplicates, for a rare type.

**Test.** `ConstantsTest.aKeyOnABpcharNeverHoldsTwoEqualValues`, and the expected failure `aKeyOnABpcharTakesLastSpaces`.
