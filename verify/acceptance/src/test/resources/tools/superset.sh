export SUPERSET_HOME=$(mktemp -d) FLASK_APP=superset SCARF_ANALYTICS=false
export SUPERSET_CONFIG_PATH=$SUPERSET_HOME/config.py
echo 'SECRET_KEY = "only-for-tests"; WTF_CSRF_ENABLED = TALISMAN_ENABLED = RATELIMIT_ENABLED = False' > $SUPERSET_CONFIG_PATH
s=$TOOL/bin/superset; cd $SUPERSET_HOME
{ $s db upgrade && $s fab create-admin --username admin --password admin --firstname a --lastname a --email a@example.com && $s init; } > log 2>&1
$s run -h 127.0.0.1 -p $WEB_PORT >> log 2>&1 & trap "kill $!" EXIT
curl -sf --retry 30 --retry-delay 1 --retry-connrefused http://127.0.0.1:$WEB_PORT/health
python3 - <<'END'
import json, os, urllib.request as http
headers, failures = {"Content-Type": "application/json"}, []
def post(path, **body):
    try:
        return json.load(http.urlopen(http.Request("http://127.0.0.1:%s/api/v1/%s" % (os.environ["WEB_PORT"], path), json.dumps(body).encode(), headers)))
    except http.HTTPError as error:
        failures.append((path, error.read()[:100]))
headers["Authorization"] = "Bearer " + post("security/login", username="admin", password="admin", provider="db")["access_token"]
database = post("database/", database_name="d", sqlalchemy_uri=os.environ["URL"])["id"]
dataset = post("dataset/", database=database, schema="public", table_name="trips")["id"]
lab = post("sqllab/execute/", database_id=database, schema="public", sql="SELECT count(*) AS n FROM trips")
chart = post("chart/data", datasource={"id": dataset, "type": "table"}, queries=[{"columns": ["carrier"], "metrics": ["count"],
             "filters": [{"col": "booked_at", "op": "TEMPORAL_RANGE", "val": "2026-03-01 : 2026-04-01"}]}])
assert not failures, failures
assert lab["data"] == [{"n": 2}] and chart["result"][0]["data"] == [{"carrier": "north", "count": 1}]
END
