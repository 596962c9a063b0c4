// Schema synchronization, transactions and migrations with TypeORM.
const { DataSource, EntitySchema, TableColumn } = require("typeorm");

const Account = new EntitySchema({
  name: "account",
  columns: {
    id: { type: "bigint", primary: true, generated: true },
    name: { type: "varchar", length: 40, unique: true, default: "none" },
    kind: { type: "enum", enum: ["asset", "liability"], default: "asset" },
    balance: { type: "numeric", precision: 18, scale: 2, default: 0 },
    tags: { type: "text", array: true, default: "{}" },
    data: { type: "jsonb", nullable: true, comment: "Free form" },
  },
  checks: [{ expression: "balance >= 0" }],
});
const Entry = new EntitySchema({
  name: "entry",
  columns: { id: { type: "uuid", primary: true, generated: "uuid" }, amount: { type: "int" },
             created: { type: "timestamptz", createDate: true } },
  relations: { account: { type: "many-to-one", target: "account", onDelete: "CASCADE" } },
  indices: [{ columns: ["amount"], where: "amount < 0" }],
});

class AddMemo1700000000000 {
  async up(runner) {
    await runner.addColumn("entry", new TableColumn({ name: "memo", type: "text", default: "''" }));
    await runner.renameColumn("entry", "amount", "cents");
  }
  async down(runner) {
    await runner.renameColumn("entry", "cents", "amount");
    await runner.dropColumn("entry", "memo");
  }
}

async function printPendingChanges(source) {
  console.log((await source.driver.createSchemaBuilder().log()).upQueries.map((item) => item.query));
}

async function main() {
  const source = await new DataSource({ type: "postgres", entities: [Account, Entry], migrations: [AddMemo1700000000000] }).initialize();
  await source.synchronize();
  await printPendingChanges(source);
  await source.transaction("SERIALIZABLE", async (manager) => {
    const account = await manager.save(Account, { name: "Zoë", data: { a: 1 } });
    await manager.findOne(Account, { where: { id: account.id }, lock: { mode: "pessimistic_write" } });
    await manager.increment(Account, { id: account.id }, "balance", 5);
    await manager.save(Entry, { account, amount: 5 });
  });
  await source.manager.upsert(Account, { name: "Zoë", balance: -1 }, ["name"]).catch((error) => console.log(error.code));
  console.log((await source.manager.find(Entry, { relations: { account: true }, take: 5 }))[0].account);
  await source.runMigrations();
  await printPendingChanges(source);
  await source.undoLastMigration();
  await printPendingChanges(source);
  await source.dropDatabase();
  await source.destroy();
}

main();
