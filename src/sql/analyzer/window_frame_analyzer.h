#pragma once

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

bool HasFrameClause(const PgQuery__WindowDef& node);

// Sets the frame of `window`, which must already have its order keys.
Status AnalyzeWindowFrame(Scope& scope, const PgQuery__WindowDef& node, WindowCall& window);

}  // namespace tallydb::sql
