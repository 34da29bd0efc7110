pg_dump $URL -t trips | grep north
# A whole schema comes back from its dump. The view must survive a rename of what it reads, and a new column there.
psql -q -v ON_ERROR_STOP=1 $URL <<'END'
CREATE SCHEMA dumped; SET search_path = dumped;
CREATE TABLE "Legs" (id int NOT NULL, tags text[], note varchar(9) DEFAULT 'none'); CREATE INDEX ON "Legs" (note, id);
INSERT INTO "Legs" VALUES (1, '{a,"b c"}', E'x\ty'); COMMENT ON COLUMN "Legs".id IS 'it''s the key'; GRANT INSERT ON "Legs" TO writer;
CREATE VIEW z AS SELECT * FROM "Legs"; CREATE VIEW a AS SELECT l.note, z.id FROM z, "Legs" l;
ALTER TABLE "Legs" RENAME note TO remark; ALTER TABLE "Legs" ADD later date; ALTER TABLE "Legs" RENAME TO legs;
END
show() { psql -X $URL -c '\d+ dumped.legs' -c '\dp dumped.*' -c 'TABLE dumped.legs' -c 'TABLE dumped.z' -c 'TABLE dumped.a'; }
before=$(show)
dump=$(pg_dump $URL -n dumped)
psql -q $URL -c 'DROP SCHEMA dumped CASCADE'
psql -q -v ON_ERROR_STOP=1 $URL <<<"$dump"
diff <(echo "$before") <(echo "$(show)")
psql -q $URL -c 'DROP SCHEMA dumped CASCADE'
[[ $(pg_dump $URL) != *system* ]]
