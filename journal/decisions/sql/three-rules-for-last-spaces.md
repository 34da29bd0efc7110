# Three rules for last spaces were built, and taken out

Status: replaced

In short: a `VARCHAR` is a `TEXT` with a mark, so PostgreSQL's own rules for `CHAR` could replace our special cases. It changed what stored views mean, so [the earlier decision](padded-text-and-enums.md) stands. The code is at c68b9c15c, and what follows describes that.

2027-01-10. Extends [the decision on `CHAR(n)`](padded-text-and-enums.md).

## Why it was taken out
2751fc384 stored a plain `VARCHAR` column as a `TEXT`, and compared both with a `CHAR` as PostgreSQL compares a `VARCHAR`. Under the rules such a column counted its last spaces. An independent model review showed a view that lost rows at the upgrade, and a stored row that broke its check.
Nothing stored tells the two apart. Marking new `TEXT` columns instead would move the change to the next dump. A dialect, in which older views, checks and policies keep the old comparison, should do, and was not tried for lack of time.

## The problem
Six fixes in one day had each added a case: to `CASE`, to functions of arrays, to parameters that are used twice, to those in binary, to `EXECUTE`. Two more could not be made. PostgreSQL ignores last spaces between a `CHAR` and a `VARCHAR`, and counts them beside a `TEXT`, and here those were one type.

## The options
| option | |
|---|---|
| A case for `nullif` | Tried before, and undone. It must be wrong beside one of the two. |
| `VARCHAR` as a kind of its own | Every signature, kernel and file writer would need it, and every old view would change its types. Not built. |
| A mark on `VARCHAR(n)` columns, casts and parameters only | Nothing new is stored, but a plain `VARCHAR` column, which compared rightly, would begin to compare as a `TEXT`. |
| **A mark in the type, which `equals` ignores** | Chosen. A struct's fields travel in that way. No plan, kernel or result differs. |

## The rules
They are in `TextTypes`.
1. A constant or a parameter takes no length.
2. A mix has the kind of its first value.
3. Values are compared as `CHAR`s if one is a `CHAR` and none is a `TEXT`.

`Coercions.ofOneLength`, `Prepared.leaveOpen`, and the cases in `Signatures`, `Parameters` and `ParameterDecoder` are gone.

## How it was checked
`RandomTexts` draws queries, half of them with parameters, and PostgreSQL 15 answers them too. Of its first 30,000 under the new rules, four distinct ones differed: `unnest` lost a cast's mark, and a parameter in `IN (SELECT ...)` was typed in the wrong order. The next 20,000 found [an older wrong answer](../../bugs/sql/scan-compares-a-bpchar-with-its-spaces.md).

## A wrong guess
That an old `VARCHAR(n)` column could be given the mark as it is decoded. The log has digests of tables' bytes, so a folder of 2751fc384 then replayed to another result, which `OldFolderTest` showed. `Column.declaredType` adds the mark only where a query or the catalog reads the column.

## Cost
The mark is stored as a precision of one, which earlier builds ignore. The catalog must show it, or a dump would lose it. A plain `VARCHAR` column of an earlier release stays the `TEXT` that its catalog showed.
A mix of a `CHAR(n)` and a constant of `n` characters is now a `BPCHAR`, as in PostgreSQL, and so is trimmed row by row.
