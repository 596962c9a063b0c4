// The sizes of tables and indexes.

#include "sql/catalog/catalog.h"
#include "sql/functions/registry.h"
#include "sql/system/system_objects.h"
#include "sql/system/system_state.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

void AppendKeyspaces(const Table& table, bool includes_rows, bool includes_indexes,
                     std::vector<KeyspaceId>& keyspaces) {
  if (includes_rows && table.IsStored()) keyspaces.push_back(table.keyspace);
  if (includes_indexes)
    std::ranges::transform(table.indexes, std::back_inserter(keyspaces), &Index::keyspace);
}

// The primary key has no size of its own: it is the order of the rows.
template <bool kIncludesRelation, bool kIncludesIndexes>
Status CallRelationSize(EvaluationContext& context, Arguments arguments, Value& result) {
  const Relation relation = context.session->GetCatalog().FindRelation(arguments[0].GetInteger());
  result = Value();
  if (!relation.Exists()) return MakeOkStatus();
  std::vector<KeyspaceId> keyspaces;
  if (relation.IsTable())
    AppendKeyspaces(*relation.table, kIncludesRelation, kIncludesIndexes, keyspaces);
  if (kIncludesRelation && relation.index != nullptr &&
      relation.index->keyspace != relation.table->keyspace)
    keyspaces.push_back(relation.index->keyspace);
  ASSIGN_OR_RETURN(const int64_t size_bytes,
                   context.session->GetSystemState().EstimateSizeBytes(keyspaces));
  result = Value::MakeInt8(size_bytes);
  return MakeOkStatus();
}

Result<int64_t> EstimateDatabaseSize(EvaluationContext& context, std::string_view name) {
  if (name != context.session->GetDatabaseName())
    return MakeError(StatusCode::kInvalidCatalogName, "database \"{}\" does not exist", name);
  std::vector<KeyspaceId> keyspaces;
  for (const auto& [id, table] : context.session->GetCatalog().GetTables())
    AppendKeyspaces(*table, /*includes_rows=*/true, /*includes_indexes=*/true, keyspaces);
  return context.session->GetSystemState().EstimateSizeBytes(keyspaces);
}

std::string FormatSize(int64_t size_bytes) {
  constexpr int64_t kUnitLimit = 10 * 1024L;
  if (size_bytes > -kUnitLimit && size_bytes < kUnitLimit)
    return fmt::format("{} bytes", size_bytes);
  constexpr std::string_view kUnits[] = {"kB", "MB", "GB", "TB", "PB"};
  int64_t half_unit_count = size_bytes / 512;
  size_t unit_index = 0;
  for (; std::abs(half_unit_count) >= 2 * kUnitLimit - 1 && unit_index + 1 < std::size(kUnits);
       ++unit_index)
    half_unit_count /= 1024;
  return fmt::format("{} {}", (half_unit_count + (size_bytes < 0 ? -1 : 1)) / 2,
                     kUnits[unit_index]);
}

}  // namespace

void RegisterSizeFunctions(FunctionRegistry& registry) {
  registry.AddScalar("pg_relation_size", {kRegclass}, kInt8, CallRelationSize<true, false>)
      .MarkStable();
  registry.AddScalar("pg_table_size", {kRegclass}, kInt8, CallRelationSize<true, false>)
      .MarkStable();
  registry.AddScalar("pg_indexes_size", {kRegclass}, kInt8, CallRelationSize<false, true>)
      .MarkStable();
  registry.AddScalar("pg_total_relation_size", {kRegclass}, kInt8, CallRelationSize<true, true>)
      .MarkStable();
  registry
      .Add<kInt8>("pg_database_size", {kName},
                  [](EvaluationContext& context, std::string_view name) {
                    return EstimateDatabaseSize(context, name);
                  })
      .MarkStable();
  registry.Add<kText>("pg_size_pretty", {kInt8},
                      [](int64_t size_bytes) { return FormatSize(size_bytes); });
}

}  // namespace tallydb::sql
