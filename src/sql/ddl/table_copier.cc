#include "sql/ddl/table_copier.h"

#include <algorithm>

#include "sql/ddl/column_editor.h"
#include "sql/ddl/constraint_editor.h"
#include "sql/ddl/index_editor.h"
#include "sql/ddl/inheritance_editor.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/names/index_binding.h"

namespace tallydb::sql {
namespace {

// The bits of TableLikeClause.options. The others include what TallyDB's tables do not have.
constexpr uint32_t kLikeComments = 1 << 0;
constexpr uint32_t kLikeChecks = 1 << 2;
constexpr uint32_t kLikeDefaults = 1 << 3;
constexpr uint32_t kLikeGenerated = 1 << 4;
constexpr uint32_t kLikeIdentity = 1 << 5;
constexpr uint32_t kLikeIndexes = 1 << 6;

// The owner of `source` can define the functions of `index`, which would run as `owner_id`.
Status CheckCanCopyIndex(const Catalog& catalog, const Table& source, const Index& index,
                         ObjectId owner_id) {
  if (!CanIndexRunUserCode(catalog, source, index)) return {};
  RETURN_IF_ERROR(CheckPartitionOwner(catalog, source, index));
  if (catalog.HasPrivilegesOfRole(source.access.owner_id, owner_id)) return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "only the owner of table \"{}\" can copy index \"{}\", because it can call a "
                   "user-defined function",
                   source.name, index.name)
      .WithDetail("The function would run with privileges that the owner of that table lacks.")
      .WithHint("Use SET ROLE, or EXCLUDING INDEXES.");
}

}  // namespace

Status TableCopier::CopyDefinition(const Table& source, uint32_t options) {
  for (size_t i = 0; i < source.columns.size(); ++i) {
    if (!source.columns[i].is_dropped) RETURN_IF_ERROR(CopyColumn(source, i, options));
  }
  if ((options & kLikeChecks) != 0) {
    for (CheckConstraint check : source.checks) {
      RETURN_IF_ERROR(BeginElement());
      RETURN_IF_ERROR(CheckConstraintNameIsUnused(check.name));
      check.is_validated = true;
      check.inherited_id = kNoObjectId;
      if ((options & kLikeComments) == 0) check.comment.clear();
      RETURN_IF_ERROR(ConstraintEditor(*this).StoreCheck(std::move(check)));
    }
  }
  return MakeOkStatus();
}

Status TableCopier::CopyIndexes(const Table& source, uint32_t options) {
  if ((options & kLikeIndexes) == 0) return MakeOkStatus();
  const auto translate = [&](int& column_index) {
    if (column_index >= 0) column_index = *GetTable().FindColumn(source.columns[column_index].name);
  };
  for (const Index* source_index : source.ListIndexes()) {
    RETURN_IF_ERROR(
        CheckCanCopyIndex(editor_.GetCatalog(), source, *source_index, GetTable().access.owner_id));
    Index index = *source_index;
    index.inherited_id = kNoObjectId;

    if ((options & kLikeComments) == 0) index.comment.clear();
    for (IndexColumn& column : index.columns) translate(column.column_index);
    std::ranges::for_each(index.included_column_indexes, translate);
    RETURN_IF_ERROR(AddIndexCopy(source, std::move(index)));
  }
  return MakeOkStatus();
}

Status TableCopier::AddIndexCopy(const Table& source, Index index) {
  index.name.clear();
  index.is_valid = true;
  index.is_unmaintained = false;
  index.constraint_comment.clear();
  index.is_replica_identity = false;
  const bool is_key = index.constraint_id != kNoObjectId;
  if (is_key) {
    ASSIGN_OR_RETURN(index.constraint_id, editor_.AllocateId());
  }
  const bool is_primary_key = source.IsPrimaryKey(index);
  index.is_secondary_primary_key = false;
  if (is_primary_key) return ConstraintEditor(*this).AddPrimaryKey(std::move(index));
  return IndexEditor(*this).AddIndex(std::move(index), is_key ? "key" : "idx").GetStatus();
}

Status TableCopier::CopyColumn(const Table& source, int column_index, uint32_t options) {
  RETURN_IF_ERROR(BeginElement());
  const Column& original = source.columns[column_index];
  Table table = GetTable();
  RETURN_IF_ERROR(CheckCanAddColumn(table, original.name));
  const int new_index = table.columns.size();
  Column& column =
      table.columns.emplace_back(Column{original.name, original.type, original.is_not_null});
  column.has_c_collation = original.has_c_collation;
  column.conversion_rules = original.conversion_rules;
  if ((options & kLikeComments) != 0) column.comment = original.comment;
  if (original.is_generated) {
    column.is_generated = (options & kLikeGenerated) != 0;
    if (column.is_generated) column.default_expression = original.default_expression;
  } else if (original.identity == IdentityKind::kNone) {
    if ((options & kLikeDefaults) != 0) column.default_expression = original.default_expression;
  } else if ((options & kLikeIdentity) != 0) {
    column.identity = original.identity;
    ASSIGN_OR_RETURN(column.default_expression,
                     CopyColumnSequence(editor_, source, column_index, table, new_index));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
