#include "sql/executor/table_layout.h"

#include "base/coding.h"
#include "sql/types/row_codec.h"
#include "sql/types/widened_type.h"

namespace tallydb::sql {
namespace {

// As DecodeRow. A column without a position is dropped, and gets NULL.
Result<size_t> DecodeMappedRow(const Table& table, std::string_view bytes, std::span<Value> row) {
  size_t count = 0;
  for (int position = 0; count < row.size() && !bytes.empty(); ++position) {
    Value value;
    if (!ReadRowValue(bytes, value))
      return MakeError(StatusCode::kDataCorrupted, "table \"{}\" has a malformed row", table.name);
    const int index = table.row_layout.GetColumnIndex(position);
    if (index < 0) continue;
    while (count < std::min<size_t>(index, row.size())) row[count++] = {};
    if (count < row.size()) row[count++] = value;
  }
  return count;
}

void ApplyWidenedTypes(const Table& table, std::span<Value> row) {
  for (size_t index = 0; index < row.size(); ++index)
    row[index] = ApplyWidenedType(row[index], table.columns[index].type.id);
}

}  // namespace

bool EncodeIndexColumns(const Index& index, RowView row, std::string& key,
                        std::span<const Value> key_values) {
  key.clear();
  AppendKeyspacePrefix(key, index.keyspace);
  bool has_null = false;
  for (const IndexColumn& column : index.columns) {
    const Value& value = column.IsExpression() ? key_values[&column - index.columns.data()]
                                               : row[column.column_index];
    // No stored key is that long, and a write refuses it.
    if (key.size() < kLargeValueSizeBytes) AppendKeyValue(key, value, GetKeyOrder(column));
    has_null |= value.IsNull();
  }
  return !has_null || index.has_equal_nulls;
}

std::vector<int> ListKeyColumns(const Table& table) {
  std::vector<int> column_indexes;
  if (table.IsPartition()) column_indexes.push_back(table.partition_column_index);
  for (const Index* index : table.ListIndexes()) {
    if (!index->is_unique || !index->predicate.empty() || index->HasExpression()) continue;
    for (const IndexColumn& column : index->columns) column_indexes.push_back(column.column_index);
  }
  return column_indexes;
}

bool HaveIdenticalColumns(RowView left, RowView right, std::span<const int> column_indexes) {
  std::string left_bytes;
  std::string right_bytes;
  for (const int index : column_indexes) {
    AppendRowValue(left_bytes, left[index]);
    AppendRowValue(right_bytes, right[index]);
  }
  return left_bytes == right_bytes;
}

void EncodeIndexEntry(const Index& index, RowView row, std::string_view row_key, IndexEntry& entry,
                      std::span<const Value> key_values) {
  const std::string_view locator = GetRowLocator(row_key);
  if (!EncodeIndexColumns(index, row, entry.key, key_values) || !index.is_unique)
    entry.key += locator;
  entry.value.clear();
  if (index.is_unique) {
    entry.value = locator;
  } else {
    AppendVarint(entry.value, locator.size());
  }
}

Status VisitIndexEntries(const Table& table, const Index& index, RowView row,
                         std::string_view row_key, std::span<const Value> key_values,
                         absl::FunctionRef<Status(const IndexEntry&)> visit) {
  IndexEntry entry;
  if (!index.IsInverted()) {
    EncodeIndexEntry(index, row, row_key, entry, key_values);
    return visit(entry);
  }
  std::vector<IndexToken> tokens;
  RETURN_IF_ERROR(ListRowTokens(table, index, row, key_values, tokens));
  for (const IndexToken token : tokens) {
    EncodeTokenEntry(index, token, row_key, entry);
    RETURN_IF_ERROR(visit(entry));
  }
  return {};
}

Status ListRowTokens(const Table& table, const Index& index, RowView row,
                     std::span<const Value> key_values, std::vector<IndexToken>& tokens) {
  tokens.clear();
  for (size_t position = 0; position < index.columns.size(); ++position) {
    const IndexColumn& column = index.columns[position];
    RETURN_IF_ERROR(AppendValueTokens(
        GetTokenScheme(table, column), position,
        column.IsExpression() ? key_values[position] : row[column.column_index], tokens));
  }
  NormalizeTokens(tokens);
  return {};
}

void EncodeTokenEntry(const Index& index, IndexToken token, std::string_view row_key,
                      IndexEntry& entry) {
  const std::string_view locator = GetRowLocator(row_key);
  entry.key.assign(MakeTokenPrefix(index, token)).append(locator);
  entry.value.clear();
  AppendVarint(entry.value, locator.size());
}

Status DecodeRowKey(const Table& table, const Index& index, std::string_view entry_key,
                    std::string_view entry_value, std::string& row_key) {
  std::string_view locator = entry_value;
  if (!index.is_unique) {
    const uint64_t size_bytes = ByteReader(entry_value).ReadVarint();
    if (size_bytes == 0 || size_bytes > entry_key.size()) {
      return MakeError(StatusCode::kIndexCorrupted, "index \"{}\" has a malformed entry",
                       index.name);
    }
    locator = entry_key.substr(entry_key.size() - size_bytes);
  }
  row_key.clear();
  AppendKeyspacePrefix(row_key, table.keyspace);
  row_key += locator;
  return {};
}

Status MakeDanglingEntryError(const Table& table, const Index& index) {
  return MakeError(StatusCode::kIndexCorrupted,
                   "index \"{}\" has an entry for a row that table \"{}\" does not have",
                   index.name, table.name);
}

Status DecodeIndexColumns(const Table& table, const Index& index, std::string_view key,
                          Arena& arena, std::span<Value> row) {
  key.remove_prefix(kKeyspacePrefixSizeBytes);
  for (const IndexColumn& column : index.columns) {
    RETURN_IF_ERROR(DecodeKeyValue(key, table.columns[column.column_index].type.id, arena,
                                   row[column.column_index]));
  }
  return {};
}

void EncodeGeneratedKey(const Table& table, uint64_t row_id, std::string& key) {
  // The first byte of a primary key is below 0x80.
  constexpr char kAfterPrimaryKeysByte = '\x80';
  key.clear();
  AppendKeyspacePrefix(key, table.keyspace);
  if (table.has_former_key) key += kAfterPrimaryKeysByte;
  AppendKeyValue(key, Value::MakeInt8(static_cast<int64_t>(row_id)));
}

Status AppendTableRow(const Table& table, RowView row, std::string& bytes) {
  if (table.row_layout.IsIdentity() || row.empty()) return TryAppendRow(bytes, row);
  std::vector<Value> values(table.GetStoredValueCount());
  for (int position = 0; position < std::ssize(values); ++position) {
    if (const int index = table.row_layout.GetColumnIndex(position); index >= 0)
      values[position] = row[index];
  }
  return TryAppendRow(bytes, values);
}

Status DecodeTableRow(const Table& table, std::string_view bytes, std::span<Value> row) {
  ASSIGN_OR_RETURN(const size_t stored_count, table.row_layout.IsIdentity()
                                                  ? DecodeRow(bytes, row)
                                                  : DecodeMappedRow(table, bytes, row));
  for (size_t index = stored_count; index < row.size(); ++index) {
    row[index] = {};
    RETURN_IF_ERROR(
        DecodeRow(table.columns[index].missing_value_row, row.subspan(index, 1)).GetStatus());
  }
  if (table.has_widened_columns) ApplyWidenedTypes(table, row);
  return {};
}

}  // namespace tallydb::sql
