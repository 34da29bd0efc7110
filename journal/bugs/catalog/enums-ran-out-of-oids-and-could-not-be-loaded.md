# Enums ran out of OIDs, and their tables could not be loaded

Status: fixed

- About the thirtieth `CREATE TYPE ... AS ENUM` never ended. Its OID was the low bits of a new id, which hardly differ, and a taken one was a reason to try again. It now comes from all the bits, and is the next that is free.
- `load` into a table with an enum or a `CHAR(n)` always got `40001`. The loader sends those as texts, and the gateway compared that with the column's own type. It now expects texts.

Test: `StatementsTest.manyEnumsCanBeMadeAndTheirTablesLoaded`.
