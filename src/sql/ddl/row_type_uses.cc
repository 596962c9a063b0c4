#include "sql/ddl/row_type_uses.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <span>

#include "sql/analyzer/view_access.h"
#include "sql/catalog/bound_text.h"
#include "sql/ddl/column_editor.h"
#include "sql/deparser/dependencies.h"
#include "sql/parser/column_selection.h"
#include "sql/parser/offloading.h"

namespace tallydb::sql {
namespace {

// True if the referenced type, column or routine has values that contain a row of `tables`.
bool ExposesRowType(const Catalog& catalog, const Dependency& dependency,
                    std::span<const Table* const> tables) {
  const auto contains_row = [&](const Type& type) {
    return type.descriptor && std::ranges::any_of(tables, [&](const Table* table) {
             return ContainsType(type, table->id | kRowTypeOidFlag);
           });
  };
  const ObjectAddress& referenced = dependency.referenced;
  if (const Routine* routine = catalog.FindRoutine(referenced.id)) {
    return contains_row(routine->result_type.type) ||
           std::ranges::any_of(routine->parameters, [&](const RoutineParameter& parameter) {
             return parameter.IsOutput() && contains_row(parameter.type.type);
           });
  }
  if (const Table* source = catalog.FindTable(referenced.id);
      source != nullptr && referenced.part == ObjectPart::kColumn &&
      dependency.kind == DependencyKind::kNormal)
    return contains_row(source->columns[referenced.part_id].type);
  const std::optional<Type> type = catalog.FindType(dependency.type_oid);
  return type && contains_row(*type);
}

// Returns the stored expressions of `object`, each between spaces, without double quotes.
std::string JoinStoredExpressions(CatalogObject object) {
  std::string output = " ";
  const auto append = [&](const std::string& text) {
    output += text + ' ';
    return text;
  };
  if (Table* table = std::get_if<Table>(&object)) TransformExpressions(*table, append);
  if (const UserType* domain = std::get_if<UserType>(&object)) {
    append(domain->default_expression);
    for (const CheckConstraint& check : domain->checks) append(check.expression);
  }
  if (const Routine* routine = std::get_if<Routine>(&object)) {
    for (const RoutineParameter& parameter : routine->parameters)
      append(parameter.default_expression);
  }
  std::erase(output, '"');
  return output;
}

bool CanViewReadWholeRow(const Table* view, const Table& table) {
  if (view == nullptr) return false;
  const auto source = std::ranges::find(view->view_sources, table.id, &ViewSource::table_id);
  return source != view->view_sources.end() &&
         std::ssize(source->used_column_indexes) + std::ranges::count(source->column_names, "") ==
             std::ssize(source->column_names) &&
         InspectColumnSelection(view->view_query).can_read_whole_row;
}

Status MakeRowTypeUseError(const Catalog& catalog, const Table& table,
                           const ObjectAddress& dependent) {
  return MakeError(StatusCode::kFeatureNotSupported, "cannot alter {} because {} uses its row type",
                   DescribeAddress(catalog, {table.id}), DescribeAddress(catalog, dependent));
}

}  // namespace

Status CheckRowTypeIsUnused(const Catalog& catalog, const Table& table) {
  std::vector<const Table*> tables = catalog.GetPartitions(table.id).ListAll();
  tables.push_back(&table);
  for (const Dependency& dependency : ListAllDependencies(catalog)) {
    if (catalog.FindRoutine(dependency.dependent.id) == nullptr &&
        ExposesRowType(catalog, dependency, tables))
      return MakeRowTypeUseError(catalog, table, dependency.dependent);
  }
  return MakeOkStatus();
}

Status CheckFieldNameIsUnused(const Catalog& catalog, const Table& table, std::string_view name) {
  std::string word(name);
  std::erase(word, '"');
  ObjectId expanding_view_id = kNoObjectId;  // It can get the whole row from another view.
  bool has_whole_row_view = false;
  for (const Dependency& dependency : ListAllDependencies(catalog)) {
    const bool has_row_value = ExposesRowType(catalog, dependency, std::array{&table});
    if (!has_row_value && dependency.referenced != ObjectAddress{table.id}) continue;
    const std::string text = JoinStoredExpressions(*catalog.FindObject(dependency.dependent.id));
    // A view records the names of the table's columns, but not of the fields of its whole row.
    const bool selects_field = has_row_value || text.find(").") != std::string::npos ||
                               text.find("].") != std::string::npos ||
                               ContainsIdentifier(text, "unnest");
    const Table* view = catalog.FindTable(dependency.dependent.id);
    const bool reads_whole_row = CanViewReadWholeRow(view, table);
    if ((selects_field && ContainsIdentifier(text, word)) ||
        (reads_whole_row && InspectColumnSelection(view->view_query).RequiresFixedRowType()))
      return MakeRowTypeUseError(catalog, table, {dependency.dependent.id});
    has_whole_row_view |= reads_whole_row;
    if (has_row_value && view != nullptr && !view->view_query.empty() &&
        InspectColumnSelection(view->view_query).can_expand_record)
      expanding_view_id = view->id;
  }
  if (has_whole_row_view && expanding_view_id != kNoObjectId)
    return MakeRowTypeUseError(catalog, table, {expanding_view_id});
  return MakeOkStatus();
}

Result<bool> CanViewOutliveColumn(const Catalog& catalog, ObjectId view_id, Table table,
                                  int column_index) {
  const Table* view = catalog.FindTable(view_id);
  if (!CanViewReadWholeRow(view, table)) return false;
  const Status refusal = MakeRowTypeUseError(catalog, table, {view_id});
  table.columns[column_index].is_dropped = true;
  table.columns[column_index].is_not_null = false;
  Catalog new_catalog = catalog;
  new_catalog.Put(std::move(table));
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(view->view_query));
  AnalyzedStatement statement;
  const Status status = RunInlineIf(false, [&] {
    return AnalyzeStoredView(new_catalog, *view, tree->GetStatement(0), statement);
  });
  if (std::ranges::any_of(statement.slots, [](const SlotDescription& slot) {
        return slot.is_used && slot.relation_name == kDroppedColumnRelationName;
      }))
    return false;
  return status.IsOk() ? Result<bool>(true) : refusal;
}

bool CanPolicyOutliveColumn(const Policy& policy, const Table& table, int column_index) {
  const auto needs_column = [&](const PolicyCondition& condition) {
    const auto source = std::ranges::find(condition.sources, table.id, &ViewSource::table_id);
    if (source == condition.sources.end() ||
        std::ranges::count(source->used_column_indexes, column_index) == 0)
      return false;
    const ColumnSelection selection = InspectColumnSelection("SELECT " + condition.text);
    return !selection.can_read_whole_row ||
           selection.names.contains(table.columns[column_index].name) ||
           selection.field_names.contains(table.columns[column_index].name) ||
           condition.text.find("* FROM " + FormatBoundReference(table.id)) != std::string::npos;
  };
  return !needs_column(policy.using_condition) && !needs_column(policy.check_condition);
}

bool ContainsIdentifier(std::string_view text, std::string_view word) {
  const auto is_separator = [](char character) {
    return !absl::ascii_isalnum(character) && character != '_';
  };
  text.remove_suffix(1);
  for (size_t begin = text.find(word, 1); begin != std::string_view::npos;
       begin = text.find(word, begin + 1)) {
    const size_t end = begin + word.size();
    if (is_separator(text[begin - 1]) && (end == text.size() || is_separator(text[end])))
      return true;
  }
  return false;
}

}  // namespace tallydb::sql
