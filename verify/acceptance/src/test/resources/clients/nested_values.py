"""Sends arrays, JSON and the small types through psycopg, in text and in binary. Prints "ok"."""

import datetime
import decimal
import sys
import uuid

import psycopg
from psycopg.types.json import Json, Jsonb

TYPES = ["uuid", "time", "bytea", "int8[]", "text[]", "numeric[]", "uuid[]", "json", "jsonb"]
DOCUMENT = {"to": {"city": "Zürich"}, "kg": [1.5, None, True]}
PLAIN = [
    uuid.UUID(int=2**127 + 5),
    datetime.time(23, 59, 59, 999999),
    bytes(range(256)),
    [2**40, None, -1],
    ['a,"b"', "", None, "NULL", "é\\"],
    [decimal.Decimal("1.25")],
    [uuid.UUID(int=7)],
]
SENT = PLAIN + [Json(DOCUMENT), Jsonb(DOCUMENT)]
READ = tuple(PLAIN + [DOCUMENT, DOCUMENT])

with psycopg.connect(sys.argv[1], autocommit=True) as connection:
    columns = ", ".join(f"c{n} {name.replace('numeric', 'numeric(9,2)')}" for n, name in enumerate(TYPES))
    connection.execute(f"CREATE TABLE from_python ({columns})")
    for mark in ["%s", "%t", "%b"]:
        connection.execute(f"INSERT INTO from_python VALUES ({', '.join([mark] * len(SENT))})", SENT)
        for ids, count in [([1, 3, 70000], 2), ([], 0)]:
            found = connection.execute(f"SELECT count(*) FROM scans WHERE n = ANY({mark})", [ids]).fetchone()
            assert found == (count,), (mark, ids, found)
    with connection.cursor().copy("COPY from_python FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(TYPES)
        copy.write_row(SENT)
    for binary in [False, True]:
        rows = connection.execute("SELECT * FROM from_python", binary=binary).fetchall()
        assert rows == [READ] * 4, rows
    with connection.cursor().copy("COPY from_python TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(TYPES)
        assert list(copy.rows()) == [READ] * 4
print("ok")
