# Rows that nobody asked for failed USING KEY, and a LIMIT that is read twice

2027-01-09. Reproduced by an independent model review of the known issues. Extends [errors as hidden values](errors-as-hidden-values.md).

**How it showed.** A recursion with `USING KEY` divided by zero behind a `CASE` that no row took. `count(DISTINCT k), sum(k)` of a view failed on the view's unread `sum(10 / x)` beneath its `LIMIT`.

**Causes.** `HideErrors` raised every error of a keyed recursion. And the ties of a `LIMIT` that is read twice were settled by all its columns, aggregates included.

**Fix.** An unknown value cannot be compared with a key's best, so failing rows go round the recursion as doubtful rows. Those of the step are found by running it once more over the best values.
An error in the trials of `EXISTS` or `LIMIT 1` over a recursion becomes a row that raises it, which can be hidden like any other.
A group's keys determine its aggregates, so they alone settle its ties (`TieBreakers`).

**Tests.** Four in `UnaskedRowsTest`, two of which were expected to fail.

**Cost.** After an error, such a recursion runs twice, and its seed three times.

**Still open.** The step's other inputs raise their errors as before, and so do the trials of a larger `LIMIT`, where an `OFFSET` could skip that one row. So does counting with no condition, directly beneath a `LIMIT`. Behind a union or an outer join's padding, a group's keys are out of reach.
