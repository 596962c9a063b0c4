#include "sql/ddl/index_methods.h"

#include "sql/ddl/column_editor.h"

namespace tallydb::sql {

namespace {

struct OperatorClass {
  std::string_view name;  // Empty for a default class.
  IndexMethod method;
  bool (*accepts_type)(TypeId);
  std::string_view extension_name;
};

constexpr auto kAcceptsAnyType = [](TypeId) { return true; };
constexpr auto kAcceptsJsonb = [](TypeId type) { return type == TypeId::kJsonb; };
constexpr auto kAcceptsText = [](TypeId type) {
  return type == TypeId::kText || type == TypeId::kVarchar;
};
constexpr auto kAcceptsScalar = [](TypeId type) {
  return !IsArrayType(type) && type != TypeId::kJsonb && type != TypeId::kRecord;
};

constexpr OperatorClass kOperatorClasses[] = {
    {"", IndexMethod::kBtree, kAcceptsAnyType},
    {"text_pattern_ops", IndexMethod::kBtree, kAcceptsText},
    {"varchar_pattern_ops", IndexMethod::kBtree, kAcceptsText},
    {"bpchar_pattern_ops", IndexMethod::kBtree, IsStringType},
    {"", IndexMethod::kHash, kAcceptsAnyType},
    {"", IndexMethod::kBrin,
     [](TypeId type) {
       return kAcceptsScalar(type) && type != TypeId::kBool && type != TypeId::kEnum;
     }},
    {"", IndexMethod::kGist, kAcceptsScalar, "btree_gist"},
    {"", IndexMethod::kGin, kAcceptsJsonb},
    {"", IndexMethod::kGin, IsArrayType},
    {"", IndexMethod::kGin, kAcceptsScalar, "btree_gin"},
    {"jsonb_path_ops", IndexMethod::kGin, kAcceptsJsonb},
    {"gin_trgm_ops", IndexMethod::kGin, kAcceptsText, "pg_trgm"},
};

std::string GetDefaultOperatorClassName(TypeId type) {
  if (IsArrayType(type)) return "array_ops";
  if (type == TypeId::kEnum) return "enum_ops";
  return fmt::format("{}_ops",
                     GetTypeProperties(kAcceptsText(type) ? TypeId::kText : type).catalog_name);
}

Status ResolveOperatorClass(const Catalog& catalog, IndexMethod method, const Type& type,
                            IndexColumn& column) {
  std::string& name = column.operator_class;
  if (method != IndexMethod::kBrin && method != IndexMethod::kGist &&
      name == GetDefaultOperatorClassName(type.id))
    name.clear();
  Status error = MakeUnsupportedError(fmt::format("operator class \"{}\" for access method \"{}\"",
                                                  name, GetIndexMethodName(method)));
  for (const OperatorClass& candidate : kOperatorClasses) {
    if (candidate.name != name || candidate.method != method) continue;
    column.extension_id = kNoObjectId;
    for (const auto& [id, extension] : catalog.GetExtensions()) {
      if (extension->name == candidate.extension_name) column.extension_id = id;
    }
    const bool exists = candidate.extension_name.empty() || column.extension_id != kNoObjectId;
    if (exists && candidate.accepts_type(type.id)) return CheckKeyType(type);
    error = MakeError(
        exists && !name.empty() ? StatusCode::kDatatypeMismatch : StatusCode::kUndefinedObject,
        "data type {} has no {} for access method \"{}\"", FormatType(type),
        name.empty() ? "default operator class" : "operator class " + name,
        GetIndexMethodName(method));
  }
  return error;
}

}  // namespace

Status SetIndexMethod(const PgQuery__IndexStmt& statement, Index& index) {
  const std::string_view name = statement.access_method;
  const IndexMethod* method = std::ranges::find(kIndexMethods, name, GetIndexMethodName);
  if (method == std::end(kIndexMethods))
    return MakeUnsupportedError(fmt::format("index access method \"{}\"", name));
  index.method = *method;
  for (const std::string& parameter : index.storage_parameters) {
    const bool is_for_gin = parameter.starts_with("fastupdate") || parameter.starts_with("gin_");
    const bool is_for_brin =
        parameter.starts_with("pages_per_range") || parameter.starts_with("autosummarize");
    if (is_for_gin != index.IsInverted() || is_for_brin != (*method == IndexMethod::kBrin))
      return MakeError(StatusCode::kInvalidParameterValue,
                       "unrecognized parameter \"{}\" for access method \"{}\"", parameter, name);
  }
  const bool has_order =
      std::ranges::any_of(PARSE_LIST(statement, index_params), [](const ParseNode* node) {
        return node->index_elem->ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
               node->index_elem->nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT;
      });
  if (*method != IndexMethod::kBtree &&
      (index.is_unique || has_order || !index.included_column_indexes.empty()))
    return MakeUnsupportedError(
        fmt::format("UNIQUE, INCLUDE or a sort order with access method \"{}\"", name));
  if (*method == IndexMethod::kHash && index.columns.size() > 1)
    return MakeUnsupportedError("a hash index on several columns");
  return {};
}

Status ResolveOperatorClasses(const Catalog& catalog, const Table& table, Index& index) {
  for (IndexColumn& column : index.columns)
    RETURN_IF_ERROR(ResolveOperatorClass(catalog, index.method, table.GetKeyType(column), column));
  return {};
}

}  // namespace tallydb::sql
