// Model synchronization, transactions and migrations with Sequelize.
const { Sequelize, DataTypes, Op } = require("sequelize");

const { PGDATABASE, PGUSER, PGPASSWORD, PGHOST, PGPORT } = process.env;
const database = new Sequelize(PGDATABASE, PGUSER, PGPASSWORD, { dialect: "postgres", host: PGHOST, port: PGPORT, logging: false });
const schema = database.getQueryInterface();
const printValue = (value) => console.log(JSON.stringify(value, null, 1).replaceAll(`"${PGDATABASE}"`, "DATABASE"));

async function printSchema() {
  for (const table of (await schema.showAllTables()).sort()) {
    printValue(Object.entries(await schema.describeTable(table)).sort());
    printValue([await schema.showIndex(table), await schema.getForeignKeyReferencesForTable(table)]);
  }
}

async function main() {
  const Account = database.define("account", {
    name: { type: DataTypes.STRING(40), unique: true },
    kind: { type: DataTypes.ENUM("asset", "liability"), defaultValue: "asset" },
    balance: { type: DataTypes.DECIMAL(18, 2), defaultValue: 0, comment: "EUR" },
    tags: DataTypes.ARRAY(DataTypes.TEXT),
    data: DataTypes.JSONB,
  }, { timestamps: false });
  const Entry = database.define("entry", { amount: DataTypes.INTEGER }, { paranoid: true, indexes: [{ fields: ["amount"] }] });
  Account.hasMany(Entry);
  await database.sync({ force: true });
  const [account] = await Account.findOrCreate({ where: { name: "Zoë" }, defaults: { tags: ["a"], data: { a: 1 } } });
  await database.transaction(async (transaction) => {
    await account.reload({ transaction, lock: true });
    await account.increment({ balance: 5 }, { transaction });
    await account.createEntry({ amount: 5 }, { transaction });
  });
  await Account.create({ name: "Zoë" }).catch((error) => printValue([error.name, error.fields]));
  await Account.upsert({ name: "Zoë", kind: "liability" });
  printValue(await Account.findAndCountAll({
    where: { "data.a": 1, tags: { [Op.contains]: ["a"] } }, include: { model: Entry, attributes: ["amount"] }, limit: 5 }));
  await database.sync({ alter: true });
  await printSchema();
  const transaction = await database.transaction();
  await schema.removeColumn("accounts", "tags", { transaction });
  await transaction.rollback();
  await schema.changeColumn("entries", "amount", { type: DataTypes.BIGINT, allowNull: false });
  await schema.renameColumn("entries", "amount", "cents");
  await printSchema();
  await database.drop({});
  await database.close();
}

main();
