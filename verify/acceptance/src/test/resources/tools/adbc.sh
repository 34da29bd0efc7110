$TOOL/bin/python - <<'END'
import os, adbc_driver_postgresql.dbapi as adbc
with adbc.connect(os.environ["URL"]) as connection, connection.cursor() as cursor:
    cursor.execute("SELECT * FROM trips")
    assert cursor.adbc_ingest("arrow", cursor.fetch_arrow_table(), mode="replace") == 2
END
