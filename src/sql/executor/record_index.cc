#include "sql/executor/record_index.h"

#include "transaction/transaction.h"

namespace tallydb::sql {
namespace {

// A lookup decodes half a block on average.
constexpr size_t kLookupBlockSizeBytes = 4 << 10;

}  // namespace

Status RecordIndex::Add(Record record) {
  if (is_full_ && spilled_records_ == nullptr) RETURN_IF_ERROR(MoveEntriesToSorter());
  if (is_full_) return sorter_.Add(record);
  const auto index = static_cast<uint32_t>(entries_.size());
  entries_.push_back({arena_.CopyBytes(record.payload)});
  const auto chain = chains_.lazy_emplace(record.key, [&](const auto& construct) {
    construct(arena_.CopyBytes(record.key), Chain{index, index});
  });
  if (chain->second.last_index != index) {
    entries_[std::exchange(chain->second.last_index, index)].next_index = index;
  }
  const size_t size_bytes = arena_.GetSizeBytes() + entries_.capacity() * sizeof(Entry) +
                            chains_.capacity() * sizeof(*chain);
  is_full_ = !reservation_.TryGrowTo(*environment_.memory_budget, size_bytes);
  return {};
}

Status RecordIndex::MoveEntriesToSorter() {
  spilled_records_ =
      std::make_unique<RecordStore>(environment_, /*is_on_disk=*/false, kLookupBlockSizeBytes);
  for (const auto& [key, chain] : chains_) {
    RETURN_IF_ERROR(environment_.transaction->CheckInterrupts());
    for (uint32_t index = chain.first_index; index != kNoEntry;
         index = entries_[index].next_index) {
      RETURN_IF_ERROR(sorter_.Add({key, entries_[index].payload}));
    }
  }
  ClearEntries();
  return {};
}

Status RecordIndex::Finish() {
  if (spilled_records_ == nullptr) return {};
  RETURN_IF_ERROR(sorter_.Finish());
  for (Record record;;) {
    ASSIGN_OR_RETURN(const bool has_record, sorter_.ReadNext(record));
    if (!has_record) break;
    RETURN_IF_ERROR(spilled_records_->Append(record));
  }
  sorter_.Clear();
  reader_.emplace(*spilled_records_);
  return {};
}

void RecordIndex::Seek(std::optional<std::string_view> key) {
  selected_key_ = key;
  if (reader_) {
    reader_->SeekNear(key.value_or(std::string_view()));
  } else if (!key) {
    next_index_ = 0;
  } else {
    const auto chain = chains_.find(*key);
    next_index_ = chain == chains_.end() ? kNoEntry : chain->second.first_index;
  }
}

Result<bool> RecordIndex::ReadNext(std::string_view& payload) {
  if (!reader_) {
    if (next_index_ >= entries_.size()) return false;
    const Entry& entry = entries_[next_index_];
    payload = entry.payload;
    next_index_ = selected_key_ ? entry.next_index : next_index_ + 1;
    return true;
  }
  for (Record record;;) {
    ASSIGN_OR_RETURN(const bool has_record, reader_->ReadNext(record));
    if (!has_record) return false;
    const int order = selected_key_ ? record.key.compare(*selected_key_) : 0;
    payload = record.payload;
    if (order >= 0) return order == 0;
  }
}

void RecordIndex::ClearEntries() {
  chains_ = decltype(chains_)();
  entries_ = std::vector<Entry>();
  arena_.Reset();
  reservation_.Release();
}

void RecordIndex::Clear() {
  is_full_ = false;
  ClearEntries();
  reader_.reset();
  spilled_records_.reset();
  sorter_.Clear();
}

}  // namespace tallydb::sql
