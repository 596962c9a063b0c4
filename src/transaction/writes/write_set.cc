#include "transaction/writes/write_set.h"

#include <algorithm>
#include <memory_resource>
#include <set>

#include "base/fiber.h"
#include "transaction/locks/row_cache.h"
#include "transaction/transaction_manager.h"

namespace tallydb {
namespace {

// A write set can always use this much memory; more is reserved from the budget in these steps.
constexpr size_t kReservationStepBytes = 256 << 10;
constexpr size_t kNodeOverheadBytes = sizeof(Write) + 40;

// Precedes every write of `key` whose number is below `write_limit`.
Write MakeSearchWrite(std::string_view key, uint64_t write_limit = WriteSet::kAllWrites) {
  return {{.key = key}, write_limit - 1};
}

}  // namespace

struct WriteSet::MemoryTable {
  using Writes = std::pmr::set<Write>;

  MemoryTable() { Clear(); }

  // The set lives in the arena, so clearing does not visit its nodes.
  void Clear() {
    arena.release();
    writes = std::pmr::polymorphic_allocator<>(&arena).new_object<Writes>();
    size_bytes = 0;
  }

  alignas(16) char initial_buffer[1024];
  std::pmr::monotonic_buffer_resource arena{initial_buffer, sizeof(initial_buffer)};
  Writes* writes = nullptr;
  size_t size_bytes = 0;
};

class WriteSet::MemoryIterator final : public WriteIterator {
 public:
  MemoryIterator(std::shared_ptr<MemoryTable> table, std::string_view boundary_key, bool is_forward)
      : table_(std::move(table)),
        position_(table_->writes->lower_bound(MakeSearchWrite(boundary_key))),
        is_forward_(is_forward) {}

  Result<const Write*> ReadWrite() override {
    if (is_forward_) return position_ == table_->writes->end() ? nullptr : &*position_++;
    return position_ == table_->writes->begin() ? nullptr : &*--position_;
  }

 private:
  const std::shared_ptr<MemoryTable> table_;
  MemoryTable::Writes::const_iterator position_;
  const bool is_forward_;
};

WriteSet::WriteSet(const TransactionManagerOptions& options, MemoryBudget& budget)
    : options_(options), budget_(budget), memory_table_(std::make_shared<MemoryTable>()) {}

WriteSet::~WriteSet() { Clear(); }

Status WriteSet::AddWrite(const Mutation& mutation) {
  const size_t size_bytes = mutation.key.size() + mutation.value.size();
  if (size_bytes_ + size_bytes > options_.maximum_transaction_size_bytes) [[unlikely]] {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "transaction writes more than the limit of {} bytes",
                     options_.maximum_transaction_size_bytes)
        .WithHint("Split the work into several transactions.");
  }
  MemoryTable& table = *memory_table_;
  auto* bytes = static_cast<char*>(table.arena.allocate(size_bytes, 1));
  char* value = std::copy(mutation.key.begin(), mutation.key.end(), bytes);
  std::copy(mutation.value.begin(), mutation.value.end(), value);
  table.writes->insert(
      table.writes->end(),
      {{mutation.type, {bytes, mutation.key.size()}, {value, mutation.value.size()}},
       write_count_++});
  size_bytes_ += size_bytes;
  table.size_bytes += size_bytes + kNodeOverheadBytes;

  if (table.size_bytes > options_.spill_threshold_bytes) return SpillMemoryTable();
  while (table.size_bytes > reserved_bytes_ + kReservationStepBytes) {
    if (!budget_.TryReserve(kReservationStepBytes)) return SpillMemoryTable();
    reserved_bytes_ += kReservationStepBytes;
  }
  return {};
}

Result<std::optional<Write>> WriteSet::FindWrite(std::string_view key, uint64_t write_limit) {
  if (write_count_ == 0 || write_limit == 0) return std::optional<Write>();
  const auto& writes = *memory_table_->writes;
  for (auto write = writes.lower_bound(MakeSearchWrite(key, write_limit));
       write != writes.end() && write->mutation.key == key; ++write) {
    if (!IsDiscarded(write->number)) return std::optional(*write);
  }
  const uint64_t hash = runs_.empty() ? 0 : HashRowKey(key);
  for (auto run = runs_.rbegin(); run != runs_.rend(); ++run) {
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
  for (const Write& write : *memory_table_->writes) {
    if (write.mutation.key == previous_key || IsDiscarded(write.number)) continue;
    previous_key = write.mutation.key;
    mutations.push_back(write.mutation);
  }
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
  write_count_ = size_bytes_ = 0;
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
  auto run = std::make_unique<SpillRun>(*spill_file_, memory_table_->writes->size());
  Status status;
  // One handoff for the whole run; on the pool's thread each block is written without another.
  RunBlocking([&] {
    for (const Write& write : *memory_table_->writes) {
      if (!IsDiscarded(write.number)) status = run->AddWrite(write);
      if (!status.IsOk()) return;
    }
    status = run->Finish();
  });
  RETURN_IF_ERROR(std::move(status));
  runs_.push_back(std::move(run));
  ResetMemoryTable();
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
      write_limit_(write_limit) {
  const std::string_view boundary_key = is_forward_ ? range_.begin : range_.end;
  unstarted_sources_.push_back({std::make_unique<WriteSet::MemoryIterator>(
      write_set.memory_table_, boundary_key, is_forward_)});
  for (const auto& run : write_set.runs_) {
    unstarted_sources_.push_back({run->OpenIterator(boundary_key, direction)});
  }
}

bool WriteCursor::IsLater(const Source& left, const Source& right) const {
  return is_forward_ ? *right.write < *left.write : *left.write < *right.write;
}

// Advances the source behind the heap, then adds it to the heap or drops it.
Status WriteCursor::AdvanceLastSource() {
  Source& source = source_heap_.back();
  ASSIGN_OR_RETURN(source.write, source.iterator->ReadWrite());
  if (source.write && (is_forward_ ? source.write->mutation.key < range_.end
                                   : source.write->mutation.key >= range_.begin)) {
    std::push_heap(
        source_heap_.begin(), source_heap_.end(),
        [this](const Source& left, const Source& right) { return IsLater(left, right); });
  } else {
    source_heap_.pop_back();
  }
  return {};
}

Result<const Mutation*> WriteCursor::ReadMutation() {
  for (; !unstarted_sources_.empty(); unstarted_sources_.pop_back()) {
    source_heap_.push_back(std::move(unstarted_sources_.back()));
    RETURN_IF_ERROR(AdvanceLastSource());
  }
  std::optional<uint64_t> newest_number;
  while (!source_heap_.empty()) {
    const Write& write = *source_heap_.front().write;
    if (newest_number && write.mutation.key != key_) break;
    if (write.number < write_limit_ && (!newest_number || write.number > *newest_number) &&
        !write_set_.IsDiscarded(write.number)) {
      newest_number = write.number;
      key_ = write.mutation.key;
      value_ = write.mutation.value;
      mutation_ = {write.mutation.type, key_, value_};
    }
    std::pop_heap(source_heap_.begin(), source_heap_.end(),
                  [this](const Source& left, const Source& right) { return IsLater(left, right); });
    RETURN_IF_ERROR(AdvanceLastSource());
  }
  return newest_number ? &mutation_ : nullptr;
}

}  // namespace tallydb
