#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <shared_mutex>
#include <string>
#include <vector>

#include "engine/mutation.h"
#include "engine/snapshot.h"

namespace tallydb {

// The multi-version content of a memory engine. Thread-safe.
class VersionedMap : public std::enable_shared_from_this<VersionedMap> {
 public:
  void ApplyMutations(std::string_view mutation_list);
  // Returns the newest content as a mutation list.
  std::string EncodeRows() const;
  std::shared_ptr<const EngineSnapshot> TakeSnapshot();
  // Makes every later read fail.
  void Close();

 private:
  class Snapshot;
  class Cursor;
  struct Version {
    uint64_t sequence = 0;
    std::optional<std::string> value;
  };
  using Versions = std::vector<Version>;  // Oldest first.

  static const std::string* FindValue(const Versions& versions, uint64_t sequence);
  void AddVersion(Versions& versions, std::optional<std::string> value);

  mutable std::shared_mutex mutex_;
  std::map<std::string, Versions, std::less<>> rows_;
  std::multiset<uint64_t> snapshot_sequences_;
  uint64_t last_sequence_ = 0;
  bool is_closed_ = false;
};

}  // namespace tallydb
