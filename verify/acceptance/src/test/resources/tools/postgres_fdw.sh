psql $HUB -c "BEGIN; CREATE EXTENSION IF NOT EXISTS postgres_fdw; CREATE SCHEMA far;
  CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '$PORT', dbname 'tideline');
  CREATE USER MAPPING FOR current_user SERVER far OPTIONS (user 'tideline');
  IMPORT FOREIGN SCHEMA public LIMIT TO (trips) FROM SERVER far INTO far; SELECT count(*) FROM far.trips; ROLLBACK"
