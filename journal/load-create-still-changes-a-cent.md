# `load --create` still changed a cent

2027-01-09

**How it showed.** Found by an independent model review of fixes to loads and foreign tables. 99999999999999.09 read back as 99999999999999.10.

**Cause.** A number passed for a double if it was the double's exact value, rounded. Output shows the shortest digits.

**Fix.** That second reading now needs over six decimals. For those it stays open: their text is the same as that of doubles printed at length, and columns of those would become text.

**Test.** `NewTableTest`.

**Cost.** Very large doubles that are printed at length give text.
