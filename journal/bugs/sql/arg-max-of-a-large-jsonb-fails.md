# `arg_max` of a large `jsonb` failed, and its ties went by text

Status: fixed

In short: the key that settles a tie is now made only when there is one.

2027-01-10. [A fix](rare-forms-of-functions-and-enums-differ.md) made ties go to the greatest value, by working out each row's sort key as a further argument. An independent model review of it found that one document of 3.9 MB then failed the query, though it neither won nor tied, since a function may add only 4 MB. That was undone for documents, whose ties went by their text again.

**Fix.** `TextExtreme` compares the keys itself, for any value that does not sort as it is held, and only for rows that tie and differ. The further argument is gone, for enums, arrays and `mode` too.

**Not chosen.** A prefix of the key would still be made for every row, and be wrong for long documents. A comparison that makes no key must still count each container's members, so one large winner would be read again for every row that ties with it. The winner's key is kept instead, and counted in the state's memory.

**Tests.** `ConstantsTest.aTieInArgMaxGoesToTheGreatestDocument`, `aLargeDocumentDoesNotFailAnArgMax` and `aLargeDocumentMayTieWithMany`.
