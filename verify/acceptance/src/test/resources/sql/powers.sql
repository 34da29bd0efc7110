-- Powers, roots and logarithms of decimals are decimals.
SELECT round(charge * power(1.15, years), 2), floor(1.15 * power(10.0, years)), round(5 * charge * power(10.0, -years)), round(sqrt(charge / 8)) FROM loans
SELECT round(charge * 1.15 ^ years, 2), round(charge * pow(1.15, years + 0.0), 2), round(charge * power(1.3225, years / 2.0), 2), round(power(6.25, 1.0 / years)) FROM loans
SELECT floor(log(12, 248832)), floor(log(charge * 20)), ceil(log(0.5, 0.125)), round(2.5 + ln(charge / 50)), floor(log10(charge * 20)), log(years, 8) / 2 FROM loans
SELECT sqrt(2.0) = 1.414213562373095, ln(2.0) = 0.6931471805599453, log(2.0) = 0.3010299956639812, power(2, 0.5) = 1.4142135623730950, log(2, 10) = 3.3219280948873623
SELECT n, round(p * power(1 + r / 100.0, n), 2) FROM generate_series(0, 30) n, generate_series(5, 25, 5) r, (VALUES (50.00), (1234567890.10)) v (p)
SELECT power(2.0, 100) = 1267650600228229401496703205376, power(10.0, 30) > 1e29, power(10.0, 300) > 1e30, power(0.5, 40.5) > 0, power(-1.5, 11), power(0.0, 0), power(0.0, 2.5)
SELECT power(years, 2), sqrt(years), ln(years), power(charge::float8, 30), power(charge, NULL), sqrt(NULL::numeric), power(charge, '2') FROM loans
SELECT sqrt(-charge) FROM loans
SELECT ln(charge - 50) FROM loans
SELECT log(1.0, charge) FROM loans
SELECT power(-charge, 0.5) FROM loans
SELECT power(charge - 50, -years) FROM loans
-- A constant keeps its digits in a cast, however small it is.
SELECT 1e-20::float8::numeric = 0.00000000000000000001, '1e-25'::text::numeric > 0, 0.1::float8::numeric::text, 0.1::real::numeric::text
