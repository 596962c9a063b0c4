# A Rails application's migrations, schema dump and transactions.
require "active_record"
require "stringio"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
ActiveRecord::Migration.verbose = false

class CreateLedger < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    create_table :accounts, comment: "Wallets" do |table|
      table.string :name, null: false, limit: 40, index: { unique: true }
      table.string :currency, default: "EUR"
      table.decimal :balance, precision: 18, scale: 2, default: 0, null: false
      table.integer :lock_version, default: 0
      table.integer :overdraft, default: -5
      table.text :tags, array: true, default: []
      table.jsonb :settings, default: { "limit" => 1 }
      table.interval :term
      table.inet :last_address
      table.bit :flags, limit: 4, default: "0101"
      table.timestamps default: -> { "CURRENT_TIMESTAMP" }
      table.index "lower(name)", name: "accounts_lower_name"
      table.check_constraint "balance >= 0 AND currency IN ('EUR', 'USD')", name: "is_valid"
    end
    create_table :entries, id: :uuid do |table|
      table.references :account, foreign_key: { on_delete: :cascade }
      table.bigint :amount, comment: "Cents"
      table.boolean :is_settled, default: false
      table.binary :signature
      table.index %i[account_id amount], order: { amount: :desc }, where: "NOT is_settled"
    end
  end
end

class ChangeLedger < ActiveRecord::Migration[6.1]
  def change
    add_column :entries, :memo, :string, default: "none", null: false
    rename_column :entries, :amount, :cents
    change_column_default :accounts, :currency, from: "EUR", to: "USD"
    change_column_null :entries, :cents, false, 0
    remove_check_constraint :accounts, "balance >= 0", name: "is_valid"
    rename_table :entries, :postings
    reversible { |direction| direction.up { change_column :accounts, :overdraft, :bigint } }
  end
end

class FailHalfway < ActiveRecord::Migration[6.1]
  def change
    remove_column :accounts, :tags, :text
    add_index :postings, :memo, unique: true
  end
end

class Account < ActiveRecord::Base
  attribute :term, :interval
  has_many :entries
end

class Entry < ActiveRecord::Base
  belongs_to :account
end

def migrate_to(direction, version)
  migrations = [CreateLedger, ChangeLedger, FailHalfway].map.with_index(1) { |type, index| type.new(type.name, index) }
  connection = ActiveRecord::Base.connection
  ActiveRecord::Migrator.new(direction, migrations, connection.schema_migration, version).migrate
ensure
  puts ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string
end

def print_error
  yield
  abort "expected an error"
rescue StandardError => error
  p [error.class, error.cause.class]
end

migrate_to(:up, 1)
p Account.new.attributes
payer, payee = Account.create!([{ name: "Zoë", balance: 100, tags: ["a b"], term: 14.months + 3.5.seconds,
                                  last_address: "10.0.0.1" }, { name: "Shop" }])
Account.transaction(isolation: :serializable) do
  { payer => -30, payee => 30 }.each do |account, amount|
    account.lock!.update!(balance: account.balance + amount)
    account.entries.create!(amount: amount * 100, signature: "\x00\xff".b)
  end
  print_error { Account.transaction(requires_new: true) { Account.update_counters(payer.id, balance: -500) } }
end
print_error { Account.create!(name: "Shop") }
print_error { Entry.create!(account_id: 99) }
Account.find(payee.id).touch
print_error { payee.update!(currency: "USD") }
Account.upsert_all([{ name: "Shop", balance: 31 }, { name: "Fees", balance: 1 }], unique_by: :name)
Account.find_each { |account| p account.attributes.except("created_at", "updated_at") }
p Account.joins(:entries).group(:name).order(:name).sum(:amount), Account.where("? = ANY (tags)", "a b").count
migrate_to(:up, 2)
print_error { migrate_to(:up, 3) }
migrate_to(:down, 1)
ActiveRecord::Base.connection.insert_fixtures_set({ "accounts" => [{ "id" => 50, "name" => "Fixture" }] }, ["entries"])
ActiveRecord::Base.connection.reset_pk_sequence!("accounts")
p Account.create!(name: "Next").id
migrate_to(:down, 0)
