#include "sql/ddl/enum_statements.h"

#include <set>

#include "sql/catalog/bound_text.h"
#include "sql/ddl/column_editor.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/table_rewriter.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

Status CheckNewLabel(const UserType& type, std::string_view name) {
  if (TruncateName(name) != name) {
    return MakeError(StatusCode::kInvalidName, "invalid enum label \"{}\"", name)
        .WithDetail("Labels must be 63 bytes or less.");
  }
  if (FindByName(type.labels, name) == nullptr) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateObject, "enum label \"{}\" already exists", name);
}

Result<size_t> ResolveLabel(const UserType& type, std::string_view name) {
  if (const EnumLabel* label = FindByName(type.labels, name)) return label - type.labels.data();
  return MakeError(StatusCode::kInvalidParameterValue, "\"{}\" is not an existing enum label",
                   name);
}

Status InsertLabel(SchemaEditor& editor, UserType& type, size_t index, std::string_view name) {
  std::vector<EnumLabel>& labels = type.labels;
  RETURN_IF_ERROR(CheckNewLabel(type, name));
  ASSIGN_OR_RETURN(const ObjectId id, editor.AllocateId());
  labels.insert(labels.begin() + index,
                {id, std::string(name),
                 MakeEnumSortKey(index > 0 ? labels[index - 1].sort_key : "",
                                 index < labels.size() ? labels[index].sort_key : "")});
  return MakeOkStatus();
}

// A value contains its label, so the rows are rewritten. Requires that the type has the new label.
Status RenameLabelInTable(SchemaEditor& editor, Table table, const UserType& type,
                          std::string_view old_name, std::string_view new_name) {
  const std::string cast = "::" + FormatBoundReference(type.id);
  bool has_array_cast = false;
  TransformExpressions(table, [&](const std::string& text) {
    has_array_cast |= text.find(cast + '[') != std::string::npos;
    return ReplaceConstant(text, QuoteLiteral(old_name) + cast, QuoteLiteral(new_name) + cast);
  });
  if (has_array_cast)
    return MakeUnsupportedError("RENAME VALUE of an enum whose arrays are in a stored expression");
  editor.Put(table);
  std::vector<std::string> expressions(table.columns.size());
  bool has_enum_column = false;
  for (size_t i = 0; table.IsStored() && i < expressions.size(); ++i) {
    if (table.columns[i].type != type.type) continue;
    has_enum_column = true;
    expressions[i] = fmt::format("CASE WHEN {0}::text = {1} THEN {2}{3} ELSE {0} END",
                                 QuoteIdentifier(table.columns[i].name), QuoteLiteral(old_name),
                                 QuoteLiteral(new_name), cast);
  }
  return has_enum_column ? TableRewriter(editor, table.id).Rewrite(table, std::move(expressions))
                         : MakeOkStatus();
}

Status RenameLabel(SchemaEditor& editor, UserType type, std::string_view old_name,
                   std::string_view new_name) {
  ASSIGN_OR_RETURN(const size_t index, ResolveLabel(type, old_name));
  RETURN_IF_ERROR(CheckNewLabel(type, new_name));
  RETURN_IF_ERROR(
      editor.LockObject(GetTypeMembersLockId(type.id), TableLockMode::kAccessExclusive));
  type.labels[index].name = new_name;
  if (type.labels[index].is_uncommitted) {  // Nothing can contain it yet.
    editor.Put(std::move(type));
    return MakeOkStatus();
  }
  std::set<ObjectId> table_ids;
  const Catalog& catalog = editor.GetCatalog();
  for (const Dependency& dependency : ListAllDependencies(catalog)) {
    const std::optional<Type> used_type = catalog.FindType(dependency.type_oid);
    if (!used_type || !ContainsType(*used_type, type.id)) continue;
    const Routine* routine = catalog.FindRoutine(dependency.dependent.id);
    if (routine != nullptr && std::ranges::all_of(routine->parameters, &std::string::empty,
                                                  &RoutineParameter::default_expression))
      continue;
    if (dependency.type_oid != type.id || catalog.FindTable(dependency.dependent.id) == nullptr) {
      return MakeUnsupportedError(fmt::format("RENAME VALUE of an enum that {} contains",
                                              DescribeAddress(catalog, dependency.dependent)));
    }
    table_ids.insert(dependency.dependent.id);
  }
  for (const ObjectId id : table_ids)
    RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessExclusive));
  editor.Put(type);
  for (const ObjectId id : table_ids) {
    if (const Table* table = editor.GetCatalog().FindTable(id))
      RETURN_IF_ERROR(RenameLabelInTable(editor, *table, type, old_name, new_name));
  }
  return MakeOkStatus();
}

}  // namespace

Status CreateEnum(SchemaEditor& editor, const PgQuery__CreateEnumStmt& statement) {
  ASSIGN_OR_RETURN(UserType type,
                   BeginCreateUserType(editor, PARSE_LIST(statement, type_name), TypeKind::kEnum));
  for (const ParseNode* label : PARSE_LIST(statement, vals)) {
    RETURN_IF_ERROR(editor.GetStatement().CheckInterrupts());
    RETURN_IF_ERROR(InsertLabel(editor, type, type.labels.size(), GetStringValue(*label)));
  }
  editor.Put(std::move(type));
  return MakeOkStatus();
}

Status AlterEnum(SchemaEditor& editor, const PgQuery__AlterEnumStmt& statement) {
  // The parse tree does not distinguish an absent label from an empty one.
  const bool has_neighbor = *statement.new_val_neighbor != '\0';
  const bool is_rename = *statement.old_val != '\0';
  if (!is_rename && !has_neighbor && !statement.new_val_is_after)
    return MakeUnsupportedError("a reference to an empty enum label");
  ASSIGN_OR_RETURN(UserType type,
                   LockUserType(editor, PARSE_LIST(statement, type_name), TypeKind::kEnum,
                                is_rename ? TableLockMode::kAccessExclusive
                                          : TableLockMode::kShareUpdateExclusive));
  if (is_rename) return RenameLabel(editor, std::move(type), statement.old_val, statement.new_val);
  if (FindByName(type.labels, statement.new_val) != nullptr)
    return editor.SkipErrorIf(statement.skip_if_new_val_exists,
                              CheckNewLabel(type, statement.new_val));
  size_t index = type.labels.size();
  if (has_neighbor) {
    ASSIGN_OR_RETURN(index, ResolveLabel(type, statement.new_val_neighbor));
    if (statement.new_val_is_after) ++index;
  }
  RETURN_IF_ERROR(InsertLabel(editor, type, index, statement.new_val));
  type.labels[index].is_uncommitted = true;
  editor.Put(std::move(type));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
