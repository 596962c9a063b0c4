#include "sql/system/snapshot_description.h"

#include "sql/executor/snapshot_catalog.h"
#include "sql/routines/routine_host.h"

namespace tallydb::sql {

Result<std::optional<std::string>> DescribeInSnapshot(
    const EvaluationContext& context,
    absl::FunctionRef<std::optional<std::string>(const Catalog&)> describe) {
  // RoutineHost is the only implementation of RoutineCaller.
  auto& host = static_cast<RoutineHost&>(context.session->GetRoutineCaller());
  ASSIGN_OR_RETURN(const auto catalog, FindSnapshotCatalog(host.GetEnvironment()));
  if (auto text = catalog ? describe(*catalog) : std::nullopt) return text;
  return describe(context.session->GetCatalog());
}

}  // namespace tallydb::sql
