#pragma once

// Analysis of the expressions in DDL statements.

#include <map>
#include <string>
#include <vector>

#include "sql/catalog/schema_objects.h"
#include "sql/parser/parser.h"
#include "sql/system/name_resolver.h"
#include "sql/types/cast.h"

namespace tallydb::sql {

struct SchemaExpressionProperties {
  Volatility volatility = Volatility::kImmutable;
  std::vector<int> column_indexes;  // The referenced columns, ascending.
  // By location, the text to store for each literal that depends on the time or the time zone.
  std::map<int, std::string> resolved_literals;
};

// Each checks that `expression` is valid for its purpose, with PostgreSQL's errors.
Result<SchemaExpressionProperties> AnalyzeColumnDefault(const ParseNode& expression,
                                                        const Column& column,
                                                        const EvaluationContext& context);
Result<SchemaExpressionProperties> AnalyzeCheckConstraint(const ParseNode& expression,
                                                          const Table& table,
                                                          const EvaluationContext& context);
Result<SchemaExpressionProperties> AnalyzeIndexPredicate(const ParseNode& expression,
                                                         const Table& table,
                                                         const EvaluationContext& context);

Result<SchemaExpressionProperties> AnalyzeTriggerCondition(const ParseNode& expression,
                                                           const Table& table,
                                                           const Trigger& trigger,
                                                           const EvaluationContext& context);

}  // namespace tallydb::sql
