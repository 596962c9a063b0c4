#pragma once

// Hints that move disk reads ahead of the lookups that need them. They load blocks into the
// engine's caches, and no result depends on them. See journal/decisions/lookups-on-disk.md.

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/fiber_read.h"
#include "base/test_thresholds.h"
#include "transaction/parallel_reads.h"

namespace tallydb {

class StatementScope;
class TransactionConnection;

// Overlaps the lookups of one kind of check, while more than a quarter of them need the disk. At a
// lower rate, the repeated lookups would cost more than they save.
class KeyPrefetcher {
 public:
  static constexpr size_t kMaximumKeyCount = 32;

  // Runs `check`, and observes whether it waits for the disk.
  auto RunCheck(auto check) {
    const uint64_t initial_read_count = fiber_read_count;
    auto result = check();
    RecordLookup(fiber_read_count != initial_read_count);
    return result;
  }

  bool ExpectsDiskReads() const { return score_ > 4 * kDiskReadScore || kUsesTestThresholds; }
  void AddKey(std::string_view key) { rows_.push_back({std::string(key)}); }
  // Looks up and removes the added keys. Can suspend.
  void PrefetchKeys(StatementScope& statement);

 private:
  static constexpr int kDiskReadScore = 3;

  void RecordLookup(bool has_read_disk) {
    score_ = has_read_disk ? std::min(score_ + kDiskReadScore, 16 * kDiskReadScore)
                           : std::max(score_ - 1, 0);
  }

  int score_ = 0;
  std::vector<PrefetchedRow> rows_;
};

// A ledger inserts keys that start with the key of a row that it has locked or inserted, such as
// the postings of a transfer. If their uniqueness check has read the disk under a contended lock,
// later transactions of that thread read the filters for that prefix before they lock such a row.
class DependentKeyPrefetcher {
 public:
  // Call after the lookup of `inserted_key` has read the disk.
  static void RecordDiskRead(TransactionConnection& connection, std::string_view inserted_key);
  // Call before the request for the lock of `key`. Can suspend.
  void PrefetchDependentKeys(TransactionConnection& connection, std::string_view key) {
    if (dependency_count_ > 0) [[unlikely]]
      PrefetchFilters(connection, key);
  }

 private:
  struct Dependency {
    void RecordDiskRead();

    KeyspaceId locked_keyspace;
    KeyspaceId inserted_keyspace;
    int remaining_count;  // Of prefetches without a disk read, until it is removed.
  };

  void PrefetchFilters(TransactionConnection& connection, std::string_view key);
  static Dependency* FindDependency(KeyspaceId locked_keyspace, KeyspaceId inserted_keyspace);

  static inline constinit thread_local std::array<Dependency, 8> dependencies_{};
  static inline constinit thread_local size_t dependency_count_ = 0;
  // A transaction requests the lock of a row again for each statement.
  std::array<uint64_t, 4> recent_key_hashes_{};
};

}  // namespace tallydb
