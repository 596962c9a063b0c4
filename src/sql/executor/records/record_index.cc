#include "sql/executor/records/record_index.h"

#include "transaction/statement_scope.h"

namespace tallydb::sql {
namespace {

// A lookup decodes half a block on average.
constexpr size_t kLookupBlockSizeBytes = 4 << 10;

}  // namespace

Status RecordIndex::Add(Record record) {
  RETURN_IF_ERROR(CheckRecordPartSize(std::max(record.key.size(), record.payload.size())));
  if (is_full_ && spilled_records_ == nullptr) RETURN_IF_ERROR(MoveEntriesToSorter());
  if (is_full_) return sorter_.Add(record);
  Entry* const entry = table_.CreateEntry(record);
  if (const RecordTable::Slot* slot = table_.Find(record.key)) {
    entry->next = std::exchange(slot->entry->next, entry);
    slot->entry = entry;
  } else {
    entry->next = entry;
    table_.Insert(entry);
  }
  is_full_ = !reservation_.TryGrowTo(*environment_.memory_budget, table_.GetSizeBytes());
  return {};
}

Status RecordIndex::MoveEntriesToSorter() {
  spilled_records_ =
      std::make_unique<RecordStore>(environment_, /*is_on_disk=*/false, kLookupBlockSizeBytes);
  for (const RecordTable::Slot& slot : table_.GetSlots()) {
    RETURN_IF_ERROR(environment_.statement->CheckInterrupts());
    const Entry* entry = slot.entry;
    do {
      entry = entry->next;
      RETURN_IF_ERROR(sorter_.Add({entry->GetKey(), entry->GetPayload()}));
    } while (entry != slot.entry);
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
  next_entry_ = nullptr;
  if (reader_) {
    reader_->SeekNear(key.value_or(std::string_view()));
  } else if (!key) {
    next_slot_ = table_.GetSlots().begin();
  } else if (const RecordTable::Slot* slot = table_.Find(*key)) {
    SelectList(*slot);
  }
}

Result<bool> RecordIndex::ReadNext(std::string_view& payload) {
  if (!reader_) {
    if (next_entry_ == nullptr) {
      if (selected_key_ || next_slot_ == table_.GetSlots().end()) return false;
      SelectList(*next_slot_++);
    }
    payload = next_entry_->GetPayload();
    next_entry_ = next_entry_ != last_entry_ ? next_entry_->next : nullptr;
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

Status RecordIndex::MoveSpilledRecords(RecordIndex& target) {
  if (!reader_) return {};
  reader_->Rewind();
  for (Record record;;) {
    RETURN_IF_ERROR(environment_.statement->CheckInterrupts());
    ASSIGN_OR_RETURN(const bool has_record, reader_->ReadNext(record));
    if (!has_record) break;
    RETURN_IF_ERROR(target.Add(record));
  }
  Clear();
  return {};
}

void RecordIndex::ClearEntries() {
  table_.Clear();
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
