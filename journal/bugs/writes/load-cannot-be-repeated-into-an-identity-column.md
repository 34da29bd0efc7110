# A load could not be repeated into an identity column

Status: fixed

In short: A repeat drew other ids, which counted as other rows.

2027-01-10. Found by an independent model review of the outside interface.

**How it showed.** An unchanged `load --load-id` got `23505` for good. Nothing was doubled.

**Cause.** The checksum is of the rows as they are stored.

**Fix.** Under a load id, `Identities.filling` corrects the checksum to that of the rows with NULL for each drawn value. Leaving the whole column out would have been simpler, and wrong twice:
given ids must count, and a repeat with `RETURNING` would be told ids that were never saved. Such a repeat still gets `23505`, and so does one whose id an earlier release took.

**Cost.** Those rows are hashed three times.

**Test.** `LoadIdRulesTest.aRepeatMayDrawOtherIdentitiesUnlessItIsToldOfThem`.
