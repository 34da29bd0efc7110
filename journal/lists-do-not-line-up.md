# Two calls of string_agg did not line up

2027-01-05

**How it showed.** Over the rows (b, 1) and (a, 2), `string_agg(name, ','), string_agg(pieces::text, ',')` gave `a,b` and `1,2`. No order of the rows gives
that, and a reader pairs the wrong amount with each name. It was the same among the ties of an `ORDER BY`, and over a window. The differences listed it as
"sorts by its text".

**Cause.** Rows arrive in any order, so each call sorted them by its own text to be the same in every run.

**Fix.** Calls in one `SELECT` that have the same order and the same `FILTER`, and the same window if any, share a last key (`StringAggregate.linedUp`): the first 32
characters of the first call's text, and then a digest of all the texts. A call alone, or with `DISTINCT`, is as before.

**Test.** "Lists side by side line up" in `sql/orders.sql`.

**Cost.** Such calls hash their texts, and each holds about 35 bytes more for a row, and those 32 characters. Only the first list is still in alphabetical order.
