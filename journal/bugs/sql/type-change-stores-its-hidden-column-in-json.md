# A change of type stored its hidden column in JSON

Status: fixed

In short: The conversion was the text of an UPDATE, which saw the half-made table.

2027-01-10. Found by an independent model review of earlier leads.

**How it showed.** `USING to_jsonb(t)` saved a key `(converted 2)`. An owner without `UPDATE` could not convert at all.

**Cause.** Internal work posed as the user's statement.

**Fix.** `ConversionBinder` plans one pass for all of a statement's conversions, over the old row. No privilege or check applies to it. Constraints are tested once, at the end.

**Test.** `DefinitionRacesTest.aConversionIsNoUpdate`.
