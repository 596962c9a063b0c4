#include "sql/executor/record_index.h"

#include "sql/executor/large_hash_tables.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {
namespace {

// A lookup decodes half a block on average.
constexpr size_t kLookupBlockSizeBytes = 4 << 10;

absl::string_view ToAbslView(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

Status RecordIndex::Add(Record record) {
  if (is_full_ && spilled_records_ == nullptr) RETURN_IF_ERROR(MoveEntriesToSorter());
  if (is_full_) return sorter_.Add(record);
  Entry* entry = arena_.AllocateArray<Entry>(1).data();
  entry->payload = arena_.CopyBytes(record.payload);
  ReserveNextEntry(chains_);
  Chain& chain = chains_[ToAbslView(record.key)];
  if (chain.first == nullptr) key_size_bytes_ += record.key.size();
  (chain.first == nullptr ? chain.first : chain.last->next) = entry;
  chain.last = entry;
  const size_t size_bytes =
      arena_.GetSizeBytes() + key_size_bytes_ + chains_.capacity() * sizeof(ChainMap::value_type);
  is_full_ = !reservation_.TryGrowTo(*environment_.memory_budget, size_bytes);
  return {};
}

Status RecordIndex::MoveEntriesToSorter() {
  spilled_records_ =
      std::make_unique<RecordStore>(environment_, /*is_on_disk=*/false, kLookupBlockSizeBytes);
  for (const auto& [key, chain] : chains_) {
    RETURN_IF_ERROR(environment_.statement->CheckInterrupts());
    for (const Entry* entry = chain.first; entry != nullptr; entry = entry->next) {
      RETURN_IF_ERROR(sorter_.Add({key, entry->payload}));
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
    next_entry_ = nullptr;
    next_chain_ = chains_.begin();
  } else {
    const auto chain = chains_.find(ToAbslView(*key));
    next_entry_ = chain == chains_.end() ? nullptr : chain->second.first;
  }
}

Result<bool> RecordIndex::ReadNext(std::string_view& payload) {
  if (!reader_) {
    if (next_entry_ == nullptr) {
      if (selected_key_ || next_chain_ == chains_.end()) return false;
      next_entry_ = (next_chain_++)->second.first;
    }
    payload = std::exchange(next_entry_, next_entry_->next)->payload;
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
  ClearHashTable(chains_);
  chains_.rehash(0);
  key_size_bytes_ = 0;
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
