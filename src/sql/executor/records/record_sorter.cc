#include "sql/executor/records/record_sorter.h"

#include <algorithm>
#include <deque>

#include "base/coding.h"
#include "base/fiber.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMergeFanIn = 16;
// Sorting more entries would hold up the event loop for longer than its time slice.
constexpr size_t kMaximumInlineSortSize = 4096;

}  // namespace

// Merges sorted runs. Of equal keys, that of the earlier run is first.
class RecordSorter::RunMerger {
 public:
  Status Open(std::span<const Run> runs) {
    for (const Run& run : runs) {
      Input& input = inputs_.emplace_back(Input{RecordStore::Reader(*run.records), inputs_.size()});
      RETURN_IF_ERROR(Advance(input));
    }
    return {};
  }

  Result<bool> ReadNext(Record& record) {
    if (current_ != nullptr) RETURN_IF_ERROR(Advance(*std::exchange(current_, nullptr)));
    if (heap_.empty()) return false;
    std::ranges::pop_heap(heap_, IsAfter);
    current_ = heap_.back();
    heap_.pop_back();
    record = current_->record;
    return true;
  }

 private:
  struct Input {
    RecordStore::Reader reader;
    size_t position;
    Record record;
  };

  static bool IsAfter(const Input* left, const Input* right) {
    const int order = left->record.key.compare(right->record.key);
    return order != 0 ? order > 0 : left->position > right->position;
  }

  Status Advance(Input& input) {
    ASSIGN_OR_RETURN(const bool has_record, input.reader.ReadNext(input.record));
    if (!has_record) return {};
    heap_.push_back(&input);
    std::ranges::push_heap(heap_, IsAfter);
    return {};
  }

  std::deque<Input> inputs_;
  std::vector<Input*> heap_;
  Input* current_ = nullptr;
};

RecordSorter::RecordSorter(const ExecutionEnvironment& environment) : environment_(environment) {}
RecordSorter::~RecordSorter() = default;

void RecordSorter::StoreEntry(Record record) {
  char* data = arena_.AllocateBytes(record.key.size() + record.payload.size());
  record.key.copy(data, record.key.size());
  record.payload.copy(data + record.key.size(), record.payload.size());
  char prefix[sizeof(Entry::key_prefix)] = {};
  record.key.copy(prefix, sizeof(prefix));
  entries_.push_back({{LoadBigEndian<uint64_t>(prefix), LoadBigEndian<uint64_t>(prefix + 8)},
                      data,
                      static_cast<uint32_t>(record.key.size()),
                      static_cast<uint32_t>(record.payload.size())});
}

Status RecordSorter::Add(Record record) {
  constexpr size_t kMinimumDiscardedCount = 64;
  RETURN_IF_ERROR(CheckRecordPartSize(std::max(record.key.size(), record.payload.size())));
  StoreEntry(record);
  if (entries_.size() / 2 > read_limit_ && entries_.size() > kMinimumDiscardedCount) {
    DiscardEntriesPastLimit();
  }
  // The stable sort needs a buffer of half the entries.
  const size_t size_bytes = arena_.GetSizeBytes() + entries_.size() * sizeof(Entry) * 2;
  if (reservation_.TryGrowTo(*environment_.memory_budget, size_bytes)) return {};
  return SpillEntries();
}

void RecordSorter::SortEntries() {
  const auto is_before = [](const Entry& left, const Entry& right) {
    if (left.key_prefix[0] != right.key_prefix[0]) return left.key_prefix[0] < right.key_prefix[0];
    if (left.key_prefix[1] != right.key_prefix[1]) return left.key_prefix[1] < right.key_prefix[1];
    if (std::max(left.key_size_bytes, right.key_size_bytes) <= sizeof(Entry::key_prefix)) {
      return left.key_size_bytes < right.key_size_bytes;
    }
    return left.GetRecord().key < right.GetRecord().key;
  };
  const auto sort = [&] {
    if (!std::ranges::is_sorted(entries_, is_before)) std::ranges::stable_sort(entries_, is_before);
  };
  if (entries_.size() > kMaximumInlineSortSize) {
    RunBlocking(sort);
  } else {
    sort();
  }
}

void RecordSorter::DiscardEntriesPastLimit() {
  SortEntries();
  has_cutoff_ = true;
  cutoff_key_ = entries_[read_limit_].GetRecord().key;
  const Arena old_arena = std::exchange(arena_, Arena());
  const std::vector<Entry> old_entries = std::exchange(entries_, {});
  for (const Entry& entry : std::span(old_entries).first(read_limit_))
    StoreEntry(entry.GetRecord());
}

Status RecordSorter::SpillEntries() {
  SortEntries();
  Run& run =
      runs_.emplace_back(Run{std::make_unique<RecordStore>(environment_, /*is_on_disk=*/true)});
  for (const Entry& entry : entries_) RETURN_IF_ERROR(run.records->Append(entry.GetRecord()));
  entries_.clear();
  arena_.Reset();
  // Only runs of similar size are merged, so each record is rewritten a logarithmic number of
  // times.
  while (runs_.size() >= kMergeFanIn &&
         runs_[runs_.size() - kMergeFanIn].merge_count == runs_.back().merge_count) {
    RETURN_IF_ERROR(MergeLastRuns());
  }
  return {};
}

Status RecordSorter::MergeLastRuns() {
  Run merged{std::make_unique<RecordStore>(environment_, /*is_on_disk=*/true),
             runs_.back().merge_count + 1};
  RunMerger merger;
  RETURN_IF_ERROR(merger.Open(std::span(runs_).last(kMergeFanIn)));
  for (Record record;;) {
    RETURN_IF_ERROR(environment_.statement->CheckInterrupts());
    ASSIGN_OR_RETURN(const bool has_record, merger.ReadNext(record));
    if (!has_record) break;
    RETURN_IF_ERROR(merged.records->Append(record));
  }
  runs_.resize(runs_.size() - kMergeFanIn);
  runs_.push_back(std::move(merged));
  return {};
}

Status RecordSorter::Finish() {
  if (runs_.empty()) {
    SortEntries();
    return {};
  }
  RETURN_IF_ERROR(SpillEntries());
  entries_ = std::vector<Entry>();
  reservation_.Release();
  merger_ = std::make_unique<RunMerger>();
  return merger_->Open(runs_);
}

Result<bool> RecordSorter::ReadNext(Record& record) {
  RETURN_IF_ERROR(environment_.statement->CheckInterrupts());
  if (merger_ != nullptr) return merger_->ReadNext(record);
  if (next_entry_index_ == entries_.size()) return false;
  constexpr size_t kPrefetchDistance = 8;
  if (next_entry_index_ + kPrefetchDistance < entries_.size()) {
    __builtin_prefetch(entries_[next_entry_index_ + kPrefetchDistance].data);
  }
  record = entries_[next_entry_index_++].GetRecord();
  return true;
}

void RecordSorter::Clear() {
  constexpr size_t kMaximumRetainedEntryCount = 128;
  merger_.reset();
  runs_.clear();
  entries_.clear();
  if (entries_.capacity() > kMaximumRetainedEntryCount) entries_.shrink_to_fit();
  arena_.Reset();
  reservation_.Release();
  next_entry_index_ = 0;
  read_limit_ = UINT64_MAX;
  has_cutoff_ = false;
}

}  // namespace tallydb::sql
