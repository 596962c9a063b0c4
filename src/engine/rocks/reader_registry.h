#pragma once

#include <absl/container/flat_hash_set.h>
#include <rocksdb/iterator.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/clock.h"
#include "base/thread_index.h"

namespace tallydb::rocks {

// A snapshot or cursor, which can outlive its database.
class Reader {
 public:
  virtual ~Reader() = default;
  // Frees every RocksDB object. Runs exactly once, while the database is open.
  virtual void ReleaseResources() = 0;
  // Gives up the reader's iterator, unless a read is running. Runs on any thread.
  virtual std::unique_ptr<rocksdb::Iterator> TakeIdleIterator() { return nullptr; }
};

// Lets the database close although an idle session still holds a snapshot. Thread-safe.
class ReaderRegistry {
 public:
  using AccessLock = std::shared_lock<std::shared_mutex>;

  // The database stays open while the result owns its lock. It owns none after Close.
  AccessLock AcquireAccess() {
    if (is_closed_) return {};  // Keeps new readers from starving Close.
    AccessLock access(GetThreadMutex());
    return is_closed_ ? AccessLock() : std::move(access);
  }

  // Requires an open database.
  void Register(Reader& reader) {
    const std::lock_guard lock(readers_mutex_);
    readers_.insert(&reader);
  }

  // Releases the reader's resources, unless Close has.
  void Unregister(Reader& reader) {
    const AccessLock access(GetThreadMutex());
    std::unique_lock lock(readers_mutex_);
    if (readers_.erase(&reader) == 0) return;
    lock.unlock();
    reader.ReleaseResources();
  }

  // Call after a flush. An iterator keeps its memtables in memory for as long as its client waits.
  void ReleaseIdleIterators() {
    const AccessLock access = AcquireAccess();
    if (!access) return;
    std::vector<std::unique_ptr<rocksdb::Iterator>> iterators;  // Destroyed without the mutex.
    const std::lock_guard lock(readers_mutex_);
    for (Reader* reader : readers_) {
      if (auto iterator = reader->TakeIdleIterator()) iterators.push_back(std::move(iterator));
    }
  }

  // While true, a read can wait for the opening of a table file, so none is cache-only.
  bool HasUnopenedTables() const { return has_unopened_tables_; }
  void SetHasUnopenedTables(bool has_unopened_tables) {
    has_unopened_tables_ = has_unopened_tables;
  }

  // Returns once every read that has seen an earlier value of HasUnopenedTables has ended.
  void WaitForRunningReads() {
    for (Stripe& stripe : stripes_) const std::lock_guard lock(stripe.mutex);
  }

  // Point reads are frequent if a window of 65,536 takes less than 10 seconds. A thread adds its
  // reads in batches, so that it rarely writes a shared cache line.
  void CountPointRead() {
    thread_local uint32_t read_count = 0;
    if (++read_count % 1024 != 0 || ++read_batch_count_ % 64 != 0) return;
    const MonotonicTime time = GetSystemMonotonicTime();
    if (time - window_start_time_.exchange(time) < std::chrono::seconds(10))
      frequent_read_time_ = time;
  }
  bool HadFrequentPointReads() const {
    return frequent_read_time_.load() > GetSystemMonotonicTime() - std::chrono::minutes(10);
  }

  // Waits for the running reads.
  void Close() {
    is_closed_ = true;
    for (Stripe& stripe : stripes_) stripe.mutex.lock();
    for (Reader* reader : readers_) reader->ReleaseResources();
    readers_.clear();
    for (Stripe& stripe : stripes_) stripe.mutex.unlock();
  }

 private:
  // One mutex for all threads would move its cache line between cores on every read.
  struct alignas(64) Stripe {
    std::shared_mutex mutex;
  };

  std::shared_mutex& GetThreadMutex() { return stripes_[GetThreadIndex() % stripes_.size()].mutex; }

  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> has_unopened_tables_ = false;
  std::array<Stripe, 32> stripes_;
  std::atomic<uint32_t> read_batch_count_ = 0;
  std::atomic<MonotonicTime> window_start_time_ = GetSystemMonotonicTime();
  std::atomic<MonotonicTime> frequent_read_time_ = MonotonicTime::min();
  std::mutex readers_mutex_;
  absl::flat_hash_set<Reader*> readers_;
};

}  // namespace tallydb::rocks
