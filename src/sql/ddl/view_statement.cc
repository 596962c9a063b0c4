#include "sql/ddl/view_statement.h"

#include <ranges>
#include <set>

#include "sql/analyzer/view_access.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/types/text_format.h"
#include "sql/types/type_versions.h"

namespace tallydb::sql {
namespace {

// A replacement can only add columns, so that other views stay valid.
Status ExtendViewColumns(const Catalog& catalog, const std::vector<Column>& columns, Table& view) {
  if (columns.size() < view.columns.size())
    return {StatusCode::kInvalidTableDefinition, "cannot drop columns from view"};
  for (size_t i = 0; i < columns.size(); ++i) {
    if (ContainsType(columns[i].type, view.id | kRowTypeOidFlag)) {
      return MakeError(StatusCode::kInvalidTableDefinition,
                       "composite type {} cannot be made a member of itself", view.name);
    }
    if (i == view.columns.size()) {
      if (view.row_type.descriptor) RETURN_IF_ERROR(CheckRowTypeIsUnused(catalog, view));
      view.columns.push_back(columns[i]);
    } else if (columns[i].name != view.columns[i].name || columns[i].type != view.columns[i].type ||
               columns[i].has_c_collation != view.columns[i].has_c_collation) {
      return MakeError(StatusCode::kInvalidTableDefinition,
                       "cannot change name, data type or collation of view column \"{}\"",
                       view.columns[i].name);
    }
  }
  return MakeOkStatus();
}

bool KeepsColumnTypes(const Table& view, const std::vector<Column>& columns) {
  return std::ranges::equal(view.columns, columns | std::views::take(view.columns.size()), {},
                            &Column::type, &Column::type);
}

// RENAME VALUE can commit between the analysis of a query and the lock on the view that it
// replaces.
Status RefreshEnumLiterals(const SchemaEditor& editor, NameBindings& bindings) {
  Arena arena;
  EvaluationContext context = editor.GetEvaluationContext();
  context.arena = &arena;
  for (auto& [location, literal] : bindings.literals) {
    if (!IsUserDefinedType(literal.type)) continue;
    const std::optional<Type> current_type = editor.GetCatalog().FindType(GetTypeOid(literal.type));
    if (!current_type || IsSameVersion(literal.type, *current_type)) continue;
    Value value;
    RETURN_IF_ERROR(ParseText(context, literal.type, literal.text, value));
    ASSIGN_OR_RETURN(value, ConvertToVersion(value, literal.type, *current_type, arena));
    literal.text = FormatValue(value, context);
    literal.type = *current_type;
  }
  return {};
}

}  // namespace

Result<ViewProperties> AnalyzeUnderLocks(SchemaEditor& editor,
                                         absl::FunctionRef<Result<ViewProperties>()> analyze) {
  for (std::set<ObjectId> locked_ids;;) {
    const Catalog& catalog = editor.GetCatalog();
    const size_t locked_count = locked_ids.size();
    ASSIGN_OR_RETURN(ViewProperties properties, analyze());
    for (const ViewSource& source : properties.sources) {
      locked_ids.insert(source.table_id);
      RETURN_IF_ERROR(editor.LockObject(source.table_id, TableLockMode::kAccessShare));
    }
    if (locked_ids.size() == locked_count || &editor.GetCatalog() == &catalog) return properties;
  }
}

Status NameQueryColumns(ParseNodeList names, std::vector<Column>& columns) {
  if (names.size() > columns.size())
    return {StatusCode::kSyntaxError, "too many column names were specified"};
  std::set<std::string_view> used_names;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (i < names.size()) columns[i].name = GetStringValue(*names[i]);
    if (!used_names.insert(columns[i].name).second) {
      return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" specified more than once",
                       columns[i].name);
    }
  }
  return MakeOkStatus();
}

bool ReadsTemporaryRelation(const Catalog& catalog, const ViewProperties& query) {
  return std::ranges::any_of(query.bindings.objects, [&](const auto& binding) {
    const Relation relation = catalog.FindRelation(binding.second);
    return relation.Exists() && catalog.IsTemporarySchema(relation.GetSchemaId());
  });
}

Status CreateView(SchemaEditor& editor, const PgQuery__ViewStmt& statement) {
  if (*statement.view->relpersistence == 'u')
    return {StatusCode::kSyntaxError, "views cannot be unlogged"};
  ASSIGN_OR_RETURN(ViewProperties properties, AnalyzeUnderLocks(editor, [&] {
                     return AnalyzeViewQuery(*statement.query, editor.GetSchemaContext());
                   }));
  bool is_temporary = *statement.view->relpersistence == 't';
  if (ReadsTemporaryRelation(editor.GetCatalog(), properties) && !std::exchange(is_temporary, true))
    editor.SendNotice(fmt::format("view \"{}\" will be a temporary view", statement.view->relname));
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   editor.ResolveCreationSchema(QualifiedName::FromRangeVariable(*statement.view),
                                                is_temporary));
  Table view{.name = statement.view->relname, .schema_id = schema_id, .kind = TableKind::kView};
  RETURN_IF_ERROR(editor.LockName(schema_id, view.name));
  if (statement.replace && editor.GetCatalog().FindRelation(schema_id, view.name).Exists()) {
    ASSIGN_OR_RETURN(const Relation relation,
                     editor.LockRelation({GetSchemaName(editor.GetCatalog(), schema_id), view.name},
                                         {.kind = RelationKind::kView}));
    view = *relation.table;
    view.storage_parameters.clear();
    if (properties.bindings.conversion_rules && !KeepsColumnTypes(view, properties.columns)) {
      // The placeholder of pg_dump has the column types that an earlier release has derived.
      Result<ViewProperties> earlier_properties = AnalyzeUnderLocks(editor, [&] {
        SchemaContext context = editor.GetSchemaContext();
        context.conversion_rules = ConversionRules::kVersion2;
        return AnalyzeViewQuery(*statement.query, context);
      });
      if (earlier_properties.IsOk() && KeepsColumnTypes(view, earlier_properties->columns))
        properties = *std::move(earlier_properties);
    }
  } else {
    RETURN_IF_ERROR(editor.ReserveName(schema_id, view.name));
    RETURN_IF_ERROR(editor.ReserveTypeName(schema_id, view.name));
    ASSIGN_OR_RETURN(view.id, editor.AllocateId());
    ASSIGN_OR_RETURN(view.access, editor.MakeOwnerAccess(kTablePrivileges, schema_id));
  }
  RETURN_IF_ERROR(SetStorageParameters(RelationKind::kView, PARSE_LIST(statement, options),
                                       view.storage_parameters));

  if (statement.with_check_option != PG_QUERY__VIEW_CHECK_OPTION__NO_CHECK_OPTION) {
    if (HasCheckOption(view))
      return {StatusCode::kInvalidParameterValue,
              "parameter \"check_option\" specified more than once"};
    view.storage_parameters.emplace_back(statement.with_check_option ==
                                                 PG_QUERY__VIEW_CHECK_OPTION__LOCAL_CHECK_OPTION
                                             ? "check_option=local"
                                             : "check_option=cascaded");
  }
  RETURN_IF_ERROR(NameQueryColumns(PARSE_LIST(statement, aliases), properties.columns));
  for (size_t index = view.columns.size(); index < properties.columns.size(); ++index)
    RETURN_IF_ERROR(editor.CheckTypeUsage(properties.columns[index].type));
  RETURN_IF_ERROR(ExtendViewColumns(editor.GetCatalog(), properties.columns, view));
  RETURN_IF_ERROR(RefreshEnumLiterals(editor, properties.bindings));
  ASSIGN_OR_RETURN(view.view_query, editor.FormatDefinition(*statement.query, properties.bindings,
                                                            view.conversion_rules));
  editor.MarkCheckedLiterals(properties.bindings, view.conversion_rules);
  view.view_sources = std::move(properties.sources);
  editor.Put(std::move(view));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
