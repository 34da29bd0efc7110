# Doubles stand in for two kinds of decimal

2027-01-05

**This is still open.**

**How it shows.** `exp` of a decimal is a double, and `round` takes a double's half to the even side: `round(2.5 * exp(0.0))` is 2, where PostgreSQL gives 3.
A literal of more than 38 digits is a double too. Arithmetic on the literal itself is refused, but not once it has passed through an aggregate or a subquery: `sum(1e40) + 1 > sum(1e40)` is false.

**Cause.** A decimal has 38 digits and one scale for all rows. No such type holds both `exp(-50.0)` and `exp(50.0)`, or `1e40` at all.

**Why it stays.** With the type that powers have, `exp(-50.0)` would silently be zero, and `1 / (1 + exp(-x))` would overflow for an x below -46. Both work now.
Refusing a huge literal wherever it does not meet a double at once would refuse `coalesce(limit_kg, 1e300)`. Neither was tried. The cure is that of [tiny and huge decimals](tiny-and-huge-decimals.md).

**Tests.** `ValuesTest.theExponentialOfADecimalIsADecimal` and `aHugeLiteralIsExactOrRefusedWhereverItGoes`, both expected to fail.
