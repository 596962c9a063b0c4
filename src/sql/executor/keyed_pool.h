#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

namespace tallydb::sql {

// Idle objects, each of which is reusable only for its key. Not thread-safe.
template <typename T>
class KeyedPool {
 public:
  // `capacity` limits both the objects and the keys.
  explicit KeyedPool(size_t capacity) : capacity_(capacity) {}

  // Returns null if there is none.
  std::unique_ptr<T> Take(uint64_t key) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end() || entry->second.objects.empty()) return nullptr;
    std::unique_ptr<T> object = std::move(entry->second.objects.back());
    entry->second.objects.pop_back();
    --object_count_;
    return object;
  }

  void Add(uint64_t key, std::unique_ptr<T> object) {
    constexpr size_t kMinimumKeyCount = 4;
    Entry& entry = entries_[key];
    entry.is_recently_used = true;
    if (entry.objects.size() >= capacity_ / kMinimumKeyCount) return;
    entry.objects.push_back(std::move(object));
    ++object_count_;
    while (object_count_ > capacity_ || entries_.size() > capacity_) RemoveUnusedKeys();
  }

 private:
  struct Entry {
    std::vector<std::unique_ptr<T>> objects;
    bool is_recently_used = false;
  };

  // Removes the keys without an Add since the previous call.
  void RemoveUnusedKeys() {
    absl::erase_if(entries_, [&](auto& entry) {
      if (std::exchange(entry.second.is_recently_used, false)) return false;
      object_count_ -= entry.second.objects.size();
      return true;
    });
  }

  const size_t capacity_;
  absl::flat_hash_map<uint64_t, Entry> entries_;
  size_t object_count_ = 0;
};

}  // namespace tallydb::sql
