# A change of a struct's fields did nothing

Status: fixed

In short: The catalog took the altered table for the old one, since structs are equal whatever their fields.

2027-01-10. Found by an independent model review of structs.

**How it showed.** `ALTER c TYPE STRUCT(kg DECIMAL(5,2))` was confirmed, and 5.26 still read as 5.3.

**Cause.** `Tables.redefine` skips a table that equals the old one. Our test passed either way, since a decimal and a text print alike.

**Fix.** It compares the declared fields too. No released log has a struct, so no replay changes.

**Test.** `DefinitionRacesTest.aColumnTakesOtherFieldsWithoutAConversion`.
