#include "transaction/writes/write_set.h"

#include <algorithm>

#include "base/fiber.h"
#include "transaction/locks/row_cache.h"
#include "transaction/transaction_manager.h"
#include "transaction/writes/memory_table.h"

namespace tallydb {
namespace {

// A write set can always use this much memory; more is reserved from the budget in these steps.
constexpr size_t kReservationStepBytes = 256 << 10;
// A transaction is short while its writes take less than the spill threshold divided by this.
constexpr size_t kShortTransactionDivisor = 16;
constexpr size_t kMaximumShortTransactionBytes = 128 << 10;

}  // namespace

WriteSet::WriteSet(const TransactionManagerOptions& options, MemoryBudget& budget)
    : options_(options), budget_(budget), memory_table_(std::make_shared<MemoryTable>()) {}

WriteSet::~WriteSet() { Clear(); }

Status WriteSet::AddWrite(const Mutation& mutation, bool is_limited) {
  const size_t size_bytes = mutation.key.size() + mutation.value.size();
  if (is_limited && limited_size_bytes_ + size_bytes > options_.maximum_transaction_size_bytes)
      [[unlikely]] {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "transaction writes more than the limit of {} bytes",
                     options_.maximum_transaction_size_bytes)
        .WithHint("Split the work into several transactions.");
  }
  MemoryTable& table = *memory_table_;
  if (table.GetSizeBytes() > std::min(kMaximumShortTransactionBytes,
                                      options_.spill_threshold_bytes / kShortTransactionDivisor))
    TrackKeyspaces();
  if (keyspaces_.empty()) {
    table.InsertWrite({mutation, write_count_++});
  } else {
    RecordKey(mutation.key);
    table.AppendWrite({mutation, write_count_++});
  }
  size_bytes_ += size_bytes;
  if (is_limited) limited_size_bytes_ += size_bytes;

  if (table.GetSizeBytes() > options_.spill_threshold_bytes) return SpillMemoryTable();
  while (table.GetSizeBytes() > reserved_bytes_ + kReservationStepBytes) {
    if (!budget_.TryReserve(kReservationStepBytes)) return SpillMemoryTable();
    reserved_bytes_ += kReservationStepBytes;
  }
  return {};
}

void WriteSet::RecordKey(std::string_view key) {
  std::string& last_key = keyspaces_[GetKeyspace(key)].last_key;
  if (key > last_key) last_key = key;
}

void WriteSet::TrackKeyspaces() {
  if (!keyspaces_.empty()) return;
  for (const Write& write : memory_table_->GetTree()) RecordKey(write.mutation.key);
}

void WriteSet::AddRun(std::unique_ptr<SpillRun> run) {
  TrackKeyspaces();
  RecordKey(run->GetLastKey());
  KeyspaceState& keyspace = keyspaces_[GetKeyspace(run->GetLastKey())];
  keyspace.newest_run = nullptr;
  keyspace.runs.push_back(run.get());
  run->SetNumberOffset(write_count_++);
  runs_.push_back(std::move(run));
}

Result<std::optional<Write>> WriteSet::FindWrite(std::string_view key, uint64_t write_limit) {
  if (write_count_ == 0 || write_limit == 0) return std::optional<Write>();
  const KeyspaceState* state = nullptr;
  if (!keyspaces_.empty()) {
    const auto keyspace = keyspaces_.find(GetKeyspace(key));
    if (keyspace == keyspaces_.end() || key > keyspace->second.last_key)
      return std::optional<Write>();
    state = &keyspace->second;
  }
  if (const Write* write = memory_table_->FindWrite(
          key, write_limit, [this](uint64_t number) { return IsDiscarded(number); }))
    return std::optional(*write);
  if (!state || state->runs.empty()) return std::optional<Write>();
  const uint64_t hash = HashRowKey(key);
  for (auto run = state->runs.rbegin(); run != state->runs.rend(); ++run) {
    if (!(*run)->MayContain(key, hash)) continue;
    const auto iterator = (*run)->OpenIterator(key, ScanDirection::kForward);
    while (true) {
      ASSIGN_OR_RETURN(const Write* write, iterator->ReadWrite());
      if (!write || write->mutation.key != key) break;
      if (write->number >= write_limit || IsDiscarded(write->number)) continue;
      found_value_ = write->mutation.value;
      return std::optional(Write{{write->mutation.type, key, found_value_}, write->number});
    }
  }
  return std::optional<Write>();
}

std::unique_ptr<WriteCursor> WriteSet::OpenCursor(KeyRange range, ScanDirection direction,
                                                  uint64_t write_limit) const {
  return std::make_unique<WriteCursor>(*this, std::move(range), direction,
                                       std::min(write_limit, write_count_));
}

void WriteSet::ListMutations(std::vector<Mutation>& mutations) const {
  std::string_view previous_key;
  const auto add_write = [&](const Write& write) {
    if (write.mutation.key == previous_key || IsDiscarded(write.number)) return;
    previous_key = write.mutation.key;
    mutations.push_back(write.mutation);
  };
  if (keyspaces_.empty()) {
    std::ranges::for_each(memory_table_->GetTree(), add_write);
    return;
  }
  WriteMerger merger(ScanDirection::kForward);
  MemoryTable::AddSources(memory_table_, MakeUnboundedRange(), ScanDirection::kForward, merger);
  while (const Write* write = *merger.ReadWrite()) add_write(*write);
}

void WriteSet::SortMemoryTable() {
  constexpr size_t kMaximumInlineSortCount = 2048;
  if (keyspaces_.empty() || memory_table_.use_count() > 1) return;
  if (memory_table_->CountUnorderedWrites() <= kMaximumInlineSortCount)
    return memory_table_->SortLists();
  RunBlocking([this] { memory_table_->SortLists(); });
}

void WriteSet::DiscardWrites(uint64_t write_count) {
  if (write_count >= write_count_) return;
  while (!discarded_ranges_.empty() && discarded_ranges_.back().end >= write_count) {
    write_count = std::min(write_count, discarded_ranges_.back().begin);
    discarded_ranges_.pop_back();
  }
  discarded_ranges_.push_back({write_count, write_count_});
}

void WriteSet::Clear() {
  if (write_count_ == 0) return;
  ResetMemoryTable();
  if (reserved_bytes_ > 0) budget_.Release(std::exchange(reserved_bytes_, 0));
  write_count_ = size_bytes_ = limited_size_bytes_ = 0;
  keyspaces_.clear();
  discarded_ranges_.clear();
  runs_.clear();
  spill_file_.reset();
  std::string().swap(found_value_);  // An assignment would keep the capacity.
}

bool WriteSet::IsDiscarded(uint64_t number) const {
  const auto range =
      std::partition_point(discarded_ranges_.begin(), discarded_ranges_.end(),
                           [&](const NumberRange& other) { return other.end <= number; });
  return range != discarded_ranges_.end() && range->begin <= number;
}

Status WriteSet::SpillMemoryTable() {
  if (!spill_file_) {
    ASSIGN_OR_RETURN(spill_file_, SpillFile::Create(options_.temporary_directory));
  }
  TrackKeyspaces();
  Status status;
  // One handoff for all runs; on the pool's thread each block is written without another.
  RunBlocking([&] {
    for (auto& [keyspace, writes] : memory_table_->ListWrites()) {
      status = SpillWrites(keyspaces_[keyspace], writes);
      if (!status.IsOk()) return;
    }
    ResetMemoryTable();
  });
  return status;
}

// While its keys ascend, a keyspace has one run. That needs no filter, because its last key answers
// the lookup of each new key.
Status WriteSet::SpillWrites(KeyspaceState& keyspace, std::vector<WriteReference>& writes) {
  std::erase_if(writes, [this](const WriteReference& reference) {
    return IsDiscarded(reference.write->number);
  });
  if (writes.empty()) return {};
  SortWrites(writes);
  SpillRun* const previous_run =
      std::exchange(keyspace.newest_run, nullptr);  // Stays null after an error.
  if (previous_run && !previous_run->HasFilter() &&
      previous_run->GetLastKey() < writes.front().write->mutation.key) {
    RETURN_IF_ERROR(previous_run->AddWrites(writes));
    keyspace.newest_run = previous_run;
    return {};
  }
  const bool has_ascended = std::ranges::is_sorted(
      writes, {}, [](const WriteReference& reference) { return reference.write->number; });
  auto run = std::make_unique<SpillRun>(spill_file_, writes.size(), /*has_filter=*/!has_ascended,
                                        SpillRun::kLookupBlockWriteCount);
  RETURN_IF_ERROR(run->AddWrites(writes));
  keyspace.newest_run = runs_.emplace_back(std::move(run)).get();
  keyspace.runs.push_back(keyspace.newest_run);
  return {};
}

void WriteSet::ResetMemoryTable() {
  if (memory_table_.use_count() == 1) {
    memory_table_->Clear();
  } else {
    memory_table_ = std::make_shared<MemoryTable>();
  }
}

WriteCursor::WriteCursor(const WriteSet& write_set, KeyRange range, ScanDirection direction,
                         uint64_t write_limit)
    : write_set_(write_set),
      range_(std::move(range)),
      is_forward_(direction == ScanDirection::kForward),
      write_limit_(write_limit),
      merger_(direction) {
  MemoryTable::AddSources(write_set.memory_table_, range_, direction, merger_);
  for (const auto& run : write_set.runs_) {
    if (run->Overlaps(range_))
      merger_.AddSource(run->OpenIterator(is_forward_ ? range_.begin : range_.end, direction));
  }
}

Result<const Mutation*> WriteCursor::ReadMutation() {
  return is_forward_ ? ReadNextMutation() : ReadPreviousMutation();
}

// The newest write of a key comes first.
Result<const Mutation*> WriteCursor::ReadNextMutation() {
  while (true) {
    ASSIGN_OR_RETURN(const Write* write, merger_.ReadWrite());
    if (!write || write->mutation.key >= range_.end) return static_cast<const Mutation*>(nullptr);
    if (!IsVisible(*write) || write->mutation.key == key_) continue;
    key_ = write->mutation.key;
    return &write->mutation;
  }
}

Result<const Mutation*> WriteCursor::ReadPreviousMutation() {
  for (const Mutation* newest = nullptr;; unread_write_.reset()) {
    if (!unread_write_) {
      ASSIGN_OR_RETURN(unread_write_, merger_.ReadWrite());
    }
    const Write* write = *unread_write_;
    if (!write || write->mutation.key < range_.begin || (newest && write->mutation.key < key_))
      return newest;
    // An older write of a later keyspace can have entered the tree after this cursor was opened.
    if (!IsVisible(*write) || write->mutation.key >= range_.end) continue;
    key_ = write->mutation.key;
    value_ = write->mutation.value;
    mutation_ = {write->mutation.type, key_, value_};
    newest = &mutation_;
  }
}

}  // namespace tallydb
