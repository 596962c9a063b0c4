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

// Multiplication by an odd constant permutes the 64-bit integers.
uint64_t ScrambleKey(uint64_t key) { return key * 0x9e3779b97f4a7c15; }

std::string FormatInteger(int64_t value) { return fmt::format_int(value).str(); }

std::string FormatUuid(int64_t key) {
  const uint64_t high = ScrambleKey(key);
  const auto low = static_cast<uint64_t>(key);
  return fmt::format("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", high >> 32, high >> 16 & 0xffff,
                     high & 0xffff, low >> 48, low & 0xffff'ffff'ffff);
}

std::string FormatCents(int64_t cents) { return fmt::format("{}.{:02}", cents / 100, cents % 100); }

}  // namespace

constinit const Schema kWalletSchema{"", "bigint", "bigint", FormatInteger, FormatInteger};
constinit const Schema kTypedSchema{"typed_", "uuid", "numeric(20, 2)", FormatUuid, FormatCents};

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
  return connection.RunQuery(schema.ExpandSql("DROP TABLE IF EXISTS {accounts}, {transfers}"));
}

Status CreateTables(client::Connection& connection, const Schema& schema) {
  return connection.RunQuery(schema.ExpandSql(kCreateTablesSql));
}

Result<std::string> SetRowLocking(client::Connection& connection, const Schema& schema,
                                  const std::string& mode) {
  const std::string value = mode.empty() ? "escrow" : mode;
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
  return connection.RunCopy(schema.ExpandSql("COPY {accounts} FROM STDIN"), [&](std::string& data) {
    for (; id <= last_id && data.size() < kCopyMessageSizeBytes; ++id) {
      fmt::format_to(std::back_inserter(data), "{}\t{}\t0\taccount-{:016x}{:016x}\n",
                     schema.format_key(id), balance, ScrambleKey(id), ScrambleKey(ScrambleKey(id)));
    }
  });
}

}  // namespace tallydb::bench
