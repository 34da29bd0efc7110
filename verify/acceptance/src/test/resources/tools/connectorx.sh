$TOOL/bin/python -c "import polars; assert len(polars.read_database_uri('SELECT * FROM trips', '$URL')) == 2"
