-- Teaches PostgreSQL the aggregates in which Tideline differs on purpose, so that answers can be compared bit for bit.
-- They hide its own because "public" comes first in the search path. Totals are exact numerics, rounded once.

CREATE TABLE powers_of_two AS
WITH RECURSIVE up (e, v) AS (SELECT 0, 1::numeric UNION ALL SELECT e + 1, v * 2 FROM up WHERE e < 971),
  down (e, v) AS (SELECT -1, 0.5 UNION ALL SELECT e - 1, v * 0.5 FROM down WHERE e > -1074)
SELECT * FROM up UNION ALL SELECT * FROM down;
CREATE INDEX ON powers_of_two (e);
ANALYZE powers_of_two;

CREATE FUNCTION exact(x float8) RETURNS numeric IMMUTABLE STRICT LANGUAGE plpgsql AS $$
DECLARE
  bits bigint := ('x' || encode(float8send(abs(x)), 'hex'))::bit(64)::bigint;
  exponent int := bits >> 52 & 2047;
BEGIN
  IF exponent = 2047 OR x = 0 THEN RETURN x::numeric; END IF;
  RETURN sign(x)::int * ((bits & 4503599627370495) + least(exponent, 1) * 4503599627370496)
    * (SELECT v FROM powers_of_two WHERE e = greatest(exponent, 1) - 1075);
END $$;

CREATE FUNCTION add(total numeric[], x numeric) RETURNS numeric[] IMMUTABLE STRICT LANGUAGE plpgsql AS
  'BEGIN RETURN ARRAY[total[1] + x, total[2] + 1]; END';
CREATE FUNCTION add(total numeric[], x bigint) RETURNS numeric[] IMMUTABLE STRICT LANGUAGE plpgsql AS
  'BEGIN RETURN ARRAY[total[1] + x, total[2] + 1]; END';
CREATE FUNCTION add(total numeric[], x int) RETURNS numeric[] IMMUTABLE STRICT LANGUAGE plpgsql AS
  'BEGIN RETURN ARRAY[total[1] + x, total[2] + 1]; END';
CREATE FUNCTION add(total numeric[], x smallint) RETURNS numeric[] IMMUTABLE STRICT LANGUAGE plpgsql AS
  'BEGIN RETURN ARRAY[total[1] + x, total[2] + 1]; END';
CREATE FUNCTION add(total numeric[], x float8) RETURNS numeric[] IMMUTABLE STRICT LANGUAGE plpgsql AS
  'BEGIN RETURN ARRAY[total[1] + exact(x), total[2] + 1]; END';
CREATE FUNCTION add(total numeric[], x real) RETURNS numeric[] IMMUTABLE STRICT LANGUAGE plpgsql AS
  'BEGIN RETURN ARRAY[total[1] + exact(x), total[2] + 1]; END';

CREATE FUNCTION as_double(total numeric[]) RETURNS float8 IMMUTABLE RETURN CASE WHEN total[2] > 0 THEN total[1] END::float8;
CREATE FUNCTION as_real(total numeric[]) RETURNS real IMMUTABLE RETURN CASE WHEN total[2] > 0 THEN total[1] END::real;

-- A quotient has at most 1,000 digits after the point, and the smallest doubles have more. Hence the shift.
CREATE FUNCTION mean(total numeric[]) RETURNS float8 IMMUTABLE LANGUAGE plpgsql AS $$
DECLARE quotient numeric := (total[1] * 1e100 / nullif(total[2], 0)) * 1e-100;
BEGIN
  RETURN CASE WHEN abs(quotient) <= 2.47032822920623273e-324 THEN 0 ELSE quotient END;
END $$;

-- PostgreSQL's own keeps about 16 significant digits. Ours has 18 after the point, or as many as its own
-- quotients have if that is more, and is printed without the zeros after the 18th.
CREATE FUNCTION printed(x numeric) RETURNS numeric IMMUTABLE RETURN round(x, greatest(18, min_scale(x)));
CREATE FUNCTION rounded(x numeric) RETURNS numeric IMMUTABLE
  RETURN round(x, CASE WHEN x = 0 OR abs(x) >= 1 THEN 18 ELSE 16 - 4 * floor(log(abs(x)) / 4)::int END);
CREATE FUNCTION decimal_mean(total numeric[]) RETURNS numeric IMMUTABLE
  RETURN printed(rounded(round(total[1], 60) / nullif(total[2], 0)));

CREATE AGGREGATE sum(float8) (sfunc = add, stype = numeric[], initcond = '{0,0}', finalfunc = as_double);
CREATE AGGREGATE sum(real) (sfunc = add, stype = numeric[], initcond = '{0,0}', finalfunc = as_real);
CREATE AGGREGATE avg(smallint) (sfunc = add, stype = numeric[], initcond = '{0,0}', finalfunc = decimal_mean);
CREATE AGGREGATE avg(int) (sfunc = add, stype = numeric[], initcond = '{0,0}', finalfunc = decimal_mean);
CREATE AGGREGATE avg(bigint) (sfunc = add, stype = numeric[], initcond = '{0,0}', finalfunc = decimal_mean);
CREATE AGGREGATE avg(numeric) (sfunc = add, stype = numeric[], initcond = '{0,0}', finalfunc = decimal_mean);
CREATE AGGREGATE avg(float8) (sfunc = add, stype = numeric[], initcond = '{0,0}', finalfunc = mean);
CREATE AGGREGATE avg(real) (sfunc = add, stype = numeric[], initcond = '{0,0}', finalfunc = mean);
