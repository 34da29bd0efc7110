// An application in node-postgres. Takes a URL, and a query that gives 1, 2, 3 and never becomes final.
const assert = require("node:assert/strict");
const { Client, Query } = require("pg");
const Cursor = require("pg-cursor");

async function main(connectionString, endless) {
  const client = new Client({ connectionString });
  await client.connect();

  const byId = { name: "by-id", text: "SELECT id, flag, price, ratio, label, wait FROM parcels WHERE id = $1" };
  const [{ wait, ...first }] = (await client.query(byId, [1])).rows;
  assert.deepEqual(first, { id: "1", flag: true, price: "3.500", ratio: 0.25, label: 'é, "x"' });
  assert.equal(wait.days, 1);
  assert.equal((await client.query(byId, [2])).rows[0].label, null);
  await assert.rejects(client.query("SELECT wieght FROM parcels"), { code: "42703", position: "8" });

  await client.query("CREATE TABLE from_node (n INTEGER, at TIMESTAMP)");
  const at = new Date(2026, 2, 1, 12, 30);
  assert.equal((await client.query("INSERT INTO from_node VALUES ($1, $2)", [7, at])).rowCount, 1);
  assert.deepEqual((await client.query("SELECT * FROM from_node")).rows, [{ n: 7, at }]);

  // Rows come early, or these would fail.
  const cursor = client.query(new Cursor(endless));
  assert.equal((await cursor.read(3)).length, 3);
  await cursor.close();
  await new Promise((resolve, reject) =>
    client.query(new Query(endless)).on("row", (row) => row.x === "3" && resolve()).on("error", reject));

  console.log("ok");
  process.exit(0);
}

main(...process.argv.slice(2));
