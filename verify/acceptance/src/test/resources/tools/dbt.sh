# The kinds of statement that dbt-postgres sends to build a table, a view of it, and an incremental model.
diff - <(psql -qAt -v ON_ERROR_STOP=1 $URL -f "$(dirname "$0")/dbt.sql") <<'END'
m|marts|table
mv|marts|view
marts|m|marts|mv
id|bigint||64|0
charge|numeric||10|2
2|39.00
END
