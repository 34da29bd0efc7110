# INSERT ... SELECT ... RETURNING drew no trailing identity

Status: fixed

In short: whether a column was left out was guessed from the plan's shape.

2027-01-10. Found by an independent model review of keys.

**How it showed.** It got `23502` or `428C9`.

**Cause.** `RETURNING` changes that shape.

**Fix.** The binder says how many columns the query gives.

**Test.** `WriteDoorTest.aTrailingIdentityIsDrawnWhateverTheQueryLooksLike`.

**Cost.** None.
