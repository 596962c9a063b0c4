// Migrations and transactions with Knex.
const MIGRATIONS = {
  create: {
    up: (database) => database.schema.createTable("accounts", (table) => {
      table.bigIncrements();
      table.string("name", 40).unique().defaultTo("none");
      table.enu("kind", ["asset", "liability"]).defaultTo("asset");
      table.decimal("balance", 18, 2).defaultTo(0).checkBetween([0, 1000]);
      table.uuid("key").defaultTo(database.fn.uuid());
      table.timestamps(true, true);
    }),
    down: (database) => database.schema.dropTable("accounts"),
  },
  modify: {
    up: (database) => database.schema.alterTable("accounts", (table) => {
      table.text("name").notNullable().alter();
      table.jsonb("data").defaultTo({});
    }),
    down: (database) => database.schema.alterTable("accounts", (table) => table.dropColumn("data")),
  },
};
const database = require("knex")({ client: "pg", connection: {}, migrations: { migrationSource: {
  getMigrations: async () => Object.keys(MIGRATIONS), getMigrationName: (name) => name, getMigration: (name) => MIGRATIONS[name] } } });
const printColumns = async () => console.log(Object.entries(await database("accounts").columnInfo()).sort());

async function main() {
  console.log(await database.migrate.up());
  await database.transaction(async (transaction) => {
    await transaction("accounts").insert([{ name: "Zoë" }, { name: "Zoë" }]).onConflict("name").ignore();
    await transaction.transaction((nested) => nested("accounts").decrement("balance", 1)).catch((error) => console.log(error.code));
    console.log(await transaction("accounts").increment("balance", 5).returning(["id", "balance"]));
  });
  console.log(await database.migrate.latest());
  await printColumns();
  console.log(await database.migrate.rollback());
  await printColumns();
  await database.destroy();
}

main();
