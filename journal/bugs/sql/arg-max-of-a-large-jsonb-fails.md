# `arg_max` of a large `jsonb` failed, and its ties go by text

Status: open

In short: the key that settles ties was too long to make, so that fix is undone for documents.

2027-01-10. [A fix](rare-forms-of-functions-and-enums-differ.md) made ties go to the greatest value, by working out each row's sort key. An independent model review of it found that one document of 3.9 MB then failed the query, though it neither won nor tied.

**Undone for `jsonb`.** A failure on large documents is worse than which of two tied rows is shown. As in b35764360, such a tie goes by the document's text, the same every time. Arrays keep the key, so one of some hundred thousand elements may meet that bound.

**Not tried.** Making the key only for rows that tie needs a comparison inside the aggregate's merge.

**Tests.** `ConstantsTest.aLargeDocumentDoesNotFailAnArgMax`, which was not run without the change. `aTieInArgMaxGoesToTheGreatestDocument` is expected to fail.
