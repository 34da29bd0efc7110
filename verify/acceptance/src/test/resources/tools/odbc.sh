/usr/bin/python3 -c "import pyodbc
c = pyodbc.connect('Driver={PostgreSQL Unicode};Server=127.0.0.1;Port=$PORT;Database=tideline;Uid=tideline', autocommit=True)
assert len(c.cursor().columns('trips').fetchall()) == 4
assert [row.column_name for row in c.cursor().statistics('trips')] == ['id']
assert c.cursor().primaryKeys('trips').fetchall() == c.cursor().foreignKeys('trips').fetchall() == []"
