# UNDROP after DROP SCHEMA showed hidden rows

Status: fixed

In short: the schema's views went first, and took along the policies that read them.

2027-01-10. Found by an independent model review of the operator's tools.

**How it showed.** A table came back with its grants, but without a restrictive policy.

**Cause.** The statement dropped one schema at a time, and its views before its tables.

**Fix.** It drops the tables of all its schemas first, in one step. They keep their policies, which fail their readers.

**Test.** `PoliciesOnAClusterTest.aDropOfSchemasLeavesTheirTablesTheirPolicies`.

**Cost.** None.

**Wrong guesses.** Tables first is not enough: `DROP SCHEMA rules, hr` lost a policy of `hr` that reads a table of `rules`.
