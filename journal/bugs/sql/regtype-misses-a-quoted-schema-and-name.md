# A type's name with a quoted schema was not found

Status: fixed

In short: `to_regtype` now parses a name that has a quote or a dot.

2027-01-10. An independent model review of clients found `'"pg_catalog"."int4"'::regtype` to get `42704`. TypeORM writes that for each column. An enum with a capital in its name was not found either.

**Cause.** The name was put in lower case, and sought in a list of spellings.

**Fix.** Such a name goes through `parse_ident`, and is listed in one form. Keywords, such as `double precision`, are sought as before.

**Test.** `catalog.sql` and `enums.sql`.
