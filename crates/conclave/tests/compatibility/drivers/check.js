// node-postgres: it sends every parameter as text, and leaves its type to the server.

const assert = require("assert");
const { Client } = require("pg");

async function check() {
  const client = new Client();
  await client.connect();
  await client.query("create table things (id int primary key, amount numeric, name text, at timestamptz, raw bytea, ok bool)");
  const thing = { id: 1, amount: "1.50", name: "é", at: new Date(), raw: Buffer.from([0, 255]), ok: true };
  const insert = { name: "insert", text: "insert into things values ($1, $2, $3, $4, $5, $6)", values: Object.values(thing) };
  assert.equal((await client.query(insert)).rowCount, 1);
  await assert.rejects(client.query(insert), { code: "23505", constraint: "things_pkey" });
  assert.deepStrictEqual((await client.query("select * from things where id = $1 limit $2", [1, 5])).rows, [thing]);
  assert.equal((await client.query("select from things where id = any($1) and name = any($2::text[])", [[3, 1], ["é"]])).rowCount, 1);
  assert.equal((await client.query("begin; delete from things; rollback; select * from things"))[3].rowCount, 1);
  await client.end();
}

check().catch((error) => {
  console.error(error);
  process.exit(1);
});
