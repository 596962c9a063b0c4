#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "base/thread_index.h"
#include "commit/commit_service.h"
#include "transaction/barrier/publication_queue.h"
#include "transaction/connection_registry.h"
#include "transaction/exported_snapshots.h"
#include "transaction/locks/contention_tracker.h"
#include "transaction/transaction_manager.h"
#include "transaction/writes/transaction_buffer_pool.h"

namespace tallydb {

struct alignas(64) TransactionCounters {
  std::atomic<uint64_t> lock_wait_count = 0;
  std::atomic<uint64_t> lock_wait_nanoseconds = 0;
  std::atomic<uint64_t> lock_timeout_count = 0;
  std::atomic<uint64_t> deadlock_count = 0;
  std::atomic<uint64_t> serialization_failure_count = 0;
  std::atomic<uint64_t> row_cache_miss_count = 0;
  std::atomic<uint64_t> reservation_count = 0;
};

// What the connections of one node share in every role and epoch. Thread-safe.
struct TransactionNodeContext {
  // Returns the stripe of the calling thread, so that event loops share no cache line.
  TransactionCounters& GetCounters() {
    return counter_stripes[GetThreadIndex() % counter_stripes.size()];
  }

  CommitService& commit_service;
  const TransactionManagerOptions& options;
  const Clock& clock;
  std::atomic<const ColumnCodec*> column_codec = nullptr;
  RowCacheLoader* row_cache_loader = nullptr;
  ContentionTracker contention;
  ConnectionRegistry connections;
  ExportedSnapshots exported_snapshots;
  // Unlike the queue of a PrimaryState, it continues across role changes.
  PublicationQueue publications{LogIndex{}};
  // ReadView::catalog_index of the newest published state.
  alignas(64) std::atomic<LogIndex> catalog_version{};
  std::array<TransactionCounters, 64> counter_stripes;
  TransactionBufferPool buffer_pool;
};

}  // namespace tallydb
