#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "commit/pipeline/commit_group.h"
#include "log/log_entry.h"

namespace tallydb {

// What the applier must do for some entries besides writing their rows.
struct EntryEffects {
  bool changes_catalog = false;
  bool changes_large_write_state = false;
  bool is_comparison_point = false;
  // The write of the last chunk, and its chunks so far. A prepared group has none.
  LargeWriteId uploaded_id;
  uint32_t uploaded_chunk_count = 0;

  void Add(const EntryEffects& other) {
    changes_catalog |= other.changes_catalog;
    changes_large_write_state |= other.changes_large_write_state;
    is_comparison_point |= other.is_comparison_point;
  }
};

// Returns nullopt unless `entry` is a commit group.
std::optional<GroupRecord> ReadFirstRecord(const LogEntry& entry);
// Returns the large write that `entry` commits. Such a record is alone in its entry.
std::optional<LargeWriteId> FindCommittedLargeWrite(const LogEntry& entry);

// The engine writes of consecutive log entries. Reusable, so that its buffers are allocated once.
class MutationBatch {
 public:
  // The entry's bytes must stay alive until Clear.
  Status AddEntry(const LogEntry& entry);
  // `mutation_list` must stay alive until Clear.
  Status AddMutationList(std::string_view mutation_list);
  void Clear();

  size_t GetAddedCount() const { return added_.size(); }
  const EntryEffects& GetEffects() const { return effects_; }

  // Returns the last mutation of each key, sorted by key and without the rows of dropped keyspaces.
  // Its parts can therefore be written in parallel, and a frequently updated row is written once.
  // Valid until the next call of a non-const method.
  std::span<const Mutation> Coalesce();

 private:
  // Most comparisons are decided by the first 16 bytes, without an access to the key.
  struct SortKey {
    uint64_t high_prefix;
    uint64_t low_prefix;
    size_t added_index;
  };

  Status AddRecord(const GroupRecord& record);

  std::vector<Mutation> added_;
  std::vector<SortKey> sort_keys_;
  std::vector<Mutation> coalesced_;
  std::deque<std::string> generated_bytes_;  // The keys and values that no entry holds.
  EntryEffects effects_;
};

// Returns part `number` of `part_count` contiguous parts of nearly equal length.
inline std::span<const Mutation> GetPart(std::span<const Mutation> mutations, size_t number,
                                         size_t part_count) {
  const size_t begin = mutations.size() * number / part_count;
  return mutations.subspan(begin, mutations.size() * (number + 1) / part_count - begin);
}

}  // namespace tallydb
