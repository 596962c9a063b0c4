#pragma once

#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// Resolves the function names in the definition of the aggregate `routine`, and sets its result
// type.
Status BindAggregateFunctions(const SchemaContext& context, ObjectId role_id, Routine& routine);

Result<AggregateSteps> AnalyzeAggregateSteps(StatementBuilder& builder, const RoutineCall& call);

}  // namespace tallydb::sql
