$TOOL/bin/python - <<'END'
import os, pandas, sqlalchemy
for driver in "psycopg2", "psycopg":
    engine = sqlalchemy.create_engine(os.environ["URL"].replace("postgresql", "postgresql+" + driver))
    pandas.read_sql("SELECT * FROM trips", engine).to_sql("frame", engine, index=False, if_exists="replace")
    assert len(pandas.read_sql_table("frame", engine)) == 2
    about = sqlalchemy.inspect(engine)
    assert [str(column["type"]) for column in about.get_columns("trips")] == ["BIGINT", "TEXT", "NUMERIC(10, 2)", "TIMESTAMP"]
    assert [index["column_names"] for index in about.get_indexes("trips")] == [["id"]]
    assert "v" in about.get_view_names() and "trips" in about.get_view_definition("v")
    sqlalchemy.MetaData().reflect(engine, views=True)
END
