-- Joins of 5 to 17 tables. Every third is held out: do not read its plan to gain speed.

-- name: j01_of_5  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title)
FROM papers p, fundings m, kinds mk, paper_facts f, fact_types ft
WHERE m.paper_id = p.id AND mk.id = m.kind_id AND f.paper_id = p.id AND ft.id = f.type_id
  AND mk.name = 'cor' AND ft.name = 'berdal' AND m.note LIKE '%[ber]%' AND m.note NOT LIKE '(202%';

-- name: j02_of_5  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(u.name)
FROM papers p, paper_topics pt, topics t, fundings m, funders u
WHERE pt.paper_id = p.id AND t.id = pt.topic_id AND m.paper_id = p.id AND u.id = m.funder_id
  AND t.name = 'el' AND u.country = '[dal]';

-- name: j03_of_5  weight: 1  waits: barrier  kind: held_out
SELECT count(*), min(p.title), min(n.name)
FROM papers p, authorships a, people n, paper_topics pt, topics t
WHERE a.paper_id = p.id AND n.id = a.person_id AND pt.paper_id = p.id AND t.id = pt.topic_id
  AND t.name LIKE '%marnov%' AND n.name LIKE 'dal%' AND p.published > 2010;

-- name: j04_of_7  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(n.name), min(u.name)
FROM papers p, authorships a, people n, paper_topics pt, topics t, fundings m, funders u
WHERE a.paper_id = p.id AND n.id = a.person_id AND pt.paper_id = p.id AND t.id = pt.topic_id AND m.paper_id = p.id AND u.id = m.funder_id
  AND t.name = 'hal' AND n.name LIKE '%ostel%';

-- name: j05_of_7  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(u.name)
FROM papers p, authorships a, roles r, fundings m, funders u, kinds mk, kinds k
WHERE a.paper_id = p.id AND r.id = a.role_id AND m.paper_id = p.id AND u.id = m.funder_id AND mk.id = m.kind_id AND k.id = p.kind_id
  AND a.note LIKE '%gor%' AND r.name = 'ber' AND u.country = '[fin]' AND p.published > 2005 AND k.name <> 'dal';

-- name: j06_of_7  weight: 1  waits: barrier  kind: held_out
SELECT count(*), min(p.title), min(n.name), min(u.name)
FROM papers p, authorships a, people n, aliases al, roles r, fundings m, funders u
WHERE a.paper_id = p.id AND n.id = a.person_id AND al.person_id = n.id AND r.id = a.role_id AND m.paper_id = p.id AND u.id = m.funder_id
  AND u.country = '[an]' AND r.name = 'kel';

-- name: j07_of_8  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(n.name), min(u.name)
FROM papers p, authorships a, people n, aliases al, paper_topics pt, topics t, fundings m, funders u
WHERE a.paper_id = p.id AND n.id = a.person_id AND al.person_id = n.id AND pt.paper_id = p.id AND t.id = pt.topic_id AND m.paper_id = p.id
  AND u.id = m.funder_id
  AND t.name = 'jun' AND u.country = '[an]';

-- name: j08_of_8  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(n.name)
FROM papers p, authorships a, people n, aliases al, person_facts nf, fact_types nt, citations c, kinds ck
WHERE a.paper_id = p.id AND n.id = a.person_id AND al.person_id = n.id AND nf.person_id = n.id AND nt.id = nf.type_id AND c.citing_id = p.id
  AND ck.id = c.kind_id
  AND nt.name = 'dallor' AND nf.fact LIKE 'ber%' AND ck.name IN ('el', 'fin') AND al.name LIKE '%a%'
  AND (n.gender = 'm' OR n.gender = 'f' AND n.name LIKE 'b%') AND p.published BETWEEN 1980 AND 2015;

-- name: j09_of_8  weight: 1  waits: barrier  kind: held_out
SELECT count(*), min(p.title), min(g.fact)
FROM papers p, paper_facts f, fact_types ft, paper_facts g, fact_types gt, paper_topics pt, topics t, kinds k
WHERE f.paper_id = p.id AND ft.id = f.type_id AND g.paper_id = p.id AND gt.id = g.type_id AND pt.paper_id = p.id AND t.id = pt.topic_id AND k.id = p.kind_id
  AND ft.name = 'cor' AND f.fact IN ('cor: an', 'cor: dal', 'cor: is') AND gt.name = 'pel' AND g.fact > 'pel: g' AND t.name IN ('fin', 'berel', 'corcor')
  AND k.name = 'an' AND p.published > 2010;

-- name: j10_of_9  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(u.name)
FROM papers p, paper_facts f, fact_types ft, paper_topics pt, topics t, fundings m, funders u, kinds mk, kinds k
WHERE f.paper_id = p.id AND ft.id = f.type_id AND pt.paper_id = p.id AND t.id = pt.topic_id AND m.paper_id = p.id AND u.id = m.funder_id
  AND mk.id = m.kind_id AND k.id = p.kind_id
  AND ft.name = 'el' AND f.fact LIKE 'el: ber%' AND u.country = '[an]' AND m.note LIKE '(200%' AND k.name IN ('an', 'ber');

-- name: j11_of_9  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(n.name), min(g.fact)
FROM papers p, authorships a, people n, paper_facts f, fact_types ft, paper_facts g, fact_types gt, paper_topics pt, topics t
WHERE a.paper_id = p.id AND n.id = a.person_id AND f.paper_id = p.id AND ft.id = f.type_id AND g.paper_id = p.id AND gt.id = g.type_id
  AND pt.paper_id = p.id AND t.id = pt.topic_id
  AND a.note IN ('(ber)', '(dal)', '(hal)') AND n.gender = 'm' AND ft.name = 'dal' AND f.fact = 'dal: cor' AND gt.name = 'beran'
  AND t.name IN ('gor', 'mar', 'berfin', 'coris');

-- name: j12_of_10  weight: 1  waits: barrier  kind: held_out
SELECT count(*), min(p.title), min(n.name), min(u.name)
FROM papers p, authorships a, people n, aliases al, roles r, paper_facts f, fact_types ft, fundings m, funders u, kinds k
WHERE a.paper_id = p.id AND n.id = a.person_id AND al.person_id = n.id AND r.id = a.role_id AND f.paper_id = p.id AND ft.id = f.type_id
  AND m.paper_id = p.id AND u.id = m.funder_id AND k.id = p.kind_id
  AND a.note LIKE '(cor%' AND n.gender = 'f' AND n.name LIKE '%an%' AND r.name = 'ber' AND ft.name = 'fin' AND f.fact LIKE '%: dal%' AND u.country = '[an]'
  AND p.published > 2000;

-- name: j13_of_11  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(n.name), min(u.name)
FROM papers p, authorships a, people n, aliases al, roles r, paper_facts f, fact_types ft, fundings m, funders u, paper_topics pt, topics t
WHERE a.paper_id = p.id AND n.id = a.person_id AND al.person_id = n.id AND r.id = a.role_id AND f.paper_id = p.id AND ft.id = f.type_id
  AND m.paper_id = p.id AND u.id = m.funder_id AND pt.paper_id = p.id AND t.id = pt.topic_id
  AND n.gender = 'f' AND r.name = 'ber' AND a.note IS NOT NULL AND ft.name = 'gor' AND (f.fact LIKE '%el' OR f.fact LIKE '%is') AND u.country = '[ber]'
  AND t.name IN ('lor', 'berber', 'dalel') AND p.published > 2010;

-- name: j14_of_11  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(u.name), min(g.fact)
FROM papers p, paper_facts f, fact_types ft, paper_facts g, fact_types gt, paper_topics pt, topics t, fundings m, funders u, kinds mk, kinds k
WHERE f.paper_id = p.id AND ft.id = f.type_id AND g.paper_id = p.id AND gt.id = g.type_id AND pt.paper_id = p.id AND t.id = pt.topic_id
  AND m.paper_id = p.id AND u.id = m.funder_id AND mk.id = m.kind_id AND k.id = p.kind_id
  AND ft.name = 'ber' AND f.fact IN ('ber: ber', 'ber: el', 'ber: hal') AND gt.name = 'mar' AND g.fact < 'mar: d' AND t.name IN ('dal', 'is', 'nov')
  AND u.country <> '[an]' AND m.note NOT LIKE '%[ber]%' AND k.name IN ('an', 'cor') AND p.published > 2005;

-- name: j15_of_12  weight: 1  waits: barrier  kind: held_out
SELECT count(*), min(p.title), min(u.name), min(p2.title)
FROM papers p, citations c, kinds ck, papers p2, kinds k, kinds k2, fundings m, funders u, fundings m2, funders u2, paper_facts f2, fact_types ft2
WHERE c.citing_id = p.id AND ck.id = c.kind_id AND p2.id = c.cited_id AND k.id = p.kind_id AND k2.id = p2.kind_id AND m.paper_id = p.id
  AND u.id = m.funder_id AND m2.paper_id = p2.id AND u2.id = m2.funder_id AND f2.paper_id = p2.id AND ft2.id = f2.type_id
  AND ck.name IN ('dal', 'el') AND k.name = 'an' AND k2.name = 'ber' AND u.country = '[cor]' AND ft2.name = 'kel' AND f2.fact < 'kel: c'
  AND p2.published BETWEEN 2000 AND 2010;

-- name: j16_of_13  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(n.name), min(u.name), min(g.fact)
FROM papers p, authorships a, people n, roles r, paper_facts f, fact_types ft, paper_facts g, fact_types gt, paper_topics pt, topics t, fundings m,
  funders u, kinds k
WHERE a.paper_id = p.id AND n.id = a.person_id AND r.id = a.role_id AND f.paper_id = p.id AND ft.id = f.type_id AND g.paper_id = p.id AND gt.id = g.type_id
  AND pt.paper_id = p.id AND t.id = pt.topic_id AND m.paper_id = p.id AND u.id = m.funder_id AND k.id = p.kind_id
  AND a.note LIKE '%(el%' AND n.name LIKE '%, ber%' AND ft.name = 'hal' AND gt.name = 'bercor' AND t.name LIKE 'ber%' AND u.name LIKE 'cor%'
  AND k.name = 'an';

-- name: j17_of_14  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(u.name), min(p2.title)
FROM papers p, citations c, kinds ck, papers p2, kinds k, kinds k2, fundings m, funders u, fundings m2, funders u2, paper_facts f, fact_types ft,
  paper_facts f2, fact_types ft2
WHERE c.citing_id = p.id AND ck.id = c.kind_id AND p2.id = c.cited_id AND k.id = p.kind_id AND k2.id = p2.kind_id AND m.paper_id = p.id
  AND u.id = m.funder_id AND m2.paper_id = p2.id AND u2.id = m2.funder_id AND f.paper_id = p.id AND ft.id = f.type_id AND f2.paper_id = p2.id
  AND ft2.id = f2.type_id
  AND ck.name LIKE '%or' AND k.name IN ('an', 'ber') AND k2.name IN ('an', 'ber') AND u.country <> '[an]' AND u2.country = '[el]' AND ft.name = 'nov'
  AND ft2.name = 'nov' AND f2.fact < 'nov: cor' AND p2.published > 2000;

-- name: j18_of_15  weight: 1  waits: barrier  kind: held_out
SELECT count(*), min(p.title), min(n.name), min(u.name), min(g.fact)
FROM papers p, authorships a, people n, roles r, paper_facts f, fact_types ft, paper_facts g, fact_types gt, paper_topics pt, topics t, fundings m,
  funders u, kinds mk, citations c, kinds ck
WHERE a.paper_id = p.id AND n.id = a.person_id AND r.id = a.role_id AND f.paper_id = p.id AND ft.id = f.type_id AND g.paper_id = p.id AND gt.id = g.type_id
  AND pt.paper_id = p.id AND t.id = pt.topic_id AND m.paper_id = p.id AND u.id = m.funder_id AND mk.id = m.kind_id AND c.citing_id = p.id
  AND ck.id = c.kind_id
  AND a.note = '(cor)' AND n.gender = 'm' AND ft.name = 'is' AND f.fact LIKE '%ber%' AND gt.name = 'corel' AND t.name IN ('kel', 'ost', 'berhal')
  AND u.country = '[ber]' AND mk.name <> 'an' AND ck.name = 'dal';

-- name: j19_of_17  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(n.name), min(u.name)
FROM papers p, authorships a, people n, roles r, aliases al, person_facts nf, fact_types nt, paper_facts f, fact_types ft, paper_topics pt, topics t,
  fundings m, funders u, kinds mk, citations c, kinds ck, kinds k
WHERE a.paper_id = p.id AND n.id = a.person_id AND r.id = a.role_id AND al.person_id = n.id AND nf.person_id = n.id AND nt.id = nf.type_id
  AND f.paper_id = p.id AND ft.id = f.type_id AND pt.paper_id = p.id AND t.id = pt.topic_id AND m.paper_id = p.id AND u.id = m.funder_id
  AND mk.id = m.kind_id AND c.citing_id = p.id AND ck.id = c.kind_id AND k.id = p.kind_id
  AND a.note IN ('(el)', '(fin)') AND n.gender = 'f' AND n.name LIKE '%an%' AND r.name = 'ber' AND nt.name = 'dalis' AND ft.name = 'jun'
  AND f.fact LIKE 'jun: %l' AND t.name = 'pel' AND u.country = '[an]' AND mk.name = 'cor' AND ck.name = 'ber' AND k.name = 'an'
  AND p.published BETWEEN 2012 AND 2024;

-- name: j20_of_17  weight: 1  waits: barrier  kind: studied
SELECT count(*), min(p.title), min(n.name), min(u.name), min(p2.title)
FROM papers p, authorships a, people n, roles r, paper_facts f, fact_types ft, paper_topics pt, topics t, fundings m, funders u, citations c, kinds ck,
  papers p2, kinds k2, fundings m2, funders u2, kinds k
WHERE a.paper_id = p.id AND n.id = a.person_id AND r.id = a.role_id AND f.paper_id = p.id AND ft.id = f.type_id AND pt.paper_id = p.id
  AND t.id = pt.topic_id AND m.paper_id = p.id AND u.id = m.funder_id AND c.citing_id = p.id AND ck.id = c.kind_id AND p2.id = c.cited_id
  AND k2.id = p2.kind_id AND m2.paper_id = p2.id AND u2.id = m2.funder_id AND k.id = p.kind_id
  AND a.note LIKE '(berd%' AND r.name = 'an' AND n.name LIKE 'c%' AND ft.name = 'berel' AND t.name LIKE '%hal' AND u.country = '[cor]' AND ck.name = 'cor'
  AND k2.name <> 'an' AND u2.country IN ('[an]', '[ber]') AND p2.title LIKE '%mar%';
