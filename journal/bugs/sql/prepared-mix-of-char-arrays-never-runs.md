# A prepared mix of arrays of CHAR(n) never ran

Status: fixed

In short: a parameter that was inferred to be a `bpchar[]` is bound with no type, however it is sent.

2027-01-10. Found by an independent model review of [the fix for single values](prepared-coalesce-of-a-char-never-runs.md). By `EXECUTE` or in binary, `ARRAY[c] || $1` got `0A000`, and `ARRAY[c] <@ $1` was false for a padded element.

**Cause.** That fix left arrays out, so they were bound as `TEXT[]`, with their spaces.

**Fix.** `Prepared.leaveOpen` turns both into the text that a client could have sent.

**Test.** `ConstantsTest.anArrayOfCharIsReadAlikeHoweverItIsSent`.
