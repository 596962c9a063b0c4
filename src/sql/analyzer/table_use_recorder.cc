#include "sql/analyzer/table_use_recorder.h"

#include <algorithm>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

TableUse& TableUseRecorder::RecordTableUse(const Table& table, PrivilegeSet privileges,
                                           bool is_written) {
  std::vector<TableUse>& uses = statement_.description.tables;
  auto use =
      std::ranges::find(uses, table.id, [](const TableUse& other) { return other.table->id; });
  if (use == uses.end()) use = uses.insert(use, {&table});
  use->required_privileges |= privileges;
  use->is_written |= is_written;
  use->is_implicit = false;
  return *use;
}

void TableUseRecorder::RecordImplicitTableUse(const Table& table) {
  std::vector<TableUse>& uses = statement_.description.tables;
  if (std::ranges::none_of(uses, [&](const TableUse& use) { return use.table->id == table.id; }))
    uses.push_back({.table = &table, .is_implicit = true});
}

void TableUseRecorder::RecordColumnUse(const Table& table, int column_index,
                                       PrivilegeSet privileges) {
  if (!table.has_column_grants) return;
  std::vector<PrivilegeSet>& columns =
      RecordTableUse(table, 0, /*is_written=*/false).column_privileges;
  columns.resize(table.columns.size() + 1);  // The last element is for the system columns.
  columns[column_index] |= privileges;
}

void TableUseRecorder::RecordUsedColumns(const Table& table, SlotRange slots) {
  for (int index = 0; table.has_column_grants && index < slots.GetSize(); ++index)
    RecordColumnUse(table, index,
                    statement_.slots[slots.begin + index].needs_privilege ? kPrivilegeSelect : 0);
}

Status TableUseRecorder::CheckOwnerRows(const Catalog& catalog,
                                        const ExpandedView& expanded) const {
  for (const auto& [table, slots] : expanded.owner_rows) {
    bool has_readable_column = false;
    bool has_denied_column = false;
    for (int index = 0; index < slots.GetSize(); ++index) {
      const bool is_readable =
          (catalog.GetColumnPrivileges(expanded.view->access.owner_id, table->columns[index]) &
           kPrivilegeSelect) != 0;
      has_readable_column |= is_readable;
      has_denied_column |= !is_readable && statement_.slots[slots.begin + index].needs_privilege;
    }
    if (has_denied_column || !has_readable_column)
      return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for table {}",
                       table->name);
  }
  return {};
}

void TableUseRecorder::FinishColumnUses() {
  for (const auto& [table, slots] : readable_rows_) RecordUsedColumns(*table, slots);
}

}  // namespace tallydb::sql
