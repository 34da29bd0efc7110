shown=$(psql -X $URL -f "$(dirname "$0")/describe.psql" 2>&1)
if grep -A2 ERROR <<<"$shown"; then exit 1; fi
[[ $shown == *'numeric(10,2)'*'"trips_id_idx" btree (id)'*'View definition'*'reader=r/tideline'* ]]
