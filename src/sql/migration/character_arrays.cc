#include "sql/migration/character_arrays.h"

#include <set>

#include "sql/ddl/partition_statements.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/executor/table_layout.h"
#include "sql/tree/query.h"
#include "sql/types/array.h"
#include "sql/types/strings.h"
#include "transaction/two_phase/prepared_writes.h"

namespace tallydb::sql {
namespace {

std::vector<size_t> ListSingleCharacterArrays(const Table& table) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const Column& column = table.columns[index];
    if (!column.is_dropped && column.type.id == MakeArrayType(TypeId::kBpchar) &&
        !column.type.descriptor && GetModifierLength(column.type.modifier) == 1)
      indexes.push_back(index);
  }
  return indexes;
}

Status AddColumnsWithLongElements(const SchemaEditor& editor, const Table& table,
                                  std::set<size_t>& column_indexes) {
  const auto is_long = [](const Value& element) {
    return !element.IsNull() && CountCharacters(element.GetBytes()) > 1;
  };
  const std::vector<size_t> candidates = ListSingleCharacterArrays(table);
  const auto inspect_row = [&](std::span<const Value> row) {
    for (const size_t index : candidates) {
      if (!row[index].IsNull() && std::ranges::any_of(GetElements(row[index]), is_long))
        column_indexes.insert(index);
    }
    return MakeOkStatus();
  };
  // The prepared rows are first, so that the scan of the table sees those that commit meanwhile.
  ASSIGN_OR_RETURN(const LatestState state, editor.GetStatement().GetReader().PinLatestState());
  std::vector<Value> prepared_row(table.columns.size());
  RETURN_IF_ERROR(VisitPreparedWrites(*state.view->snapshot, [&](const Mutation& write) -> Status {
    if (write.type != MutationType::kPut || GetKeyspace(write.key) != table.keyspace) return {};
    RETURN_IF_ERROR(DecodeTableRow(table, write.value, prepared_row));
    return inspect_row(prepared_row);
  }));
  return VisitTableRows(table, editor.GetEnvironment(), inspect_row);
}

void AddWidenedViewColumns(const Catalog& catalog, const Table& view,
                           std::set<size_t>& column_indexes) {
  const auto tree = ParseTree::Parse(view.view_query);
  AnalyzedStatement statement;
  if (!tree.IsOk() || !AnalyzeStoredView(catalog, view, (*tree)->GetStatement(0), statement).IsOk())
    return;  // The view is already unusable.
  for (const size_t index : ListSingleCharacterArrays(view)) {
    if (statement.description.result_columns[index].type.modifier == kNoTypeModifier)
      column_indexes.insert(index);
  }
}

}  // namespace

bool HasSingleCharacterArray(const Catalog& /*catalog*/, const CatalogObject& object) {
  const Table* table = std::get_if<Table>(&object);
  return table != nullptr && table->kind != TableKind::kCompositeType && !table->IsPartition() &&
         !ListSingleCharacterArrays(*table).empty();
}

Status WidenCharacterArrays(SchemaEditor& editor, ObjectId id) {
  ASSIGN_OR_RETURN(std::vector<ObjectId> table_ids,
                   LockPartitions(editor, id, TableLockMode::kShareUpdateExclusive));
  table_ids.push_back(id);
  std::set<size_t> column_indexes;
  for (const ObjectId table_id : table_ids) {
    const Table& table = *editor.GetCatalog().FindTable(table_id);
    if (table.IsStored())
      RETURN_IF_ERROR(AddColumnsWithLongElements(editor, table, column_indexes));
    if (!table.view_query.empty())
      AddWidenedViewColumns(editor.GetCatalog(), table, column_indexes);
  }
  if (column_indexes.empty()) return {};
  for (const ObjectId table_id : table_ids) {
    Table table = *editor.GetCatalog().FindTable(table_id);
    for (const size_t index : column_indexes) table.columns[index].type.modifier = kNoTypeModifier;
    editor.Put(std::move(table));
  }
  return {};
}

}  // namespace tallydb::sql
