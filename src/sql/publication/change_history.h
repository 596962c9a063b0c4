#pragma once

// Reads kChangeHistoryKeyspace, which has a row for each commit with DDL or a large change list.

#include <vector>

#include "engine/snapshot.h"
#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Returns the catalog that preceded the entry `index`. A slot must retain that entry in `snapshot`.
Result<std::shared_ptr<const Catalog>> LoadEarlierCatalog(const EngineSnapshot& snapshot,
                                                          LogIndex index);
// Returns `catalog` with the catalog rows of `mutation_list`, or the same pointer if it has none.
Result<std::shared_ptr<const Catalog>> ApplyCatalogMutations(
    const std::shared_ptr<const Catalog>& catalog, std::string_view mutation_list);

// Returns the lowest index from which the segments of change lists total at most `limit_bytes`.
Result<LogIndex> FindFirstRetainedIndex(const EngineSnapshot& snapshot, uint64_t limit_bytes);
// Returns a batch of the history rows and segments of the entries before `first_needed_index`.
// Returns none while they are too few to justify a commit.
Result<std::vector<std::string>> ListUnusedHistoryKeys(const EngineSnapshot& snapshot,
                                                       LogIndex first_needed_index);

}  // namespace tallydb::sql
