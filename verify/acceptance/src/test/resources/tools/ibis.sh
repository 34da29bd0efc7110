$TOOL/bin/python -I -c "import ibis; assert ibis.connect('$URL').table('trips').count().execute() == 2
assert ibis.connect('$URL').sql('SELECT carrier FROM trips WHERE id = 1').execute().carrier[0] == 'north'"
