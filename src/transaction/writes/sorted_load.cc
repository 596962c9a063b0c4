#include "transaction/writes/sorted_load.h"

#include <algorithm>

#include "transaction/errors.h"
#include "transaction/node_context.h"
#include "transaction/writes/write_set.h"

namespace tallydb {
namespace {

// A buffer can always have this size. It grows in these steps while the budget allows.
constexpr size_t kLoadBufferStepBytes = 512 << 10;
constexpr size_t kMergeWidth = 64;

size_t GetMaximumBufferSizeBytes(const StatementScope& statement) {
  return statement.GetConnection().GetNode().options.spill_threshold_bytes / 2;
}

}  // namespace

SortedLoad::SortedLoad(StatementScope& statement, KeyspaceId keyspace, bool detects_duplicates,
                       MemoryBudget& budget)
    : statement_(statement),
      keyspace_(keyspace),
      detects_duplicates_(detects_duplicates),
      budget_(budget),
      buffer_capacity_bytes_(std::min(kLoadBufferStepBytes, GetMaximumBufferSizeBytes(statement))) {
}

SortedLoad::~SortedLoad() {
  std::ignore = WaitForSpill();
  budget_.Release(reserved_bytes_);
}

Status SortedLoad::AddRow(std::string_view key, std::string_view value) {
  if (key.size() > kMaximumKeySizeBytes) return MakeKeySizeError(key);
  Buffer& buffer = *open_buffer_;
  buffer.writes.push_back({CopyMutation({MutationType::kPut, key, value}, buffer.arena)});
  buffer.size_bytes += key.size() + value.size() + sizeof(Write) + sizeof(WriteReference);
  while (buffer.size_bytes > buffer_capacity_bytes_) {
    if (buffer_capacity_bytes_ >= GetMaximumBufferSizeBytes(statement_) ||
        !budget_.TryReserve(2 * kLoadBufferStepBytes))
      return StartSpill();
    reserved_bytes_ += 2 * kLoadBufferStepBytes;
    buffer_capacity_bytes_ += kLoadBufferStepBytes;
  }
  return {};
}

Status SortedLoad::StartSpill() {
  RETURN_IF_ERROR(WaitForSpill());
  if (!file_) RETURN_IF_ERROR(CreateFile());
  spilled_buffer_ = std::exchange(open_buffer_, std::make_unique<Buffer>());
  const auto spill_buffer = [this] {
    EnableThreadMemoryCounters();
    const int64_t initial_bytes = GetFiberHeapBytes();
    spill_status_ = SpillBuffer(*spilled_buffer_);
    spill_heap_bytes_ = GetFiberHeapBytes() - initial_bytes;
    AddFiberHeapBytes(-spill_heap_bytes_);  // WaitForSpill charges it to the session.
    spill_completion_.Signal();
  };
  if (!TryStartBlocking(spill_buffer)) RunBlocking(spill_buffer);
  return {};
}

Status SortedLoad::CreateFile() {
  ASSIGN_OR_RETURN(
      file_, SpillFile::Create(statement_.GetConnection().GetNode().options.temporary_directory));
  return {};
}

Status SortedLoad::WaitForSpill() {
  if (spilled_buffer_) spill_completion_.Wait();
  spilled_buffer_.reset();
  AddFiberHeapBytes(std::exchange(spill_heap_bytes_, 0));
  return spill_status_;
}

std::vector<WriteReference> SortedLoad::SortBuffer(const Buffer& buffer) {
  std::vector<WriteReference> writes(buffer.writes.begin(), buffer.writes.end());
  SortWrites(writes);
  if (!detects_duplicates_ || duplicate_) return writes;
  const auto duplicate = std::ranges::adjacent_find(
      writes, [](const WriteReference& left, const WriteReference& right) {
        return left.high_prefix == right.high_prefix && left.low_prefix == right.low_prefix &&
               left.write->mutation.key == right.write->mutation.key;
      });
  if (duplicate != writes.end()) RecordDuplicate(duplicate->write->mutation);
  return writes;
}

void SortedLoad::RecordDuplicate(const Mutation& mutation) {
  duplicate_ = {std::string(mutation.key), std::string(mutation.value)};
}

Status SortedLoad::SpillBuffer(const Buffer& buffer) {
  const std::vector<WriteReference> writes = SortBuffer(buffer);
  if (writes.empty() || duplicate_) return {};
  if (runs_.empty() || runs_.back()->GetLastKey() >= writes.front().write->mutation.key)
    runs_.push_back(CreateRun());
  return runs_.back()->AddWrites(writes);
}

// The decoded blocks of a merge need about as much memory as the two buffers.
std::unique_ptr<SpillRun> SortedLoad::CreateRun() const {
  return std::make_unique<SpillRun>(file_, buffer_capacity_bytes_ / kMergeWidth,
                                    /*has_filter=*/false);
}

Status SortedLoad::CopyWrites(WriteIterator& source, SpillRun& destination) {
  constexpr size_t kUninterruptedSizeBytes = 1 << 20;
  const auto copy_part = [&]() -> Result<bool> {
    for (size_t size_bytes = 0; size_bytes < kUninterruptedSizeBytes;) {
      ASSIGN_OR_RETURN(const Write* write, source.ReadWrite());
      if (write && write->mutation.key == destination.GetLastKey())
        RecordDuplicate(write->mutation);
      if (!write || duplicate_) return false;
      RETURN_IF_ERROR(destination.AddWrite(*write));
      size_bytes += write->mutation.key.size() + write->mutation.value.size();
    }
    return true;
  };
  for (Result<bool> has_more_writes = true; *has_more_writes;) {
    RETURN_IF_ERROR(statement_.GetWaiter().CheckInterruptsNow());
    RunBlocking([&] { has_more_writes = copy_part(); });
    RETURN_IF_ERROR(has_more_writes.GetStatus());
  }
  return destination.Finish();
}

Status SortedLoad::MergeRuns() {
  RETURN_IF_ERROR(CreateFile());
  for (RunList inputs = std::exchange(runs_, {}); !inputs.empty() && !duplicate_;) {
    const size_t remaining_count = inputs.size() - std::min(inputs.size(), kMergeWidth);
    WriteMerger merger(ScanDirection::kForward);
    for (const auto& run : std::span(inputs).subspan(remaining_count))
      merger.AddSource(run->OpenIterator({}, ScanDirection::kForward));
    RETURN_IF_ERROR(CopyWrites(merger, *runs_.emplace_back(CreateRun())));
    inputs.resize(remaining_count);
  }
  return {};
}

Result<std::optional<SortedLoad::Row>> SortedLoad::Finish() {
  RETURN_IF_ERROR(statement_.DeclarePrivateKeyspace(keyspace_));
  RETURN_IF_ERROR(WaitForSpill());
  // A transaction can fill thousands of small keyspaces, which must not each keep a file open.
  if (!file_) {
    std::vector<WriteReference> writes;
    RunBlocking([&] { writes = SortBuffer(*open_buffer_); });
    if (duplicate_) return duplicate_;
    for (const WriteReference& reference : writes) {
      RETURN_IF_ERROR(statement_.CheckInterrupts());
      RETURN_IF_ERROR(
          statement_.Put(reference.write->mutation.key, reference.write->mutation.value));
    }
    return std::nullopt;
  }
  RETURN_IF_ERROR(StartSpill());
  RETURN_IF_ERROR(WaitForSpill());
  while (!duplicate_ && runs_.size() > (detects_duplicates_ ? 1 : kMergeWidth))
    RETURN_IF_ERROR(MergeRuns());
  if (duplicate_) return duplicate_;
  for (auto& run : runs_)
    statement_.GetConnection().GetTransaction().GetWriteSet().AddRun(std::move(run));
  return std::nullopt;
}

}  // namespace tallydb
