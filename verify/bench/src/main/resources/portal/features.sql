-- One query for each of many features, on the portal's tables.

-- name: hosts  weight: 1  waits: barrier  kind: text
/* Long fractions are compared to 12 digits. */ SELECT regexp_replace(came_from, '^https?://([^/]+)/.*$', '\1') AS host, avg(length(came_from)) AS usual, count(*) AS n, min(came_from) FROM requests WHERE came_from <> '' GROUP BY 1 HAVING count(*) > 1000 ORDER BY n DESC, host LIMIT 25;

-- name: url_parts  weight: 1  waits: barrier  kind: text
SELECT split_part(url, '/', 4) AS part, count(*) AS n FROM requests GROUP BY 1 ORDER BY n DESC, part LIMIT 10;

-- name: lower_search  weight: 1  waits: barrier  kind: text
SELECT count(*) FROM requests WHERE lower(heading) LIKE '%ka mo%';

-- name: any_case  weight: 1  waits: barrier  kind: text
SELECT count(*) FROM requests WHERE url ILIKE '%KAMO%';

-- name: matches  weight: 1  waits: barrier  kind: text
SELECT count(*) FROM requests WHERE url ~ '.*session=12[0-9]+7$';

-- name: joined_texts  weight: 1  waits: barrier  kind: text
SELECT count(DISTINCT hub || '/' || lane), max(length(label || hub)) FROM scans;

-- name: replaced  weight: 1  waits: barrier  kind: text
SELECT sum(length(replace(terms, ' ', ''))), max(strpos(terms, 'ri')) FROM requests;

-- name: text_extremes  weight: 1  waits: barrier  kind: text
SELECT area, min(url), max(heading) FROM requests GROUP BY area;

-- name: first_urls  weight: 1  waits: barrier  kind: text
SELECT url FROM requests ORDER BY url DESC LIMIT 10;

-- name: numbers_as_text  weight: 1  waits: barrier  kind: text
SELECT count(*), max(CAST(parcel AS TEXT)), sum(CAST(substring(label FROM 8) AS INTEGER)) FROM scans;

-- name: listed_hubs  weight: 1  waits: barrier  kind: text
SELECT count(*), sum(length(l)) FROM (SELECT string_agg(hub, ',' ORDER BY parcel) AS l FROM scans WHERE belt < 20 GROUP BY cage) AS g;

-- name: words  weight: 1  waits: barrier  kind: array
SELECT word, count(*) AS n FROM (SELECT unnest(string_to_array(terms, ' ')) AS word FROM requests WHERE terms <> '') AS w GROUP BY word;

-- name: unnested  weight: 1  waits: barrier  kind: array
SELECT count(*), sum(v) FROM (SELECT unnest(ARRAY[dock, belt, items]) AS v FROM scans) AS u;

-- name: gathered  weight: 1  waits: barrier  kind: array
SELECT count(*), max(array_length(a, 1)) FROM (SELECT array_agg(items) AS a FROM scans GROUP BY cage) AS g;

-- name: by_hour  weight: 1  waits: barrier  kind: time
SELECT extract(dow FROM seen_at), extract(hour FROM seen_at), count(*) FROM requests GROUP BY 1, 2;

-- name: by_week  weight: 1  waits: barrier  kind: time
SELECT CAST(date_trunc('week', seen_at) AS DATE), count(DISTINCT area), sum(is_link) FROM requests GROUP BY 1;

-- name: late_hours  weight: 1  waits: barrier  kind: time
SELECT count(*) FROM requests WHERE seen_at + INTERVAL '3' HOUR > seen_on + INTERVAL '1' DAY;

-- name: cases  weight: 1  waits: barrier  kind: total
SELECT hub, sum(CASE WHEN tries = 1 THEN items ELSE 0 END), count(*) FILTER (WHERE kilos > 50), max(CASE WHEN lane LIKE '%7' THEN kilos END) FROM scans GROUP BY hub;

-- name: many_distinct  weight: 1  waits: barrier  kind: total
SELECT channel, count(DISTINCT area), count(DISTINCT screen), count(DISTINCT ip) FROM requests GROUP BY channel;

-- name: one_correlation  weight: 1  waits: barrier  kind: total
/* Long fractions are compared to 12 digits. */ SELECT corr(kilos, items), covar_pop(dock, belt), regr_slope(items, tries), stddev(kilos) FROM scans;

-- name: deviations  weight: 1  waits: barrier  kind: total
/* Long fractions are compared to 12 digits. */ SELECT count(*), max(s) FROM (SELECT stddev(kilos) AS s FROM scans GROUP BY cage) AS g;

-- name: subtotals  weight: 1  waits: barrier  kind: total
SELECT hub, tries, sum(items), count(*) FROM scans GROUP BY CUBE (hub, tries);

-- name: money  weight: 1  waits: barrier  kind: total
SELECT service, sum(fee * 1.19), min(round(fee * 0.9, 1)), sum(fee * fee) FROM parcels GROUP BY service;

-- name: histogram  weight: 1  waits: barrier  kind: total
SELECT floor(kilos / 5), count(*), sum(parcel % 7) FROM scans GROUP BY 1;

-- name: quartiles  weight: 1  waits: barrier  kind: total
SELECT hub, percentile_disc(0.25) WITHIN GROUP (ORDER BY kilos), percentile_disc(0.75) WITHIN GROUP (ORDER BY kilos) FROM scans GROUP BY hub;

-- name: commonest  weight: 1  waits: barrier  kind: total
SELECT count(*), sum(n) FROM (SELECT DISTINCT ON (dock) dock, n FROM (SELECT dock, cage, count(*) AS n FROM scans GROUP BY 1, 2) AS c ORDER BY dock, n DESC) AS d;

-- name: gaps  weight: 1  waits: barrier  kind: window
SELECT count(*), sum(g) FROM (SELECT parcel - lag(parcel) OVER (PARTITION BY cage ORDER BY parcel) AS g FROM scans) AS w;

-- name: running  weight: 1  waits: barrier  kind: window
SELECT max(r) FROM (SELECT sum(items) OVER (PARTITION BY hub ORDER BY parcel ROWS BETWEEN 9 PRECEDING AND CURRENT ROW) AS r FROM scans) AS w;

-- name: shares  weight: 1  waits: barrier  kind: window
SELECT count(*) FROM (SELECT items, max(items + tries) OVER (PARTITION BY cage) AS m FROM scans) AS w WHERE items + 5 = m;

-- name: deep_page  weight: 1  waits: barrier  kind: window
SELECT parcel, kilos FROM scans ORDER BY kilos, parcel LIMIT 10 OFFSET 500000;

-- name: above_usual  weight: 1  waits: barrier  kind: subquery
SELECT count(*) FROM scans s WHERE items > (SELECT avg(items) FROM scans o WHERE o.cage = s.cage);

-- name: nested  weight: 1  waits: barrier  kind: subquery
SELECT count(*) FROM cages c WHERE EXISTS (SELECT 1 FROM scans s WHERE s.cage = c.cage AND s.kilos > c.tare AND s.items > (SELECT count(*) FROM docks d WHERE d.dock < s.dock AND d.height > 90));

-- name: either_list  weight: 1  waits: barrier  kind: subquery
SELECT count(*) FROM scans WHERE cage IN (SELECT cage FROM cages WHERE tare < 10) OR dock IN (SELECT dock FROM docks WHERE height > 90);

-- name: looked_up  weight: 1  waits: barrier  kind: subquery
SELECT count(m), max(m) FROM (SELECT (SELECT maker FROM cages c WHERE c.cage = s.cage) AS m FROM scans s) AS l;

-- name: both_sets  weight: 1  waits: barrier  kind: subquery
SELECT count(*) FROM (SELECT parcel FROM scans WHERE tries < 3 INTERSECT SELECT parcel FROM parcels WHERE litres < 50) AS i;

-- name: cast_key  weight: 1  waits: barrier  kind: join
SELECT count(*), sum(s.items) FROM scans s JOIN cages c ON CAST(substring(c.label FROM 3) AS INTEGER) = s.cage;

-- name: all_cages  weight: 1  waits: barrier  kind: join
SELECT count(*), count(c.cage), count(s.cage) FROM scans s FULL JOIN cages c ON c.cage = s.cage;

-- name: bands  weight: 1  waits: barrier  kind: join
SELECT count(*), sum(d.dock) FROM scans s JOIN docks d ON s.kilos BETWEEN d.height AND d.height + 0.5;

-- name: same_page  weight: 1  waits: barrier  kind: join
SELECT count(*) FROM (SELECT DISTINCT url FROM requests WHERE site < 5) AS a JOIN requests b ON b.came_from = a.url;
