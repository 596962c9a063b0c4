#include "sql/analyzer/stored_definition.h"

#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

StoredDefinitionScope::StoredDefinitionScope(StatementBuilder& builder,
                                             ConversionRules conversion_rules, const Table* view,
                                             ViewVisitors visitors)
    : builder_(builder),
      catalog_(builder.GetCatalog().CopyForStoredDefinitions()),
      conversion_rules_(conversion_rules),
      view_(view),
      visitors_(std::move(visitors)),
      outer_text_(builder.ExchangeText({})),
      outer_(builder.ExchangeStoredDefinition(this)) {}

StoredDefinitionScope::~StoredDefinitionScope() {
  builder_.ExchangeText(outer_text_);
  builder_.ExchangeStoredDefinition(outer_);
}

Status AnalyzeStoredView(const Catalog& catalog, Table view, const ParseNode& query,
                         AnalyzedStatement& statement, ViewVisitors visitors,
                         NameBindings* bindings) {
  StatementBuilder builder(statement, &catalog, /*text=*/{});
  view.storage_parameters = {"security_invoker=true"};
  const StoredDefinitionScope definition(builder, view.conversion_rules, &view,
                                         std::move(visitors));
  NameBindings unused_bindings;
  builder.GetBindings().CollectBindings(bindings != nullptr ? *bindings : unused_bindings);
  return AnalyzeStatement(builder, query);
}

}  // namespace tallydb::sql
