#pragma once

// What the publications of a source contain, and the queries that read it.

#include <set>
#include <span>

#include "sql/subscription/source_server.h"
#include "sql/subscription/subscription_rows.h"

namespace tallydb::sql {

struct SourceTable {
  std::string FormatName() const;
  // Returns a COPY TO STDOUT of the published rows in `range` of the columns `key_names`.
  std::string FormatCopyCommand(std::string_view key_names, const CopyRange& range) const;
  // Returns the text after FROM of that command.
  std::string FormatRows(std::string_view key_names, const CopyRange& range) const;

  Oid oid = 0;
  std::string schema_name;
  std::string name;
  bool is_partitioned = false;
  std::vector<std::string> column_names;  // The published ones.
  std::string row_filter;                 // Empty for every row.
  bool publishes_all_changes = true;
};

Result<std::vector<SourceTable>> FetchSourceTables(const SourceServer& server,
                                                   client::Connection& connection,
                                                   std::span<const std::string> publication_names);

// A unique key without NULLs, which the stream has for each old row.
struct SourceKey {
  std::vector<std::string> column_names;  // Empty if the table has none.
  std::string ordering;  // Identifies the columns, their types and their collations.
  // The number of leading columns that a query can compare with a literal, in the order of the key.
  int comparable_count = 0;
};
Result<SourceKey> FetchSourceKey(client::Connection& connection, const SourceTable& table);

// PostgreSQL before 18 marks only the sent columns of a key that also has generated ones.
struct UnsentKey {
  // The unmarked columns from which the source computes those.
  std::set<std::string> input_names;
  // The source can have dropped or changed the key, which can have had a generated column.
  bool is_unverified = false;
};
// Describes the key of an unconfirmed change of `slot_name`, which has the columns
// `sent_names` and marks `identity_names`. Returns the default if the latter select one row.
Result<UnsentKey> FetchUnsentKey(client::Connection& connection, Oid table_oid,
                                 const std::set<std::string>& identity_names,
                                 const std::set<std::string>& sent_names,
                                 std::string_view slot_name);

// Returns the upper bound of a range of about `row_count` rows after `lower_bound`, or nullopt if
// there are fewer.
Result<std::optional<std::string>> FetchRangeEnd(client::Connection& connection,
                                                 const SourceTable& table,
                                                 std::string_view key_names,
                                                 const std::optional<std::string>& lower_bound,
                                                 uint64_t row_count);

// In PostgreSQL, a table that was truncated, rewritten or replaced after a snapshot reads as empty.
// This fails with kSerializationFailure in that case, and prevents it until the transaction ends.
Status LockSourceTable(const SourceServer& server, client::TargetConnection& connection,
                       const SourceTable& table);
// The check of LockSourceTable, for a `table` that the caller has locked.
Status CheckSourceTableIsUnchanged(const SourceServer& server, client::TargetConnection& connection,
                                   const SourceTable& table);

}  // namespace tallydb::sql
