#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "client/connection.h"

namespace tallydb::bench {

inline constexpr int64_t kInitialBalance = 1'000'000'000;

// A pair of account and ledger tables. Accounts 1 to merchant_count are merchants; the others are
// wallets. The benchmark represents every key and amount as an integer.
struct Schema {
  std::string_view table_prefix;
  std::string_view key_type;
  std::string_view amount_type;
  std::string (*format_key)(int64_t key);
  std::string (*format_amount)(int64_t amount);
  // Has the tables of workloads/ledger_schema.sql, and the function post_transfer.
  bool is_double_entry = false;
  bool has_random_keys = false;  // Has those of workloads/ledger_uuid.sql instead.

  // Replaces {accounts}, {transfers}, {key} and {amount} in `sql` by table and type names.
  std::string ExpandSql(std::string_view sql) const;
};

extern const Schema kWalletSchema;  // That of workloads/schema.sql.
extern const Schema kTypedSchema;   // With uuid keys and numeric amounts in cents.
extern const Schema kLedgerSchema;  // The double-entry ledger.
extern const Schema kUuidLedgerSchema;

std::string FormatUuid(int64_t key);

// The inverse of Schema::format_amount for every schema. NULL, the sum of no rows, is 0.
Result<int64_t> ParseAmount(const std::optional<std::string>& text);

Status DropTables(client::Connection& connection, const Schema& schema);
Status CreateTables(client::Connection& connection, const Schema& schema);
// Sets row_locking on the accounts table, and returns its value. An empty `mode` selects escrow if
// updates can commute; the result is "unavailable" for a server without the parameter.
Result<std::string> SetRowLocking(client::Connection& connection, const Schema& schema,
                                  const std::string& mode);

// Inserts the accounts [first_id, last_id] in one transaction.
Status LoadAccounts(client::Connection& connection, const Schema& schema, int64_t first_id,
                    int64_t last_id);

}  // namespace tallydb::bench
