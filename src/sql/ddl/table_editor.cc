#include "sql/ddl/table_editor.h"

#include <algorithm>

#include "sql/ddl/column_editor.h"
#include "sql/ddl/index_editor.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/policy_statements.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/ddl/table_rewriter.h"
#include "transaction/transaction.h"

namespace tallydb::sql {

Status TableEditor::RemovePart(ObjectPart part, uint32_t part_id) {
  Table table = GetTable();
  if (part == ObjectPart::kDefault) {
    table.columns[part_id].default_expression.clear();
  } else if (part == ObjectPart::kColumn) {
    Column& column = table.columns[part_id];
    column = {.name = fmt::format("........pg.dropped.{}........", part_id + 1),
              .type = {column.type.id, column.type.modifier},
              .is_dropped = true};
  } else if (table.primary_key && table.primary_key->id == part_id) {
    table.primary_key.reset();
    ASSIGN_OR_RETURN(const bool should_rewrite, TableRewriter(*this).ShouldRewriteForNewKey());
    if (should_rewrite) return TableRewriter(*this).Rewrite(std::move(table));
    table.has_former_key = true;
    // New rows no longer conflict with a serializable read of a key, which can outlast its lock.
    editor_.GetStatement().GetConnection().GetTransaction().RetireKeyspace(table.keyspace);
  } else {
    const auto has_id = [&](const auto& other) { return other.id == part_id; };
    std::erase_if(table.indexes, has_id);
    std::erase_if(table.checks, has_id);
    std::erase_if(table.foreign_keys, has_id);
    std::erase_if(table.triggers, has_id);
    std::erase_if(table.policies, has_id);
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::RenamePart(ObjectPart part, uint32_t part_id, std::string_view new_name) {
  if (part == ObjectPart::kColumn) return ColumnEditor(*this).RenameColumn(part_id, new_name);
  if (part == ObjectPart::kIndex) return IndexEditor(*this).RenameIndex(part_id, new_name);
  Table table = GetTable();
  if (part == ObjectPart::kConstraint) RETURN_IF_ERROR(CheckConstraintNameIsUnused(new_name));
  if (part == ObjectPart::kTrigger && FindByName(table.triggers, new_name) != nullptr) {
    return MakeError(StatusCode::kDuplicateObject,
                     "trigger \"{}\" for relation \"{}\" already exists", new_name, table.name);
  }
  if (part == ObjectPart::kPolicy) RETURN_IF_ERROR(CheckPolicyNameIsUnused(table, new_name));
  VisitTablePart(table, part_id, [&](auto& fields) { fields.name = new_name; });
  std::ranges::sort(table.checks, {}, &CheckConstraint::name);
  std::ranges::sort(table.triggers, {}, &Trigger::name);
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::ChangeStorageParameters(ParseNodeList options, bool is_reset) {
  Table table = GetTable();
  std::vector<std::string>& parameters = table.storage_parameters;
  RETURN_IF_ERROR(is_reset ? ResetStorageParameters(options, parameters)
                           : SetStorageParameters(table.IsStored() ? RelationKind::kTable
                                                                   : GetRelationKind({&table}),
                                                  options, parameters));
  table.row_locking = GetRowLocking(parameters);
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::CheckConstraintNameIsUnused(std::string_view name) const {
  const Table& table = GetTable();
  if (!table.HasConstraint(name)) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateObject,
                   "constraint \"{}\" for relation \"{}\" already exists", name, table.name);
}

}  // namespace tallydb::sql
