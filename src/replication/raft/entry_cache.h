#pragma once

#include <deque>
#include <vector>

#include "log/log_entry.h"

namespace tallydb {

// The newest entries of the primary's log. Always includes those that are not durable yet.
class EntryCache {
 public:
  explicit EntryCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  size_t GetEntryCount() const { return entries_.size(); }

  void AppendEntry(LogEntry entry) {
    size_bytes_ += entry.GetEncoded().size();
    entries_.push_back(std::move(entry));
  }

  // Returns entries from `first_index`, which must be cached, until they reach `size_limit_bytes`.
  std::vector<LogEntry> CopyEntries(LogIndex first_index, size_t size_limit_bytes) const {
    std::vector<LogEntry> entries;
    size_t size_bytes = 0;
    for (size_t offset = first_index - entries_.front().GetIndex();
         offset < entries_.size() && size_bytes < size_limit_bytes; ++offset) {
      size_bytes += entries.emplace_back(entries_[offset]).GetEncoded().size();
    }
    return entries;
  }

  // Evicts the entries up to `received_index` and those over the capacity, but none after
  // `durable_index`.
  void EvictEntries(LogIndex received_index, LogIndex durable_index) {
    while (!entries_.empty()) {
      const LogEntry& entry = entries_.front();
      const bool is_needed = entry.GetIndex() > received_index && size_bytes_ <= capacity_bytes_;
      if (is_needed || entry.GetIndex() > durable_index) break;
      size_bytes_ -= entry.GetEncoded().size();
      entries_.pop_front();
    }
  }

 private:
  const size_t capacity_bytes_;
  std::deque<LogEntry> entries_;
  size_t size_bytes_ = 0;
};

}  // namespace tallydb
