#include "sql/analyzer/stored_definition.h"

#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

StoredDefinitionScope::StoredDefinitionScope(StatementBuilder& builder, const Table* view,
                                             StarVisitor star_visitor)
    : builder_(builder),
      catalog_(builder.GetCatalog().CopyForStoredDefinitions()),
      view_(view),
      star_visitor_(std::move(star_visitor)),
      outer_text_(builder.ExchangeText({})),
      outer_(builder.ExchangeStoredDefinition(this)) {}

StoredDefinitionScope::~StoredDefinitionScope() {
  builder_.ExchangeText(outer_text_);
  builder_.ExchangeStoredDefinition(outer_);
}

Status AnalyzeStoredView(const Catalog& catalog, Table view, const ParseNode& query,
                         AnalyzedStatement& statement, StarVisitor star_visitor) {
  StatementBuilder builder(statement, &catalog, /*text=*/{});
  NameBindings unused_bindings;
  builder.CollectBindings(unused_bindings);
  view.storage_parameters = {"security_invoker=true"};
  const StoredDefinitionScope definition(builder, &view, std::move(star_visitor));
  return AnalyzeStatement(builder, query);
}

}  // namespace tallydb::sql
