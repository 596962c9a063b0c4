#pragma once

// Analysis of the expressions in DDL statements.

#include <string>
#include <vector>

#include "sql/analyzer/stored_definition.h"
#include "sql/catalog/schema_objects.h"
#include "sql/names/name_resolver.h"
#include "sql/parser/parser.h"
#include "sql/types/cast.h"

namespace tallydb::sql {

struct SchemaExpressionProperties {
  Volatility volatility = Volatility::kImmutable;
  std::vector<int> column_indexes;  // The referenced columns, ascending.
  NameBindings bindings;
  Type type;
  bool omits_domain_checks = false;  // From `volatility`, which release 0.3.0 does not.
};

// The catalog in which names resolve, and the session's state for literals such as 'today'.
struct SchemaContext {
  const Catalog& catalog;
  const EvaluationContext& evaluation;
  ConversionRules conversion_rules = ConversionRules::kVersion5;
};

// Each checks that `expression` is valid for its purpose, with PostgreSQL's errors.
Result<SchemaExpressionProperties> AnalyzeColumnDefault(const ParseNode& expression,
                                                        const Column& column,
                                                        const SchemaContext& context);
Result<SchemaExpressionProperties> AnalyzeCheckConstraint(const ParseNode& expression,
                                                          const Table& table,
                                                          const SchemaContext& context);
Result<SchemaExpressionProperties> AnalyzeIndexPredicate(const ParseNode& expression,
                                                         const Table& table,
                                                         const SchemaContext& context);

Result<SchemaExpressionProperties> AnalyzeIndexKey(const ParseNode& expression, const Table& table,
                                                   const SchemaContext& context);
Result<SchemaExpressionProperties> AnalyzeGeneratedColumn(const ParseNode& expression,
                                                          const Table& table, const Column& column,
                                                          const SchemaContext& context);

struct ViewProperties {
  std::vector<Column> columns;
  std::vector<ViewSource> sources;
  NameBindings bindings;
  bool has_subquery = false;
};

// The USING expression that computes `column` from a row of `table`.
Result<SchemaExpressionProperties> AnalyzeColumnConversion(const ParseNode& expression,
                                                           const Table& table, const Column& column,
                                                           const SchemaContext& context);
// The result has no columns.
Result<ViewProperties> AnalyzePolicyCondition(const ParseNode& expression, const Table& table,
                                              const SchemaContext& context);
Result<ViewProperties> AnalyzeViewQuery(const ParseNode& query, const SchemaContext& context);
// `query` is the stored one of `view`. The result has no columns.
Result<ViewProperties> AnalyzeStoredViewBindings(const Catalog& catalog, const Table& view,
                                                 const ParseNode& query);

Result<SchemaExpressionProperties> AnalyzeTriggerCondition(const ParseNode& expression,
                                                           const Table& table,
                                                           const Trigger& trigger,
                                                           const SchemaContext& context);

}  // namespace tallydb::sql
