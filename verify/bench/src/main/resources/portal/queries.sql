-- Top-N groupings and text searches on a wide table, and then groupings and joins of whole tables.

-- name: all_rows  weight: 1  waits: barrier  kind: wide
SELECT count(*) FROM requests;

-- name: campaign_rows  weight: 1  waits: barrier  kind: wide
SELECT count(*) FROM requests WHERE campaign <> 0;

-- name: plain_totals  weight: 1  waits: barrier  kind: wide
/* Long fractions are compared to 12 digits. */ SELECT sum(campaign), count(*), avg(screen) FROM requests;

-- name: wide_total  weight: 1  waits: barrier  kind: wide
SELECT sum(account) FROM requests;

-- name: accounts  weight: 1  waits: barrier  kind: wide
SELECT count(DISTINCT account) FROM requests;

-- name: term_count  weight: 1  waits: barrier  kind: wide
SELECT count(DISTINCT terms) FROM requests;

-- name: date_span  weight: 1  waits: barrier  kind: wide
SELECT min(seen_on), max(seen_on) FROM requests;

-- name: campaigns  weight: 1  waits: barrier  kind: wide
SELECT campaign, count(*) AS n FROM requests WHERE campaign <> 0 GROUP BY campaign ORDER BY n DESC, campaign;

-- name: area_accounts  weight: 1  waits: barrier  kind: wide
SELECT area, count(DISTINCT account) AS n FROM requests GROUP BY area ORDER BY n DESC, area LIMIT 10;

-- name: area_mixed  weight: 1  waits: barrier  kind: wide
/* Long fractions are compared to 12 digits. */ SELECT area, sum(campaign), count(*) AS n, avg(screen), count(DISTINCT account) FROM requests
GROUP BY area ORDER BY n DESC, area LIMIT 10;

-- name: handsets  weight: 1  waits: barrier  kind: wide
SELECT handset, count(DISTINCT account) AS n FROM requests WHERE handset <> '' GROUP BY handset ORDER BY n DESC, handset LIMIT 10;

-- name: top_terms  weight: 1  waits: barrier  kind: wide
SELECT engine, terms, count(*) AS n FROM requests WHERE terms <> '' GROUP BY engine, terms ORDER BY n DESC, engine, terms LIMIT 10;

-- name: term_accounts  weight: 1  waits: barrier  kind: wide
SELECT terms, count(DISTINCT account) AS n FROM requests WHERE terms <> '' GROUP BY terms ORDER BY n DESC, terms LIMIT 10;

-- name: top_accounts  weight: 1  waits: barrier  kind: wide
SELECT account, count(*) AS n FROM requests GROUP BY account ORDER BY n DESC, account LIMIT 10;

-- name: account_minutes  weight: 1  waits: barrier  kind: wide
SELECT account, extract(minute FROM seen_at) AS m, terms, count(*) AS n FROM requests GROUP BY account, m, terms ORDER BY n DESC, account, m, terms LIMIT 10;

-- name: one_account  weight: 1  waits: barrier  kind: wide
SELECT account FROM requests WHERE account = 1234567890123456789;

-- name: url_search  weight: 1  waits: barrier  kind: wide
SELECT count(*) FROM requests WHERE url LIKE '%kamo%';

-- name: url_terms  weight: 1  waits: barrier  kind: wide
SELECT terms, min(url), count(*) AS n FROM requests WHERE url LIKE '%kamo%' AND terms <> '' GROUP BY terms ORDER BY n DESC, terms LIMIT 10;

-- name: heading_terms  weight: 1  waits: barrier  kind: wide
SELECT terms, min(url), min(heading), count(*) AS n, count(DISTINCT account) FROM requests
WHERE heading LIKE '%ста ri%' AND url NOT LIKE '%.mo%' AND terms <> '' GROUP BY terms ORDER BY n DESC, terms LIMIT 10;

-- name: first_rows  weight: 1  waits: barrier  kind: wide
SELECT * FROM requests WHERE url LIKE '%kamo%' ORDER BY seen_at, request_id LIMIT 10;

-- name: first_terms  weight: 1  waits: barrier  kind: wide
SELECT terms FROM requests WHERE terms <> '' ORDER BY seen_at, terms LIMIT 10;

-- name: url_lengths  weight: 1  waits: barrier  kind: wide
/* Long fractions are compared to 12 digits. */ SELECT site, avg(length(url)) AS usual, count(*) FROM requests WHERE url <> ''
GROUP BY site HAVING count(*) > 10000 ORDER BY usual DESC, site LIMIT 25;

-- name: shifted_sums  weight: 1  waits: barrier  kind: wide
SELECT sum(screen + 1), sum(screen + 2), sum(screen + 3), sum(screen + 4), sum(screen + 5), sum(screen + 6),
sum(screen + 7), sum(screen + 8), sum(screen + 9), sum(screen + 10), sum(screen + 11), sum(screen + 12),
sum(screen + 13), sum(screen + 14), sum(screen + 15), sum(screen + 16), sum(screen + 17), sum(screen + 18),
sum(screen + 19), sum(screen + 20), sum(screen + 21), sum(screen + 22), sum(screen + 23), sum(screen + 24) FROM requests;

-- name: engine_ips  weight: 1  waits: barrier  kind: wide
/* Long fractions are compared to 12 digits. */ SELECT engine, ip, count(*) AS n, sum(is_reload), avg(screen) FROM requests WHERE terms <> ''
GROUP BY engine, ip ORDER BY n DESC, engine, ip LIMIT 10;

-- name: unique_pairs  weight: 1  waits: barrier  kind: wide
/* Long fractions are compared to 12 digits. */ SELECT request_id, ip, count(*) AS n, sum(is_reload), avg(screen) FROM requests
GROUP BY request_id, ip ORDER BY n DESC, request_id, ip LIMIT 10;

-- name: top_urls  weight: 1  waits: barrier  kind: wide
SELECT url, count(*) AS n FROM requests GROUP BY url ORDER BY n DESC, url LIMIT 10;

-- name: derived_keys  weight: 1  waits: barrier  kind: wide
SELECT ip, ip - 1, ip - 2, count(*) AS n FROM requests GROUP BY ip, ip - 1, ip - 2 ORDER BY n DESC, ip LIMIT 10;

-- name: site_urls  weight: 1  waits: barrier  kind: wide
SELECT url, count(*) AS n FROM requests WHERE site = 3 AND seen_on BETWEEN DATE '2026-03-02' AND DATE '2026-03-29' AND is_reload = 0 AND url <> ''
GROUP BY url ORDER BY n DESC, url LIMIT 10;

-- name: site_paths  weight: 1  waits: barrier  kind: wide
SELECT channel, engine, CASE WHEN engine = 0 AND campaign = 0 THEN came_from ELSE '' END AS origin, url, count(*) AS n FROM requests
WHERE site = 3 AND seen_on BETWEEN DATE '2026-03-02' AND DATE '2026-03-29' GROUP BY 1, 2, 3, 4 ORDER BY n DESC, 1, 2, 3, 4 LIMIT 10 OFFSET 1000;

-- name: site_hashes  weight: 1  waits: barrier  kind: wide
SELECT url_hash, seen_on, count(*) AS n FROM requests WHERE site = 3 AND seen_on BETWEEN DATE '2026-03-02' AND DATE '2026-03-29' AND channel IN (1, 6)
GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10 OFFSET 100;

-- name: site_minutes  weight: 1  waits: barrier  kind: wide
SELECT date_trunc('minute', seen_at) AS m, count(*) FROM requests WHERE site = 3 AND seen_on BETWEEN DATE '2026-03-02' AND DATE '2026-03-29' AND is_link = 0
GROUP BY 1 ORDER BY 1 LIMIT 10 OFFSET 1000;

-- name: by_hub  weight: 1  waits: barrier  kind: grouping
SELECT hub, sum(tries) FROM scans GROUP BY hub;

-- name: by_hub_and_lane  weight: 1  waits: barrier  kind: grouping
SELECT hub, lane, sum(tries) FROM scans GROUP BY hub, lane;

-- name: by_label  weight: 1  waits: barrier  kind: grouping
/* Long fractions are compared to 12 digits. */ SELECT count(*), max(t), max(k) FROM (SELECT label, sum(tries) AS t, avg(kilos) AS k FROM scans GROUP BY label) AS g;

-- name: by_dock  weight: 1  waits: barrier  kind: grouping
/* Compared row by row. */ SELECT dock, avg(tries), avg(items), avg(kilos) FROM scans GROUP BY dock;

-- name: by_cage  weight: 1  waits: barrier  kind: grouping
SELECT cage, sum(tries), sum(items), SUM(kilos) FROM scans GROUP BY cage;

-- name: medians  weight: 1  waits: barrier  kind: grouping
/* Long fractions are compared to 12 digits. */ SELECT count(*), max(m), max(s) FROM (SELECT dock, belt, percentile_disc(0.5) WITHIN GROUP (ORDER BY kilos) AS m, stddev(kilos) AS s FROM scans GROUP BY dock, belt) AS g;

-- name: spreads  weight: 1  waits: barrier  kind: grouping
SELECT count(*), sum(d) FROM (SELECT label, max(tries) - min(items) AS d FROM scans GROUP BY label) AS g;

-- name: two_heaviest  weight: 1  waits: barrier  kind: grouping
SELECT count(*), SUM(kilos) FROM (SELECT kilos, row_number() OVER (PARTITION BY cage ORDER BY kilos DESC) AS place FROM scans) AS g WHERE place <= 2;

-- name: correlations  weight: 1  waits: barrier  kind: grouping
/* Long fractions are compared to 12 digits. */ SELECT count(*), max(r) FROM (SELECT lane, dock, corr(tries, items) AS r FROM scans GROUP BY lane, dock) AS g;

-- name: six_keys  weight: 1  waits: barrier  kind: grouping
SELECT count(*), max(n), min(k) FROM (SELECT sum(kilos) AS k, count(*) AS n FROM scans GROUP BY hub, lane, label, dock, belt, cage) AS g;

-- name: join_docks  weight: 1  waits: barrier  kind: join
SELECT count(*), SUM(kilos), SUM(height), max(dock_name) FROM scans JOIN docks USING (dock);

-- name: join_cages  weight: 1  waits: barrier  kind: join
SELECT maker, count(*), SUM(kilos), SUM(tare) FROM scans JOIN cages USING (cage) GROUP BY maker;

-- name: left_cages  weight: 1  waits: barrier  kind: join
SELECT count(*), count(maker), SUM(tare) FROM scans LEFT JOIN cages USING (cage);

-- name: join_labels  weight: 1  waits: barrier  kind: join
SELECT count(*), SUM(kilos), SUM(tare) FROM scans JOIN cages USING (label);

-- name: join_parcels  weight: 1  waits: barrier  kind: join
SELECT service, count(*), SUM(kilos), SUM(litres) FROM scans JOIN parcels USING (parcel) GROUP BY service;

-- name: missing_parcels  weight: 1  waits: barrier  kind: join
SELECT count(*), sum(fee) FROM parcels WHERE parcel NOT IN (SELECT parcel FROM scans WHERE tries = 1);

-- name: rows_out  weight: 1  waits: barrier  kind: join
SELECT parcel, label, kilos, dock_name FROM scans JOIN docks USING (dock) WHERE belt < 5;
