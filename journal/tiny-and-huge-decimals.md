# Tiny decimals lose digits, and huge ones overflow

2027-01-05

**This is still open.**

**How it shows.** A quotient has 18 digits after the point, so `sum(1::bigint) / sum(3e15::bigint)` keeps three significant digits. `x::numeric` of a double or a text keeps 16, so 1e-20 becomes 0.
At the other end, a variance of 10^20 or more and `avg(x) * avg(x)` near 10^11 fail with 22003. PostgreSQL answers all of these. A cast to `float8` avoids them.

**Cause.** A decimal has 38 digits, and its scale belongs to its type, which is chosen before any row is read.

**What was mended.** Where constants show the size, the scale follows them: `1e-20::float8::numeric`, `x / 3e15`, `1e-20 / x` and `power(0.5, 40)` keep their digits.

**What was not, and why.** No fixed scale serves both ends: each digit after the point is taken from before it. An error for a result that rounds to zero would fail the common
`round(residue::numeric, 2)`. The cure is a decimal whose scale varies by value. That is a new type in storage, on the wire and in every proved aggregate, and was not attempted.

**Test.** `ValuesTest.tinyValuesKeepTheirDigits` and `hugeVariancesAndProductsOfAveragesHaveAnAnswer`, both expected to fail.
