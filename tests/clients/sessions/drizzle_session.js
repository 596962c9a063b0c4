// Schema pushes and introspection with Drizzle Kit. Writes its files to the current directory.
const { execFileSync } = require("child_process");
const fs = require("fs");

const { PGDATABASE, PGUSER, PGPASSWORD, PGHOST, PGPORT, NODE_PATH } = process.env;
const url = `postgresql://${PGUSER}:${encodeURIComponent(PGPASSWORD)}@${PGHOST}:${PGPORT}/${PGDATABASE}`;
const runKit = (...words) => execFileSync(`${NODE_PATH}/.bin/drizzle-kit`, [...words, "--dialect=postgresql", `--url=${url}`], { encoding: "utf8" });

for (const [index, extraColumn] of ["", "memo: pg.text().notNull().default('')"].entries()) {
  fs.writeFileSync("schema.js", `
    const pg = require("drizzle-orm/pg-core"), { sql } = require("drizzle-orm");
    exports.kind = pg.pgEnum("kind", ["asset", "liability"]);
    exports.accounts = pg.pgTable("accounts", {
      id: pg.integer().primaryKey().generatedAlwaysAsIdentity(), name: pg.varchar({ length: 40 }).unique(),
      kind: exports.kind().default("asset"), balance: pg.numeric({ precision: 18, scale: 2 }).default("0"),
    }, (table) => [pg.check("is_covered", sql\`\${table.balance} >= 0\`)]);
    exports.entries = pg.pgTable("entries", {
      id: pg.serial().primaryKey(), account: pg.integer().references(() => exports.accounts.id),
      created: pg.timestamp().defaultNow(), ${extraColumn}
    }, (table) => [pg.index().on(table.created.desc())]);`);
  runKit("push", "--schema=schema.js");
  runKit("pull", `--out=${PGPORT}_${index}`);
  // Drizzle lists tables in the order of the catalog.
  console.log(fs.readFileSync(`${PGPORT}_${index}/schema.ts`, "utf8").split("\n").slice(1).sort().join("\n"));
}
