#include "sql/migration/definition_bindings.h"

#include "sql/catalog/version1_expressions.h"
#include "sql/ddl/partition_statements.h"
#include "sql/deparser/stored_expression.h"

namespace tallydb::sql {
namespace {

// A definition whose analysis fails is already unusable, and stays unchanged.
class DefinitionBinder {
 public:
  explicit DefinitionBinder(const Catalog& catalog)
      : catalog_(catalog.CopyForStoredDefinitions()) {}

  // Returns nothing if `object` has all its bindings.
  std::optional<CatalogObject> BindObject(CatalogObject object) {
    if (Table* table = std::get_if<Table>(&object)) {
      BindTable(*table);
    } else if (UserType* domain = std::get_if<UserType>(&object)) {
      BindExpression(domain->default_expression, domain->conversion_rules);
      for (CheckConstraint& check : domain->checks)
        BindExpression(check.expression, check.conversion_rules,
                       {.columns = {{"value", domain->base_type}}});
    } else if (Routine* routine = std::get_if<Routine>(&object)) {
      for (RoutineParameter& parameter : routine->parameters)
        BindExpression(parameter.default_expression, parameter.conversion_rules);
    }
    return has_changed_ ? std::optional(std::move(object)) : std::nullopt;
  }

 private:
  void BindTable(Table& table) {
    for (Column& column : table.columns)
      BindExpression(column.default_expression, column.conversion_rules, table);
    for (CheckConstraint& check : table.checks)
      BindExpression(check.expression, check.conversion_rules, table);
    for (Index& index : table.indexes) {
      BindExpression(index.predicate, index.conversion_rules, table);
      for (IndexColumn& column : index.columns)
        BindExpression(column.expression, column.conversion_rules, table);
    }
    for (Trigger& trigger : table.triggers) {
      BindText(trigger.condition, [&](const ParseNode& node) {
        return AnalyzeTriggerCondition(node, table, trigger,
                                       {catalog_, evaluation_, trigger.conversion_rules});
      });
    }
    for (Policy& policy : table.policies) {
      for (PolicyCondition* condition : {&policy.using_condition, &policy.check_condition}) {
        BindText(
            condition->text,
            [&](const ParseNode& node) {
              return AnalyzePolicyCondition(node, table,
                                            {catalog_, evaluation_, condition->conversion_rules});
            },
            condition->sources);
      }
    }
    BindText(
        table.view_query,
        [&](const ParseNode& node) { return AnalyzeStoredViewBindings(catalog_, table, node); },
        table.view_sources, /*is_query=*/true);
  }

  void BindExpression(std::string& text, ConversionRules rules, const Table& table = {}) {
    BindText(text, [&](const ParseNode& node) {
      return AnalyzeColumnConversion(node, table, /*column=*/{}, {catalog_, evaluation_, rules});
    });
  }

  void BindText(std::string& text, const auto& analyze, std::span<ViewSource> sources = {},
                bool is_query = false) {
    if (text.empty()) return;
    const auto tree = is_query ? ParseTree::Parse(text) : ParseTree::ParseExpression(text);
    if (!tree.IsOk()) return;
    const ParseNode& node = is_query ? (*tree)->GetStatement(0) : (*tree)->GetExpression();
    auto properties = analyze(node);
    if (!properties.IsOk()) return;
    if constexpr (requires { properties->sources; }) AddGroupedKeys(properties->sources, sources);
    // Binding any other literal would replace one such as 'today' with its current value.
    std::erase_if(properties->bindings.literals, [](const auto& entry) {
      const TypeId type = entry.second.type.id;
      return !IsOidAliasType(type) && GetElementType(type) != TypeId::kEnum;
    });
    const Result<std::string> old_text = StoredExpression(node).Format();
    const Result<std::string> new_text = StoredExpression(node, properties->bindings).Format();
    if (!old_text.IsOk() || !new_text.IsOk() || *old_text == *new_text) return;
    text = GetVersion1Prefix(text) + *new_text;
    has_changed_ = true;
  }

  void AddGroupedKeys(std::span<const ViewSource> analyzed_sources, std::span<ViewSource> sources) {
    for (ViewSource& source : sources) {
      const auto analyzed =
          std::ranges::find(analyzed_sources, source.table_id, &ViewSource::table_id);
      if (analyzed == analyzed_sources.end() || source.grouped_key_id != kNoObjectId) continue;
      source.grouped_key_id = analyzed->grouped_key_id;
      has_changed_ |= source.grouped_key_id != kNoObjectId;
    }
  }

  const Catalog catalog_;
  const EvaluationContext evaluation_{};
  bool has_changed_ = false;
};

}  // namespace

bool LacksBindings(const Catalog& catalog, const CatalogObject& object) {
  if (const Table* table = std::get_if<Table>(&object); table != nullptr && table->IsPartition())
    return false;
  return DefinitionBinder(catalog).BindObject(object) ||
         std::ranges::any_of(catalog.GetPartitions(GetObjectId(object)).ListAll(),
                             [&](const Table* partition) {
                               return DefinitionBinder(catalog).BindObject(*partition).has_value();
                             });
}

Status AddMissingBindings(SchemaEditor& editor, ObjectId id) {
  ASSIGN_OR_RETURN(std::vector<ObjectId> ids,
                   LockPartitions(editor, id, TableLockMode::kShareUpdateExclusive));
  ids.push_back(id);
  for (const ObjectId object_id : ids) {
    const Catalog& catalog = editor.GetCatalog();
    if (auto object = DefinitionBinder(catalog).BindObject(*catalog.FindObject(object_id)))
      editor.Put(*std::move(object));
  }
  return {};
}

}  // namespace tallydb::sql
