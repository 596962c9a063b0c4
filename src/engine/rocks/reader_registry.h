#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <mutex>
#include <shared_mutex>

namespace tallydb::rocks {

// A snapshot or cursor, which can outlive its database.
class Reader {
 public:
  virtual ~Reader() = default;
  // Frees every RocksDB object. Runs exactly once, while the database is open.
  virtual void ReleaseResources() = 0;
};

// Lets the database close although an idle session still holds a snapshot. Thread-safe.
class ReaderRegistry {
 public:
  using AccessLock = std::shared_lock<std::shared_mutex>;

  // The database stays open while the result owns its lock. It owns none after Close.
  AccessLock AcquireAccess() {
    if (is_closed_) return {};  // Keeps new readers from starving Close.
    AccessLock access(access_mutex_);
    return is_closed_ ? AccessLock() : std::move(access);
  }

  // Requires an open database.
  void Register(Reader& reader) {
    const std::lock_guard lock(readers_mutex_);
    readers_.insert(&reader);
  }

  // Releases the reader's resources, unless Close has.
  void Unregister(Reader& reader) {
    const AccessLock access(access_mutex_);
    std::unique_lock lock(readers_mutex_);
    if (readers_.erase(&reader) == 0) return;
    lock.unlock();
    reader.ReleaseResources();
  }

  // Waits for the running reads.
  void Close() {
    is_closed_ = true;
    const std::scoped_lock lock(access_mutex_);
    for (Reader* reader : readers_) reader->ReleaseResources();
    readers_.clear();
  }

 private:
  std::atomic<bool> is_closed_ = false;
  alignas(64) std::shared_mutex access_mutex_;
  std::mutex readers_mutex_;
  absl::flat_hash_set<Reader*> readers_;
};

}  // namespace tallydb::rocks
