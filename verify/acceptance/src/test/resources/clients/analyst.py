"""An analyst's day in psycopg, SQLAlchemy and pandas. Takes a URL, and a query that gives 1, 2, 3 and never becomes final."""
import datetime
import decimal
import itertools
import sys
import warnings

import pandas
import psycopg
import psycopg2
import sqlalchemy

warnings.filterwarnings("ignore", "pandas only supports SQLAlchemy")
url, endless = sys.argv[1:]
engine = sqlalchemy.create_engine(url)

for connection in psycopg.connect(url), psycopg2.connect(url), engine:
    frame = pandas.read_sql("SELECT * FROM parcels WHERE id < %(n)s ORDER BY id", connection, params={"n": 3})
    assert frame.id.tolist() == [1, 2] and frame.label[0] == 'é, "x"' and frame.price[0] == 3.5, frame
    assert frame.seen[0] == pandas.Timestamp("2026-01-02 03:04:05.678901") and frame.seen.isna()[1], frame
    assert frame.wait[0] == pandas.Timedelta(days=1) and frame.due[0] == datetime.date(1969, 12, 1), frame

written = pandas.DataFrame({"n": [1, 2], "Text": ["a", None], "at": pandas.to_datetime(["2026-03-01", None])})
written.to_sql("from_pandas", engine, index=False)
read = pandas.read_sql_table("from_pandas", engine).sort_values("n", ignore_index=True)
pandas.testing.assert_frame_equal(read, written)
moment = datetime.datetime(2026, 6, 1, 12, 0, 0, 1, datetime.timezone(datetime.timedelta(hours=5, minutes=30)))
zoned = pandas.DataFrame({"at": pandas.to_datetime([moment], utc=True)})
zoned.to_sql("zoned_from_pandas", engine, index=False)
pandas.testing.assert_frame_equal(pandas.read_sql_table("zoned_from_pandas", engine), zoned)
for attempt in range(2):
    with engine.begin() as connection:
        connection.exec_driver_sql("SET LOCAL tideline.load_id = 'frame'")
        written.to_sql("from_pandas_once", connection, index=False, if_exists="append")
assert len(pandas.read_sql_table("from_pandas_once", engine)) == len(written)
inspector = sqlalchemy.inspect(engine)
assert "parcels" in inspector.get_table_names() and "labels" in inspector.get_view_names()
assert str(inspector.get_columns("parcels")[3]["type"]) == "NUMERIC(12, 3)"

with psycopg.connect(url) as connection:
    price = connection.execute("SELECT price FROM parcels WHERE id = %s", [1], binary=True).fetchone()
    assert price == (decimal.Decimal("3.500"),), price

with psycopg.connect(url, options="-c TimeZone=Europe/Berlin") as connection:
    for binary in False, True:
        row = connection.execute("SELECT %t, %b, %s::text", [moment] * 3, binary=binary).fetchone()
        assert row == (moment, moment, "2026-06-01 08:30:00.000001+02"), row

# Rows come early, or these would fail.
connection = psycopg.connect(url, autocommit=True)
rows = connection.cursor().stream(endless)
assert list(itertools.islice(rows, 3)) == [(1,), (2,), (3,)]
connection.cancel()
try:
    next(rows)
    sys.exit("a cancelled query ended as if it were final")
except psycopg.errors.QueryCanceled:
    pass

with psycopg2.connect(url) as connection, connection.cursor("early") as cursor:
    cursor.itersize = 1
    cursor.execute(endless)
    assert list(itertools.islice(cursor, 3)) == [(1,), (2,), (3,)]

with engine.connect().execution_options(stream_results=True, max_row_buffer=1) as connection:
    assert next(pandas.read_sql_query(endless, connection, chunksize=2)).x.tolist() == [1, 2]

print("ok")
