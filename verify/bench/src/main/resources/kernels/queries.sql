-- The kernels each stress one loop. The other kinds are whole queries of the sort that analysts write.

-- name: filter  weight: 1  waits: barrier  kind: kernel
SELECT count(*) FROM facts WHERE amount < 100000;

-- name: filter_sum  weight: 1  waits: barrier  kind: kernel
SELECT sum(dense) FROM facts WHERE amount < 500000;

-- name: group_few  weight: 1  waits: barrier  kind: kernel
SELECT few, count(*), sum(amount) FROM facts GROUP BY few;

-- name: group_sparse  weight: 1  waits: barrier  kind: kernel
SELECT max(total) FROM (SELECT sparse, sum(amount) AS total FROM facts GROUP BY sparse) AS totals;

-- name: group_dense  weight: 1  waits: barrier  kind: kernel
SELECT max(total) FROM (SELECT dense, sum(amount) AS total FROM facts GROUP BY dense) AS totals;

-- name: group_short_text  weight: 1  waits: barrier  kind: kernel
SELECT max(total) FROM (SELECT code, sum(amount) AS total FROM facts GROUP BY code) AS totals;

-- name: group_long_text  weight: 1  waits: barrier  kind: kernel
SELECT max(total) FROM (SELECT address, sum(amount) AS total FROM facts GROUP BY address) AS totals;

-- name: count_distinct  weight: 1  waits: barrier  kind: kernel
SELECT count(DISTINCT sparse) FROM facts;

-- name: join_probe  weight: 1  waits: barrier  kind: kernel
SELECT sum(amount * weight) FROM facts JOIN weights ON facts.sparse = weights.sparse;

-- name: join_build  weight: 1  waits: barrier  kind: kernel
SELECT sum(a.weight * b.weight) FROM weights a JOIN weights b ON a.sparse = b.sparse;

-- name: sort  weight: 1  waits: barrier  kind: kernel
SELECT sparse FROM facts ORDER BY sparse LIMIT 1 OFFSET 900000;

-- name: top  weight: 1  waits: barrier  kind: kernel
SELECT sparse, amount FROM facts ORDER BY sparse, amount LIMIT 100;

-- name: like  weight: 1  waits: barrier  kind: kernel
SELECT count(*) FROM facts WHERE address LIKE '%abcd%';

-- name: length  weight: 1  waits: barrier  kind: kernel
SELECT sum(length(address)) FROM facts;

-- name: upper_substr  weight: 1  waits: barrier  kind: kernel
SELECT max(upper(substr(address, 25, 10))) FROM facts;

-- name: text_extremes  weight: 1  waits: barrier  kind: kernel
SELECT few, min(address), max(code) FROM facts GROUP BY few;

-- name: pattern  weight: 1  waits: barrier  kind: kernel
SELECT count(*) FROM facts WHERE few < 20 AND regexp_replace(address, '^https?://(?:www\.)?([^/]+)/.*$', '\1') = 'example.org';

-- name: decimal_product  weight: 1  waits: barrier  kind: kernel
SELECT sum(price * (1 - discount)) FROM facts;

-- name: decimal_quotient  weight: 1  waits: barrier  kind: kernel
SELECT round(sum(price / discount) / 1000)::BIGINT FROM facts;

-- name: top_phrases  weight: 1  waits: barrier  kind: text
SELECT phrase, count(*) AS hits FROM clicks WHERE phrase <> '' GROUP BY phrase ORDER BY hits DESC, phrase LIMIT 10;

-- name: top_pages  weight: 1  waits: barrier  kind: text
SELECT page, count(*) AS hits FROM clicks GROUP BY page ORDER BY hits DESC, page LIMIT 10;

-- name: top_visitors  weight: 1  waits: barrier  kind: text
SELECT visitor, count(*) AS hits FROM clicks GROUP BY visitor ORDER BY hits DESC, visitor LIMIT 10;

-- name: visitor_phrases  weight: 1  waits: barrier  kind: text
SELECT visitor, phrase, count(*) AS hits FROM clicks GROUP BY visitor, phrase ORDER BY hits DESC, visitor, phrase LIMIT 10;

-- name: regional_visitors  weight: 1  waits: barrier  kind: text
SELECT region, count(DISTINCT visitor) AS visitors FROM clicks GROUP BY region ORDER BY visitors DESC, region LIMIT 10;

-- name: different_phrases  weight: 1  waits: barrier  kind: text
SELECT count(DISTINCT phrase) FROM clicks;

-- name: searched_titles  weight: 1  waits: barrier  kind: text
SELECT phrase, min(page), min(title), count(*) AS hits FROM clicks WHERE title LIKE '%Freight%' AND page NOT LIKE '%.shop.%' AND phrase <> ''
GROUP BY phrase ORDER BY hits DESC, phrase LIMIT 10;

-- name: any_case  weight: 1  waits: barrier  kind: text
SELECT count(*) FROM clicks WHERE title ILIKE '%freight%' OR lower(page) LIKE '%/cargo/%';

-- name: referring_hosts  weight: 1  waits: barrier  kind: text
/* Long fractions are compared to 12 digits. */ SELECT regexp_replace(referrer, '^https?://(?:www\.)?([^/]+)/.*$', '\1') AS host, avg(length(referrer)), count(*) AS hits, min(referrer)
FROM clicks WHERE referrer <> '' GROUP BY 1 ORDER BY hits DESC, host LIMIT 25;

-- name: sections  weight: 1  waits: barrier  kind: text
SELECT split_part(page, '/', 4) AS section, count(*) AS hits FROM clicks GROUP BY 1 ORDER BY hits DESC, section LIMIT 10;

-- name: first_phrases  weight: 1  waits: barrier  kind: text
SELECT phrase FROM clicks WHERE phrase <> '' ORDER BY phrase LIMIT 10;

-- name: labels  weight: 1  waits: barrier  kind: text
SELECT count(DISTINCT region::TEXT || '-' || trim(phrase)) FROM clicks WHERE device < 3;

-- name: visit_averages  weight: 1  waits: barrier  kind: bulk
/* Long fractions are compared to 12 digits. */ SELECT visitor, device, count(*) AS hits, sum(region), avg(width) FROM clicks GROUP BY visitor, device ORDER BY hits DESC, visitor, device LIMIT 10;

-- name: three_keys  weight: 1  waits: barrier  kind: bulk
SELECT count(*), max(hits) FROM (SELECT dense, few, discount, count(*) AS hits FROM facts GROUP BY dense, few, discount) AS counts;

-- name: above_average  weight: 1  waits: barrier  kind: bulk
SELECT count(*) FROM (SELECT dense, avg(price) AS usual FROM facts GROUP BY dense) AS prices WHERE usual > 7000.003;

-- name: double_totals  weight: 1  waits: barrier  kind: bulk
SELECT count(*) FROM (SELECT visitor, sum(seconds) AS total, max(width) AS widest FROM clicks GROUP BY visitor) AS totals WHERE total > 100.0005 AND widest > 900;

-- name: join_and_group  weight: 1  waits: barrier  kind: bulk
SELECT weight, count(*), sum(price) FROM facts JOIN weights ON facts.sparse = weights.sparse WHERE few < 50 GROUP BY weight;

-- name: unused_weights  weight: 1  waits: barrier  kind: bulk
SELECT count(*) FROM weights WHERE NOT EXISTS (SELECT 1 FROM facts WHERE facts.sparse = weights.sparse AND few < 30);

-- name: small_side  weight: 1  waits: barrier  kind: bulk
SELECT few, sum(weight) FROM facts JOIN weights ON facts.sparse = weights.sparse WHERE weight < 300 GROUP BY few;

-- name: text_join  weight: 1  waits: barrier  kind: bulk
SELECT count(*), sum(b.hits) FROM clicks a JOIN (SELECT referrer, count(*) AS hits FROM clicks GROUP BY referrer) b ON a.page = b.referrer;
