#include "sql/routines/routine_cache.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/memory_governor.h"
#include "sql/analyzer/routine_resolution.h"
#include "sql/routines/sql_routine.h"

namespace tallydb::sql {
namespace {

class RoutineCache {
 public:
  struct Entry {
    std::vector<Type> parameter_types;
    std::shared_ptr<CompiledRoutine> compiled;
    ObjectId authorized_role_id = kNoObjectId;
  };

  // The result is valid until the fiber suspends.
  Entry* Find(const Catalog& catalog, const RoutineVariant& variant) {
    if (++use_count_ % kLookupsPerExpiry == 0) {
      EraseVersions([&](const Version& version) {
        return version.last_use_number + kLookupsPerExpiry < use_count_ &&
               !version.catalog->HasSameObjects(catalog);
      });
    }
    const auto version = versions_.find(&catalog);
    if (version == versions_.end()) return nullptr;
    version->second.last_use_number = use_count_;
    const auto entries = version->second.entries.find(MakeKey(variant));
    if (entries == version->second.entries.end()) return nullptr;
    for (Entry& entry : entries->second) {
      if (std::ranges::equal(entry.parameter_types, variant.parameter_types, IsSameVersion))
        return &entry;
    }
    return nullptr;
  }

  void Add(const std::shared_ptr<const Catalog>& catalog, const RoutineVariant& variant,
           Entry entry) {
    // The trees and plans of a body take about 100 times the size of its text.
    constexpr size_t kMaximumSourceSizeBytes = 256 << 10;
    constexpr size_t kEntryOverheadBytes = 64;
    // Each search path of each schema version is a catalog, which the cache keeps alive.
    constexpr size_t kMaximumCatalogCount = 16;
    EraseReplacedVersions(*catalog);
    while (source_size_bytes_ > MemoryGovernor::ScaleThreadCacheSize(kMaximumSourceSizeBytes) ||
           versions_.size() > kMaximumCatalogCount) {
      const auto oldest = std::ranges::min_element(
          versions_, {}, [](const auto& version) { return version.second.last_use_number; });
      source_size_bytes_ -= oldest->second.source_size_bytes;
      versions_.erase(oldest);
    }
    Version& version = versions_[catalog.get()];
    version.catalog = catalog;
    version.last_use_number = use_count_;
    version.entries[MakeKey(variant)].push_back(std::move(entry));
    const size_t size_bytes = variant.routine.body.size() + kEntryOverheadBytes;
    version.source_size_bytes += size_bytes;
    source_size_bytes_ += size_bytes;
  }

 private:
  using Key = std::tuple<ObjectId, ObjectId, bool>;

  struct Version {
    std::shared_ptr<const Catalog> catalog;
    absl::flat_hash_map<Key, std::vector<Entry>> entries;
    size_t source_size_bytes = 0;
    uint64_t last_use_number = 0;
  };

  static constexpr uint64_t kLookupsPerExpiry = 256;

  void EraseVersions(absl::FunctionRef<bool(const Version&)> is_erased) {
    absl::erase_if(versions_, [&](const auto& version) {
      if (!is_erased(version.second)) return false;
      source_size_bytes_ -= version.second.source_size_bytes;
      return true;
    });
  }

  // Keeps one schema version besides that of `catalog`, because a statement that began before DDL,
  // or a transaction with uncommitted DDL, alternates with the other sessions of the thread.
  void EraseReplacedVersions(const Catalog& catalog) {
    const Version* latest_other = nullptr;
    for (const auto& [address, version] : versions_) {
      if (!address->HasSameObjects(catalog) &&
          (latest_other == nullptr || version.last_use_number > latest_other->last_use_number))
        latest_other = &version;
    }
    if (latest_other == nullptr) return;
    EraseVersions([&catalog, &other = *latest_other->catalog](const Version& version) {
      return !version.catalog->HasSameObjects(catalog) && !version.catalog->HasSameObjects(other);
    });
  }

  static Key MakeKey(const RoutineVariant& variant) {
    return {variant.routine.id, variant.trigger_owner_id, variant.has_c_collation};
  }

  absl::flat_hash_map<const Catalog*, Version> versions_;
  size_t source_size_bytes_ = 0;
  uint64_t use_count_ = 0;
};

RoutineCache& GetRoutineCache() {
  thread_local RoutineCache cache;
  return cache;
}

// `catalog` is a copy, because the session's pointer can change while the parser suspends.
Result<std::shared_ptr<CompiledRoutine>> CompileVariant(
    std::shared_ptr<const Catalog> catalog,  // NOLINT(performance-*)
    const RoutineVariant& variant, PlpgsqlCompiler compile_plpgsql) {
  std::vector<Type> types(variant.parameter_types.begin(), variant.parameter_types.end());
  RoutineCache::Entry entry{types};
  if (types.empty()) types = MakeExampleCall(variant.routine).parameter_types;
  ASSIGN_OR_RETURN(entry.compiled, variant.routine.language == RoutineLanguage::kSql
                                       ? CompileSqlRoutine(variant.routine, types)
                                       : compile_plpgsql(*catalog, variant.routine, types));
  entry.compiled->SetHasCCallCollation(variant.has_c_collation);
  GetRoutineCache().Add(catalog, variant, entry);
  return entry.compiled;
}

}  // namespace

Result<std::shared_ptr<CompiledRoutine>> GetCompiledRoutine(
    const std::shared_ptr<const Catalog>& catalog, const RoutineVariant& variant,
    ObjectId caller_role_id, PlpgsqlCompiler compile_plpgsql) {
  RoutineCache::Entry* entry = GetRoutineCache().Find(*catalog, variant);
  if (caller_role_id != kNoObjectId &&
      (entry == nullptr || entry->authorized_role_id != caller_role_id)) {
    RETURN_IF_ERROR(CheckExecutePrivilege(*catalog, caller_role_id, variant.routine));
    if (entry != nullptr) entry->authorized_role_id = caller_role_id;
  }
  return entry != nullptr ? entry->compiled : CompileVariant(catalog, variant, compile_plpgsql);
}

}  // namespace tallydb::sql
