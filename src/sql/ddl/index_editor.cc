#include "sql/ddl/index_editor.h"

#include <absl/strings/str_join.h>

#include "sql/ddl/index_binder.h"
#include "sql/ddl/index_methods.h"
#include "sql/deparser/definitions.h"
#include "sql/executor/index_builds/index_builder.h"
#include "sql/executor/index_builds/table_verification.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumIndexColumnCount = 32;

}  // namespace

Result<ObjectId> IndexEditor::AddIndex(Index index, std::string_view name_label) {
  RETURN_IF_ERROR(CompleteIndex(
      index, absl::StrJoin(ListIndexColumnNames(editor_.GetCatalog(), GetTable(), index), "_"),
      name_label));
  Table table = GetTable();
  index.is_newer_than_snapshot =
      !is_new_ && editor_.GetStatement().GetIsolationLevel() != IsolationLevel::kReadCommitted;
  table.indexes.push_back(index);
  if (!is_new_ && index.is_valid) {
    IndexBuilder builder(editor_.GetCatalog(), table, index);
    RETURN_IF_ERROR(builder.Start(editor_.GetEnvironment()));
    CommandProgress progress(*editor_.GetEvaluationContext().session,
                             {name_label == kRebuiltIndexLabel ? "REINDEX" : "CREATE INDEX",
                              table_id_, index.id, "initializing"});
    RETURN_IF_ERROR(builder.LoadEntries(ReadScope::kLatest, progress));
    // A function of the index can have refreshed the catalog, with the index of another
    // transaction.
    table = GetTable();
    table.indexes.push_back(index);
  }
  editor_.Put(std::move(table));
  return index.id;
}

Status IndexEditor::CompleteIndex(Index& index, std::string_view column_names,
                                  std::string_view name_label) {
  if (index.columns.size() > kMaximumIndexColumnCount) {
    return MakeError(StatusCode::kTooManyColumns, "cannot use more than {} columns in an index",
                     kMaximumIndexColumnCount);
  }
  RETURN_IF_ERROR(ResolveOperatorClasses(editor_.GetCatalog(), GetTable(), index));
  RETURN_IF_ERROR(BindIndex(editor_, GetTable(), index));
  if (index.name.empty()) {
    ASSIGN_OR_RETURN(index.name,
                     editor_.ReserveGeneratedName(GetTable(), column_names, name_label));
  } else {
    RETURN_IF_ERROR(editor_.ReserveName(GetTable().schema_id, index.name));
  }
  if (index.constraint_id != kNoObjectId) RETURN_IF_ERROR(CheckConstraintNameIsUnused(index.name));
  ASSIGN_OR_RETURN(index.id, editor_.AllocateId());
  ASSIGN_OR_RETURN(index.keyspace, editor_.AllocateKeyspace(index.id));
  index.has_version2_entries = true;
  return MakeOkStatus();
}

Status IndexEditor::RenameIndex(ObjectId index_id, std::string_view new_name) {
  RETURN_IF_ERROR(editor_.ReserveName(GetTable().schema_id, new_name));
  Table table = GetTable();
  Index& index = table.GetMutableIndex(index_id);
  if (index.constraint_id != kNoObjectId) RETURN_IF_ERROR(CheckConstraintNameIsUnused(new_name));
  index.name = new_name;
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

void IndexEditor::MarkIndexValid(ObjectId index_id) {
  Table table = GetTable();
  table.GetMutableIndex(index_id).is_valid = true;
  editor_.Put(std::move(table));
}

}  // namespace tallydb::sql
