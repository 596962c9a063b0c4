#include "sql/analyzer/stored_definition.h"

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

StoredDefinitionScope::StoredDefinitionScope(StatementBuilder& builder, const Table* view)
    : builder_(builder),
      catalog_(builder.GetCatalog().CopyForStoredDefinitions()),
      view_(view),
      outer_text_(builder.ExchangeText({})),
      outer_(builder.ExchangeStoredDefinition(this)) {}

StoredDefinitionScope::~StoredDefinitionScope() {
  builder_.ExchangeText(outer_text_);
  builder_.ExchangeStoredDefinition(outer_);
}

}  // namespace tallydb::sql
