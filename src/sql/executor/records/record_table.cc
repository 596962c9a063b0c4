#include "sql/executor/records/record_table.h"

#include <xxhash.h>

#include <memory>
#include <random>

#include "base/fiber.h"

namespace tallydb::sql {
namespace {

// Prevents keys that are chosen to collide.
const uint64_t kRecordHashSeed = std::random_device()();

}  // namespace

size_t RecordTable::Hash::operator()(std::string_view key) const {
  return XXH3_64bits_withSeed(key.data(), key.size(), kRecordHashSeed);
}

const RecordTable::Slot* RecordTable::Find(std::string_view key) const {
  const auto slot = slots_.find(key);
  return slot != slots_.end() ? &*slot : nullptr;
}

RecordTable::Entry* RecordTable::CreateEntry(Record record) {
  // Every allocation is a multiple of the alignment.
  const size_t size_bytes =
      (sizeof(Entry) + record.key.size() + record.payload.size() + alignof(Entry) - 1) /
      alignof(Entry) * alignof(Entry);
  char* bytes = arena_.AllocateBytes(size_bytes);
  record.key.copy(bytes + sizeof(Entry), record.key.size());
  record.payload.copy(bytes + sizeof(Entry) + record.key.size(), record.payload.size());
  return new (bytes) Entry{
      {}, static_cast<uint32_t>(record.key.size()), static_cast<uint32_t>(record.payload.size())};
}

void RecordTable::Insert(Entry* entry) {
  // Growing a larger table would stall the event loop.
  constexpr size_t kMaximumInlineRehashSize = 16'384;
  if (slots_.size() >= slots_.max_load()) {
    // A rehash reads every entry, and a slot is much smaller than that.
    const auto grow = [&] { slots_.reserve(slots_.size() * 3 + 1); };
    slots_.size() > kMaximumInlineRehashSize ? RunBlocking(grow) : grow();
  }
  slots_.insert(Slot{entry});
}

void RecordTable::Clear() {
  constexpr size_t kMaximumRetainedSlotCount = 128;
  if (slots_.bucket_count() > kMaximumRetainedSlotCount) {
    SlotSet().swap(slots_);
  } else if (!slots_.empty()) {
    slots_.clear();
  }
  arena_.Reset();
}

}  // namespace tallydb::sql
