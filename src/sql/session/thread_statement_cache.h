#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/event_loop.h"
#include "sql/session/statement_cache.h"

namespace tallydb::sql {

// The parsed statements and plans of one thread. The caches of a process have equal shares of one
// limit. Approximates LRU with two generations: a full new generation replaces the old one, and a
// hit in the old one moves the entry. Only SetTotalLimit is thread-safe.
class ThreadStatementCache {
 public:
  ThreadStatementCache();
  ThreadStatementCache(const ThreadStatementCache&) = delete;
  ~ThreadStatementCache();

  // Each event loop whose cache exceeds its new share evicts entries, even if it is idle.
  static void SetTotalLimit(size_t limit_bytes);

  // Valid until the next call.
  const std::string& MakeKey(char kind, std::string_view text, std::span<const Type> types);
  // Returns nullopt after a miss. The statement itself can be null.
  std::optional<ParsedStatementPointer> Find(const std::string& key);
  void Insert(const std::string& key, const ParsedStatementPointer& statement,
              size_t tree_size_bytes);
  // For a new plan of a cached statement. Can evict any entry.
  void AddCharge(size_t size_bytes);

 private:
  struct Entry {
    ParsedStatementPointer statement;
    size_t tree_size_bytes = 0;
  };
  struct Generation {
    absl::flat_hash_map<std::string, Entry> entries;
    size_t size_bytes = 0;  // Not reduced when an entry moves to the new generation.
  };

  void EvictEntries();

  EventLoop* const loop_ = EventLoop::GetCurrent();
  std::string key_;
  Generation new_generation_;
  Generation old_generation_;
  std::atomic<size_t> size_bytes_ = 0;  // Of both generations.
};

}  // namespace tallydb::sql
