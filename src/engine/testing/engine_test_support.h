#pragma once

#include <functional>
#include <map>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "engine/engine.h"

namespace tallydb {

using RowList = std::vector<std::pair<std::string, std::string>>;

// The range of every key that a snapshot can show.
inline KeyRange MakeFullRange() { return {"", "\xFF\xFF"}; }

// Reads as an event loop does: with kCacheOnly, and again with kAllowDisk after a miss.
inline Result<RowList> ScanRows(const EngineSnapshot& snapshot, KeyRange range = MakeFullRange(),
                                ScanDirection direction = ScanDirection::kForward) {
  RowList rows;
  const auto cursor = snapshot.OpenCursor(std::move(range), direction);
  for (ReadTier tier = ReadTier::kCacheOnly;;) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(tier));
    if (outcome == ReadOutcome::kNotFound) return rows;
    if (outcome == ReadOutcome::kFound) rows.emplace_back(cursor->GetKey(), cursor->GetValue());
    tier = outcome == ReadOutcome::kNeedsDisk ? ReadTier::kAllowDisk : ReadTier::kCacheOnly;
  }
}

inline Result<std::optional<std::string>> ReadRow(const EngineSnapshot& snapshot,
                                                  std::string_view key) {
  std::string value;
  ASSIGN_OR_RETURN(ReadOutcome outcome, snapshot.Get(key, ReadTier::kCacheOnly, value));
  if (outcome == ReadOutcome::kNeedsDisk) {
    ASSIGN_OR_RETURN(outcome, snapshot.Get(key, ReadTier::kAllowDisk, value));
  }
  if (outcome == ReadOutcome::kNotFound) return std::nullopt;
  return value;
}

inline bool WaitUntil(const std::function<bool()>& condition) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + std::chrono::seconds(60);
  while (!condition()) {
    if (GetSystemMonotonicTime() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

// Owns the bytes of a span of mutations.
class MutationBuffer {
 public:
  MutationBuffer& Put(std::string_view key, std::string_view value) {
    return Append({MutationType::kPut, key, value});
  }
  MutationBuffer& Delete(std::string_view key) { return Append({MutationType::kDelete, key}); }
  MutationBuffer& DropKeyspace(KeyspaceId keyspace) {
    return Append({MutationType::kDropKeyspace, MakeKey(keyspace)});
  }

  const std::string& GetMutationList() const { return mutation_list_; }
  std::vector<Mutation> GetMutations() const {
    std::vector<Mutation> mutations;
    ByteReader reader(mutation_list_);
    while (const auto mutation = ReadMutation(reader)) mutations.push_back(*mutation);
    return mutations;
  }

  void ApplyTo(std::map<std::string, std::string>& model) const {
    for (const Mutation& mutation : GetMutations()) {
      const std::string key(mutation.key);
      if (mutation.type == MutationType::kPut) model[key] = mutation.value;
      if (mutation.type == MutationType::kDelete) model.erase(key);
      if (mutation.type == MutationType::kDropKeyspace) {
        model.erase(model.lower_bound(key), model.lower_bound(MakePrefixRange(key).end));
      }
    }
  }

 private:
  MutationBuffer& Append(const Mutation& mutation) {
    AppendMutation(mutation_list_, mutation);
    return *this;
  }

  std::string mutation_list_;
};

}  // namespace tallydb
