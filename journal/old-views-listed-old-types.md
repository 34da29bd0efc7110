# Old views listed their old types

2027-01-05

**How it showed.** A view that 43ed0e0 saved answered rightly, but listed the types that its sums and averages had then. `CREATE OR REPLACE` held it to those, and so refused the view's own text.

**Cause.** The catalog keeps a view's text with the types that it had when it was made.

**Fix.** When a voter starts, and every node has been upgraded, `StaleViews` works out each view's types again. Those that differ are dropped and made again, with the views that are built on them, in one ordinary transaction.

**Test.** `OldFolderTest`, in `assertViewHasTodaysTypes`.

**Cost.** Each voter binds every view once at its start, in the background, so the old types may show for some seconds. A block that changes such a view just then gets `40001`.
