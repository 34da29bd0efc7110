create schema if not exists "marts";
begin;
create table "tideline"."marts"."m__dbt_tmp" as (select id, charge from "tideline"."public"."trips");
alter table "tideline"."marts"."m__dbt_tmp" rename to "m";
create view "tideline"."marts"."mv__dbt_tmp" as (select * from "tideline"."marts"."m");
alter table "tideline"."marts"."mv__dbt_tmp" rename to "mv";
comment on table "tideline"."marts"."m" is $dbt_comment_literal_block$A model$dbt_comment_literal_block$;
commit;
drop table if exists "tideline"."marts"."m__dbt_backup" cascade;

select tablename as name, schemaname as schema, 'table' as type from pg_tables where schemaname ilike 'marts'
union all select viewname, schemaname, 'view' from pg_views where schemaname ilike 'marts'
union all select matviewname, schemaname, 'materialized_view' from pg_matviews where schemaname ilike 'marts'
union all select proname, ns.nspname, 'function' from pg_proc join pg_namespace as ns on pronamespace = ns.oid where ns.nspname ilike 'marts'
order by 1;

select distinct rn.nspname, r.relname, dn.nspname, d.relname
from pg_class d join pg_namespace dn on dn.oid = d.relnamespace join pg_rewrite w on w.ev_class = d.oid
    join pg_depend e on e.objid = w.oid and e.classid = 'pg_rewrite'::regclass
    join pg_class r on r.oid = e.refobjid join pg_namespace rn on rn.oid = r.relnamespace
where d.relkind in ('m', 'v') and d.oid != r.oid and dn.nspname = 'marts' and rn.nspname not like 'pg\_%';

begin;
create temporary table "m__dbt_tmp1" as (select id, 2 * charge as charge from "tideline"."public"."trips" where id = 1);
select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale
from "tideline".INFORMATION_SCHEMA.columns where table_name = 'm' and table_schema = 'marts' order by ordinal_position;
delete from "tideline"."marts"."m" where (id) in (select (id) from "m__dbt_tmp1");
insert into "tideline"."marts"."m" ("id", "charge") (select "id", "charge" from "m__dbt_tmp1");
commit;
select count(*), sum(charge) from marts.mv;
drop schema if exists "marts" cascade;
