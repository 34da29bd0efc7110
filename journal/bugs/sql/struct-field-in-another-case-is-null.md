# A struct's field in another case was NULL

Status: fixed

In short: the declared name was folded, and the JSON's was not.

2027-01-10. An independent model review of new SQL declared `STRUCT(weightKg INT)`, saved `{"weightKg": 5}`, and read NULL.

**Fix.** A member of exactly the declared name wins, and otherwise the first in any case, unless the struct declares two fields that differ only so.

**Cost.** One more pass over the object for each field that is read. Not timed.

**Test.** The end of `ParquetFolderTest.aStructsFieldsHaveTheirTypes`.
