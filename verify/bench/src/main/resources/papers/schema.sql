-- Some tables lie beside their papers or people, and the others have no partition key.

CREATE TABLE papers (id INTEGER, title TEXT, kind_id INTEGER, published INTEGER) PARTITION BY HASH (id) PARTITIONS 32;

CREATE TABLE authorships (paper_id INTEGER, person_id INTEGER, role_id INTEGER, note TEXT) PARTITION BY HASH (paper_id) PARTITIONS 32;

CREATE TABLE paper_facts (paper_id INTEGER, type_id INTEGER, fact TEXT);

CREATE TABLE paper_topics (paper_id INTEGER, topic_id INTEGER);

CREATE TABLE fundings (paper_id INTEGER, funder_id INTEGER, kind_id INTEGER, note TEXT);

CREATE TABLE citations (citing_id INTEGER, cited_id INTEGER, kind_id INTEGER);

CREATE TABLE people (id INTEGER, name TEXT, gender TEXT) PARTITION BY HASH (id) PARTITIONS 16;

CREATE TABLE aliases (person_id INTEGER, name TEXT) PARTITION BY HASH (person_id) PARTITIONS 16;

CREATE TABLE person_facts (person_id INTEGER, type_id INTEGER, fact TEXT);

CREATE TABLE funders (id INTEGER, name TEXT, country TEXT);

CREATE TABLE topics (id INTEGER, name TEXT);

CREATE TABLE fact_types (id INTEGER, name TEXT);

CREATE TABLE roles (id INTEGER, name TEXT);

CREATE TABLE kinds (id INTEGER, name TEXT);
