#pragma once

// The keys and values that store a table; README.md describes the format.

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "engine/keyspace.h"
#include "sql/catalog/inverted_index.h"
#include "sql/catalog/schema_objects.h"
#include "sql/types/key_codec.h"

namespace tallydb::sql {

using RowView = std::span<const Value>;  // One value for each column of a table.

inline KeyOrder GetKeyOrder(const IndexColumn& column) {
  return {column.is_descending, column.is_nulls_first};
}

// Returns the part of the key of a row that index entries store.
inline std::string_view GetRowLocator(std::string_view row_key) {
  return row_key.substr(kKeyspacePrefixSizeBytes);
}

// Sets `key` to the keyspace and the columns of `index`. Returns false if a NULL makes the key
// distinct from all others. An index with an expression needs `key_values`, parallel to its
// columns.
bool EncodeIndexColumns(const Index& index, RowView row, std::string& key,
                        std::span<const Value> key_values = {});

// Returns the columns that a foreign key can reference, and the partition column. FOR KEY SHARE
// prevents their change.
std::vector<int> ListKeyColumns(const Table& table);
// Compares the stored bytes, so 1.0 and 1.00 differ.
bool HaveIdenticalColumns(RowView left, RowView right, std::span<const int> column_indexes);

struct IndexEntry {
  std::string key;  // Empty if a partial index has no entry for the row.
  std::string value;

  auto operator<=>(const IndexEntry&) const = default;
};

void EncodeIndexEntry(const Index& index, RowView row, std::string_view row_key, IndexEntry& entry,
                      std::span<const Value> key_values = {});
// Calls `visit` for each entry of `row`. Only an inverted index can have other than one.
Status VisitIndexEntries(const Table& table, const Index& index, RowView row,
                         std::string_view row_key, std::span<const Value> key_values,
                         absl::FunctionRef<Status(const IndexEntry&)> visit);

// For an inverted index: sets the sorted, distinct `tokens` of `row`, and encodes the entry of one.
Status ListRowTokens(const Table& table, const Index& index, RowView row,
                     std::span<const Value> key_values, std::vector<IndexToken>& tokens);
void EncodeTokenEntry(const Index& index, IndexToken token, std::string_view row_key,
                      IndexEntry& entry);

// Sets `row_key` to the key of the row that an entry of the secondary `index` refers to.
Status DecodeRowKey(const Table& table, const Index& index, std::string_view entry_key,
                    std::string_view entry_value, std::string& row_key);
// Returns XX002 for an entry of `index` without its row.
Status MakeDanglingEntryError(const Table& table, const Index& index);
// Sets the columns of `row` that `key`, a key of `index`, holds.
Status DecodeIndexColumns(const Table& table, const Index& index, std::string_view key,
                          Arena& arena, std::span<Value> row);

// Sets `key` to the key of the row with the generated `row_id`.
void EncodeGeneratedKey(const Table& table, uint64_t row_id, std::string& key);

// Appends the stored form of `row`, unless that is empty. Fails as TryAppendRow does.
Status AppendTableRow(const Table& table, RowView row, std::string& bytes);
// Decodes the first row.size() columns of a stored row, which can end before the columns that were
// added after its last write. The values are views into `bytes` or into `table`, which
// must be the partition of the row, not its partitioned table.
Status DecodeTableRow(const Table& table, std::string_view bytes, std::span<Value> row);

}  // namespace tallydb::sql
