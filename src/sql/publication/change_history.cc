#include "sql/publication/change_history.h"

#include "commit/pipeline/commit_group.h"
#include "sql/catalog/catalog_codec.h"
#include "transaction/engine_reads.h"
#include "transaction/writes/change_list.h"

namespace tallydb::sql {
namespace {

// Stops when `visit` returns false.
Status VisitHistory(const EngineSnapshot& snapshot, KeyRange range, ScanDirection direction,
                    absl::FunctionRef<bool(std::string_view key, const ChangeHistory&)> visit) {
  const auto cursor = snapshot.OpenCursor(std::move(range), direction);
  while (true) {
    YieldIfTimeSliceExpired();
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
    if (!has_row) return {};
    ASSIGN_OR_RETURN(const ChangeHistory history, DecodeChangeHistory(cursor->GetValue()));
    if (!visit(cursor->GetKey(), history)) return {};
  }
}

}  // namespace

Result<std::shared_ptr<const Catalog>> LoadEarlierCatalog(const EngineSnapshot& snapshot,
                                                          LogIndex index) {
  std::map<std::string, std::string> rows;  // The oldest value of each key; empty if it was absent.
  RETURN_IF_ERROR(VisitHistory(
      snapshot, {MakeChangeHistoryKey(index, 0), MakeKeyspaceRange(kChangeHistoryKeyspace).end},
      ScanDirection::kForward, [&](std::string_view, const ChangeHistory& history) {
        for (ByteReader reader(history.catalog_undo); const auto mutation = ReadMutation(reader);)
          rows.emplace(mutation->key, mutation->value);
        return true;
      }));
  RETURN_IF_ERROR(
      VisitKeyspace(snapshot, kCatalogKeyspace, [&](std::string_view key, std::string_view value) {
        rows.emplace(key, value);
        return MakeOkStatus();
      }));
  std::string mutation_list;
  for (const auto& [key, value] : rows) {
    if (!value.empty()) AppendMutation(mutation_list, {MutationType::kPut, key, value});
  }
  return ApplyCatalogMutations(std::make_shared<Catalog>(), mutation_list);
}

Result<std::shared_ptr<const Catalog>> ApplyCatalogMutations(
    const std::shared_ptr<const Catalog>& catalog, std::string_view mutation_list) {
  std::shared_ptr<Catalog> result;
  std::vector<std::string_view> definitions;
  for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);) {
    if (GetKeyspace(mutation->key) != kCatalogKeyspace) continue;
    if (!result) result = std::make_shared<Catalog>(*catalog);
    // Removing first keeps the name index right when objects have exchanged names.
    ASSIGN_OR_RETURN(const ObjectId id, DecodeCatalogKey(mutation->key));
    result->Remove(id);
    if (mutation->type == MutationType::kPut) definitions.push_back(mutation->value);
  }
  if (!result) return catalog;
  for (const std::string_view definition : definitions) {
    YieldIfTimeSliceExpired();
    ASSIGN_OR_RETURN(CatalogObject object, DecodeCatalogObject(definition));
    result->Put(std::move(object));
  }
  result->TakeReplacedObjects();
  return std::shared_ptr<const Catalog>(std::move(result));
}

Result<LogIndex> FindFirstRetainedIndex(const EngineSnapshot& snapshot, uint64_t limit_bytes) {
  LogIndex index{};
  uint64_t size_bytes = 0;
  RETURN_IF_ERROR(VisitHistory(snapshot, MakeKeyspaceRange(kChangeHistoryKeyspace),
                               ScanDirection::kBackward,
                               [&](std::string_view key, const ChangeHistory& history) {
                                 size_bytes += history.segments.size_bytes;
                                 if (size_bytes <= limit_bytes) return true;
                                 index = GetChangeHistoryIndex(key) + 1;
                                 return false;
                               }));
  return index;
}

Result<std::vector<std::string>> ListUnusedHistoryKeys(const EngineSnapshot& snapshot,
                                                       LogIndex first_needed_index) {
  constexpr size_t kBatchKeyCount = 1024;
  constexpr uint64_t kMinimumBatchSizeBytes = 1 << 20;
  std::vector<std::string> keys;
  uint64_t size_bytes = 0;
  RETURN_IF_ERROR(VisitHistory(
      snapshot, {MakeKey(kChangeHistoryKeyspace), MakeChangeHistoryKey(first_needed_index, 0)},
      ScanDirection::kForward, [&](std::string_view key, const ChangeHistory& history) {
        keys.emplace_back(key);
        for (uint64_t index = 0; index < history.segments.segment_count; ++index)
          keys.push_back(history.segments.MakeSegmentKey(index));
        size_bytes += history.segments.size_bytes + history.catalog_undo.size();
        return keys.size() < kBatchKeyCount;
      }));
  if (keys.size() < kBatchKeyCount && size_bytes < kMinimumBatchSizeBytes) keys.clear();
  return keys;
}

}  // namespace tallydb::sql
