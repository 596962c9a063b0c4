#include "sql/system/snapshot_description.h"

#include "sql/executor/snapshot_catalog.h"
#include "sql/routines/routine_host.h"

namespace tallydb::sql {

std::optional<std::string> EvaluateWithSearchPath(const EvaluationContext& context,
                                                  const Catalog& catalog,
                                                  CatalogDescriber describe) {
  context.session->GetRoutineCaller().RecordSearchPathRead(catalog, describe);
  return describe(catalog);
}

Result<std::optional<std::string>> DescribeInSnapshot(const EvaluationContext& context,
                                                      CatalogDescriber describe) {
  // RoutineHost is the only implementation of RoutineCaller.
  auto& host = static_cast<RoutineHost&>(context.session->GetRoutineCaller());
  ASSIGN_OR_RETURN(const auto catalog, FindSnapshotCatalog(host.GetEnvironment()));
  if (auto text = catalog ? EvaluateWithSearchPath(context, *catalog, describe) : std::nullopt)
    return text;
  return EvaluateWithSearchPath(context, context.session->GetCatalog(), describe);
}

}  // namespace tallydb::sql
