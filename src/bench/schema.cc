#include "bench/schema.h"

#include <absl/strings/numbers.h>

#include <iterator>

namespace tallydb::bench {
namespace {

constexpr size_t kCopyMessageSizeBytes = 64 << 10;

constexpr std::string_view kCreateTablesSql = R"(
    CREATE TABLE {accounts} (
        id      {key} PRIMARY KEY,
        balance {amount} NOT NULL CHECK (balance >= 0),
        version bigint NOT NULL,
        owner   text NOT NULL);
    CREATE TABLE {transfers} (
        id             {key} PRIMARY KEY,
        debit_account  {key} NOT NULL,
        credit_account {key} NOT NULL,
        amount         {amount} NOT NULL CHECK (amount > 0),
        memo           text,
        created_at     timestamptz NOT NULL DEFAULT now());
    CREATE INDEX {transfers}_by_debit_account ON {transfers} (debit_account, created_at))";

// Equal to workloads/ledger_schema.sql and workloads/ledger_function.sql.
constexpr std::string_view kCreateLedgerSql = R"(
CREATE TABLE ledger_accounts (
    id bigint PRIMARY KEY,
    currency text NOT NULL,
    balance numeric(20, 2) NOT NULL CHECK (balance >= 0),
    version bigint NOT NULL,
    updated_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE ledger_transfers (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    idempotency_key uuid NOT NULL UNIQUE,
    amount numeric NOT NULL CHECK (amount > 0 AND amount <> 'NaN' AND amount = round(amount, 2)),
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE ledger_postings (
    account_id bigint NOT NULL REFERENCES ledger_accounts,
    account_version bigint NOT NULL,
    transfer_id bigint NOT NULL REFERENCES ledger_transfers,
    amount numeric(20, 2) NOT NULL,
    balance_after numeric(20, 2) NOT NULL,
    PRIMARY KEY (account_id, account_version)
);
CREATE INDEX ON ledger_postings (transfer_id);
CREATE FUNCTION post_transfer(request_key uuid, debit_id bigint, credit_id bigint,
    transfer_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    debit ledger_accounts;
    credit ledger_accounts;
    new_id bigint;
BEGIN
    INSERT INTO ledger_transfers (idempotency_key, amount) VALUES (request_key, transfer_amount)
        ON CONFLICT (idempotency_key) DO NOTHING RETURNING id INTO new_id;
    IF NOT FOUND THEN
        RETURN (SELECT id FROM ledger_transfers WHERE idempotency_key = request_key);
    END IF;
    SELECT * INTO STRICT debit FROM ledger_accounts WHERE id = debit_id FOR UPDATE;
    SELECT * INTO STRICT credit FROM ledger_accounts WHERE id = credit_id FOR UPDATE;
    IF debit.currency <> credit.currency THEN
        RAISE EXCEPTION 'currency % differs from %', debit.currency, credit.currency;
    END IF;
    UPDATE ledger_accounts SET balance = debit.balance - transfer_amount, version = debit.version + 1,
        updated_at = now() WHERE id = debit_id RETURNING * INTO debit;
    UPDATE ledger_accounts SET balance = credit.balance + transfer_amount, version = credit.version + 1,
        updated_at = now() WHERE id = credit_id RETURNING * INTO credit;
    INSERT INTO ledger_postings VALUES
        (debit_id, debit.version, new_id, -transfer_amount, debit.balance),
        (credit_id, credit.version, new_id, transfer_amount, credit.balance);
    RETURN new_id;
END
$$;)";

// Equal to workloads/ledger_uuid.sql.
constexpr std::string_view kCreateUuidLedgerSql = R"(
CREATE TABLE ledger_accounts (
    id bigint PRIMARY KEY,
    currency text NOT NULL,
    balance numeric(20, 2) NOT NULL CHECK (balance >= 0),
    version bigint NOT NULL,
    updated_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE ledger_transfers (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    idempotency_key uuid NOT NULL UNIQUE,
    amount numeric NOT NULL CHECK (amount > 0),
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE ledger_postings (
    account_id bigint NOT NULL REFERENCES ledger_accounts,
    account_version bigint NOT NULL,
    transfer_id uuid NOT NULL REFERENCES ledger_transfers,
    amount numeric(20, 2) NOT NULL,
    balance_after numeric(20, 2) NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (transfer_id, account_id)
);
CREATE INDEX ledger_postings_by_account ON ledger_postings (account_id, created_at);

CREATE FUNCTION post_transfer(request_key uuid, debit_id bigint, credit_id bigint, transfer_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    debit ledger_accounts;
    credit ledger_accounts;
    new_id uuid;
BEGIN
    INSERT INTO ledger_transfers (idempotency_key, amount) VALUES (request_key, transfer_amount)
        ON CONFLICT (idempotency_key) DO NOTHING RETURNING id INTO new_id;
    IF NOT FOUND THEN
        RETURN 0;
    END IF;
    SELECT * INTO STRICT debit FROM ledger_accounts WHERE id = debit_id FOR UPDATE;
    SELECT * INTO STRICT credit FROM ledger_accounts WHERE id = credit_id FOR UPDATE;
    IF debit.currency <> credit.currency THEN
        RAISE EXCEPTION 'currency % differs from %', debit.currency, credit.currency;
    END IF;
    UPDATE ledger_accounts SET balance = debit.balance - transfer_amount, version = debit.version + 1, updated_at = now()
        WHERE id = debit_id RETURNING * INTO debit;
    UPDATE ledger_accounts SET balance = credit.balance + transfer_amount, version = credit.version + 1, updated_at = now()
        WHERE id = credit_id RETURNING * INTO credit;
    INSERT INTO ledger_postings VALUES
        (debit_id, debit.version, new_id, -transfer_amount, debit.balance),
        (credit_id, credit.version, new_id, transfer_amount, credit.balance);
    RETURN 1;
END
$$;)";

// Multiplication by an odd constant permutes the 64-bit integers.
uint64_t ScrambleKey(uint64_t key) { return key * 0x9e3779b97f4a7c15; }

std::string FormatInteger(int64_t value) { return fmt::format_int(value).str(); }

std::string FormatCents(int64_t cents) { return fmt::format("{}.{:02}", cents / 100, cents % 100); }

}  // namespace

std::string FormatUuid(int64_t key) {
  const uint64_t high = ScrambleKey(key);
  const auto low = static_cast<uint64_t>(key);
  return fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", high >> 32, high >> 16 & 0xffff,
                     high & 0xffff, low >> 48, low & 0xffff'ffff'ffff);
}

constinit const Schema kWalletSchema{"", "bigint", "bigint", FormatInteger, FormatInteger};
constinit const Schema kTypedSchema{"typed_", "uuid", "numeric(20, 2)", FormatUuid, FormatCents};
constinit const Schema kLedgerSchema{"ledger_",     "bigint",    "numeric(20, 2)",
                                     FormatInteger, FormatCents, /*is_double_entry=*/true};
constinit const Schema kUuidLedgerSchema{"ledger_",
                                         "bigint",
                                         "numeric(20, 2)",
                                         FormatInteger,
                                         FormatCents,
                                         /*is_double_entry=*/true,
                                         /*has_random_keys=*/true};

std::string Schema::ExpandSql(std::string_view sql) const {
  return fmt::format(fmt::runtime(sql),
                     fmt::arg("accounts", std::string(table_prefix) + "accounts"),
                     fmt::arg("transfers", std::string(table_prefix) + "transfers"),
                     fmt::arg("key", key_type), fmt::arg("amount", amount_type));
}

Result<int64_t> ParseAmount(const std::optional<std::string>& text) {
  std::string digits = text.value_or("0");
  std::erase(digits, '.');
  int64_t amount = 0;
  if (absl::SimpleAtoi(digits, &amount)) return amount;
  return MakeError(StatusCode::kDataException, "expected a number, received \"{}\"", *text);
}

Status DropTables(client::Connection& connection, const Schema& schema) {
  if (schema.is_double_entry) {
    RETURN_IF_ERROR(connection.RunQuery(
        "DROP FUNCTION IF EXISTS post_transfer; DROP TABLE IF EXISTS ledger_postings"));
  }
  return connection.RunQuery(schema.ExpandSql("DROP TABLE IF EXISTS {accounts}, {transfers}"));
}

Status CreateTables(client::Connection& connection, const Schema& schema) {
  if (schema.has_random_keys) return connection.RunQuery(kCreateUuidLedgerSql);
  if (schema.is_double_entry) return connection.RunQuery(kCreateLedgerSql);
  return connection.RunQuery(schema.ExpandSql(kCreateTablesSql));
}

Result<std::string> SetRowLocking(client::Connection& connection, const Schema& schema,
                                  const std::string& mode) {
  const std::string default_mode = schema.is_double_entry ? "exclusive" : "escrow";
  const std::string value = mode.empty() ? default_mode : mode;
  Status status = connection.RunQuery(
      schema.ExpandSql("ALTER TABLE {accounts} SET (row_locking = '" + value + "')"));
  if (status.IsOk()) return value;
  // PostgreSQL, release 0.1.0, and a group whose upgrade is not finalized.
  const bool is_unavailable = status.GetCode() == StatusCode::kInvalidParameterValue ||
                              status.GetCode() == StatusCode::kFeatureNotSupported ||
                              status.GetCode() == StatusCode::kObjectNotInPrerequisiteState;
  if (is_unavailable && mode != "escrow") return std::string("unavailable");
  return status;
}

Status LoadAccounts(client::Connection& connection, const Schema& schema, int64_t first_id,
                    int64_t last_id) {
  const std::string balance = schema.format_amount(kInitialBalance);
  int64_t id = first_id;
  const std::string sql = schema.is_double_entry
                              ? "COPY ledger_accounts (id, balance, version, currency) FROM STDIN"
                              : schema.ExpandSql("COPY {accounts} FROM STDIN");
  return connection.RunCopy(sql, [&](std::string& data) {
    for (; id <= last_id && data.size() < kCopyMessageSizeBytes; ++id) {
      if (schema.is_double_entry) {
        fmt::format_to(std::back_inserter(data), "{}\t{}\t0\tUSD\n", id, balance);
        continue;
      }
      fmt::format_to(std::back_inserter(data), "{}\t{}\t0\taccount-{:016x}{:016x}\n",
                     schema.format_key(id), balance, ScrambleKey(id), ScrambleKey(ScrambleKey(id)));
    }
  });
}

}  // namespace tallydb::bench
