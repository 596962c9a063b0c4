#include "sql/ddl/table_rewriter.h"

#include <algorithm>

#include "engine/keyspace.h"
#include "sql/ddl/index_binder.h"
#include "sql/ddl/index_rebinding.h"
#include "sql/ddl/unbound_indexes.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/executor/writes/deferrable_keys.h"

namespace tallydb::sql {
namespace {

// A rewrite turns the newest rows into the transaction's own writes, which no later statement would
// compare with its snapshot.
Status CheckSnapshotHasNewestRows(StatementScope& statement, const Table& table) {
  const KeyRange range = MakeKeyspaceRange(table.keyspace);
  ASSIGN_OR_RETURN(const auto old_rows, statement.Scan(range, ScanDirection::kForward));
  ASSIGN_OR_RETURN(const auto new_rows,
                   statement.Scan(range, ScanDirection::kForward, ReadScope::kLatest));
  for (;;) {
    ASSIGN_OR_RETURN(const bool has_old_row, old_rows->Advance());
    ASSIGN_OR_RETURN(const bool has_new_row, new_rows->Advance());
    if (!has_old_row && !has_new_row) return MakeOkStatus();
    if (has_old_row != has_new_row || old_rows->GetKey() != new_rows->GetKey() ||
        old_rows->GetValue() != new_rows->GetValue()) {
      return MakeError(StatusCode::kSerializationFailure,
                       "could not serialize the rewrite of table \"{}\" due to concurrent update",
                       table.name);
    }
  }
}

}  // namespace

Result<bool> TableRewriter::ShouldRewriteForNewKey() const {
  if (editor_.GetGroupFormat() < GroupFormat::kVersion4) return true;
  return IsSmallTable(GetTable(), editor_.GetEnvironment());
}

Table TableRewriter::GetTableWithDroppedColumns() const {
  Table table = GetTable();
  const Table* original =
      original_table_ != nullptr ? original_table_ : editor_.FindOriginalTable(table_id_);
  if (original == nullptr || original->keyspace != table.keyspace) return table;
  for (size_t i = 0; i < original->columns.size(); ++i) {
    if (table.columns[i].is_dropped && !table.FindColumn(original->columns[i].name))
      table.columns[i] = original->columns[i];
  }
  return table;
}

Status TableRewriter::Rewrite(Table table, std::vector<std::string> expressions,
                              bool should_validate) {
  const Table* original = editor_.FindOriginalTable(table_id_);
  if (editor_.GetStatement().GetIsolationLevel() != IsolationLevel::kReadCommitted &&
      original != nullptr && original->keyspace == table.keyspace) {
    RETURN_IF_ERROR(CheckSnapshotHasNewestRows(editor_.GetStatement(), table));
  }
  for (const Index& index : table.indexes)
    RETURN_IF_ERROR(CheckUnboundIndexIsUnambiguous(editor_, GetTable(), index));
  RETURN_IF_ERROR(AssignNewKeyspaces(table));
  expressions.resize(table.columns.size());
  const Table old_table = GetTableWithDroppedColumns();
  Table destination = table;
  if (!should_validate) destination.checks.clear();
  for (size_t i = 0; i < old_table.columns.size(); ++i) {
    if (!old_table.columns[i].default_expression.empty())
      destination.columns[i].is_generated = false;
  }
  RETURN_IF_ERROR(RewriteTable(editor_.GetCatalog(), old_table, destination, expressions,
                               editor_.GetEnvironment()));
  editor_.RecordRewrite(table.keyspace);
  RETURN_IF_ERROR(ValidateDeferrableKeys(table, editor_.GetEnvironment()));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableRewriter::Truncate() {
  Table table = GetTable();
  RETURN_IF_ERROR(AssignNewKeyspaces(table));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableRewriter::AssignNewKeyspaces(Table& table) {
  ASSIGN_OR_RETURN(table.keyspace, editor_.AllocateKeyspace());
  if (const auto key = std::ranges::find_if(table.indexes, &Index::is_secondary_primary_key);
      key != table.indexes.end() && !table.IsPartitioned()) {
    table.primary_key = *key;
    table.primary_key->is_secondary_primary_key = false;
    table.primary_key->is_newer_than_snapshot = false;
    table.indexes.erase(key);
  }
  table.has_former_key = false;
  table.has_widened_columns = false;
  table.row_layout = {};
  if (table.primary_key) table.primary_key->keyspace = table.keyspace;
  for (Index& index : table.indexes) {
    RETURN_IF_ERROR(ApplyOwnerChangeBeforeRebuild(editor_, table.id, index));
    if (index.binding) RETURN_IF_ERROR(BindIndex(editor_, table, index));
    ASSIGN_OR_RETURN(index.keyspace, editor_.AllocateKeyspace());
    index.has_version2_entries = true;
    index.is_unmaintained = false;
  }
  if (table.IsPartitioned()) return MakeOkStatus();  // Its partitions can keep their rows.
  for (Column& column : table.columns) column.missing_value_row.clear();
  return MakeOkStatus();
}

}  // namespace tallydb::sql
