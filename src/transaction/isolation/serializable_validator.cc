#include "transaction/isolation/serializable_validator.h"

#include <algorithm>

namespace tallydb {
namespace {

constexpr size_t kMaximumKeySetSize = 4096;
constexpr size_t kMinimumPruneThreshold = 1024;
constexpr size_t kMaximumRecordedKeyCount = 1 << 16;

// Debian's Abseil has its own string_view type.
absl::string_view ToAbseilView(std::string_view text) { return {text.data(), text.size()}; }

size_t EstimateRecordedKeySizeBytes(const std::string& key) {
  constexpr size_t kEntrySizeBytes = 80;
  return kEntrySizeBytes + key.size();
}

Status MakeDependencyError(std::string detail) {
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to read/write dependencies among transactions")
      .WithDetail(std::move(detail))
      .WithHint("The transaction might succeed if retried.");
}

}  // namespace

void KeySet::AddKey(std::string_view key) {
  if (ContainsKey(key)) return;
  keys_.emplace(key);
  CoarsenIfFull();
}

void KeySet::AddRange(KeyRange range) {
  if (range.begin >= range.end) return;
  MergeRange(std::move(range));
  CoarsenIfFull();
}

void KeySet::MergeRange(KeyRange range) {
  auto first = ranges_.upper_bound(range.begin);
  if (first != ranges_.begin() && std::prev(first)->second >= range.begin) --first;
  const auto last = ranges_.upper_bound(range.end);
  if (first != last) {
    range.begin = std::min(range.begin, first->first);
    range.end = std::max(range.end, std::prev(last)->second);
    ranges_.erase(first, last);
  }
  ranges_.emplace(std::move(range.begin), std::move(range.end));
}

void KeySet::CoarsenIfFull() {
  if (keys_.size() + ranges_.size() <= std::max(kMaximumKeySetSize, 2 * coarsened_size_)) return;
  std::set<KeyspaceId> keyspaces;
  for (const std::string& key : keys_) keyspaces.insert(GetKeyspace(key));
  for (const auto& [begin, end] : ranges_) keyspaces.insert(GetKeyspace(begin));
  keys_.clear();
  for (const KeyspaceId keyspace : keyspaces) MergeRange(MakeKeyspaceRange(keyspace));
  coarsened_size_ = ranges_.size();
}

bool KeySet::ContainsKey(std::string_view key) const {
  const auto next = ranges_.upper_bound(ToAbseilView(key));
  return (next != ranges_.begin() && key < std::prev(next)->second) ||
         keys_.contains(ToAbseilView(key));
}

bool KeySet::IntersectsRange(std::string_view begin, std::string_view end) const {
  const auto key = keys_.lower_bound(ToAbseilView(begin));
  const auto next = ranges_.lower_bound(ToAbseilView(end));
  return (key != keys_.end() && *key < end) ||
         (next != ranges_.begin() && std::prev(next)->second > begin);
}

bool KeySet::Intersects(const KeySet& other) const {
  return std::any_of(keys_.begin(), keys_.end(),
                     [&](const std::string& key) { return other.ContainsKey(key); }) ||
         std::any_of(ranges_.begin(), ranges_.end(), [&](const auto& range) {
           return other.IntersectsRange(range.first, range.second);
         });
}

LogIndex SerializableValidator::RegisterReader() {
  const MutexLock lock(mutex_);
  return *reader_indexes_.insert(reader_indexes_.end(), publications_.GetPublishedIndex());
}

void SerializableValidator::UnregisterReader(LogIndex index) {
  const MutexLock lock(mutex_);
  reader_indexes_.erase(reader_indexes_.find(index));
}

Result<LogIndex> SerializableValidator::SequenceCommit(const ReadWriteSet& read_write_set,
                                                       LogIndex snapshot_index,
                                                       Sequencer sequence) {
  const MutexLock lock(mutex_);
  RETURN_IF_ERROR(ValidateReadWriteSet(read_write_set, snapshot_index));
  ASSIGN_OR_RETURN(const LogIndex index, sequence());
  RecordWrites(read_write_set.writes, index);
  return index;
}

Result<LogIndex> SerializableValidator::SequencePrepare(const ReadWriteSet& read_write_set,
                                                        LogIndex snapshot_index,
                                                        Sequencer sequence) {
  const MutexLock lock(mutex_);
  RETURN_IF_ERROR(ValidateReadWriteSet(read_write_set, snapshot_index));
  if (prepared_writes_.Intersects(read_write_set.reads)) {
    return MakeDependencyError("A prepared transaction has written data that this one read.");
  }
  ASSIGN_OR_RETURN(const LogIndex index, sequence());
  prepared_reads_.Add(read_write_set.reads);
  prepared_writes_.Add(read_write_set.writes);
  return index;
}

Result<LogIndex> SerializableValidator::SequenceDecision(const ReadWriteSet& read_write_set,
                                                         bool is_commit, Sequencer sequence) {
  const MutexLock lock(mutex_);
  ASSIGN_OR_RETURN(const LogIndex index, sequence());
  prepared_reads_.Remove(read_write_set.reads);
  prepared_writes_.Remove(read_write_set.writes);
  if (is_commit) RecordWrites(read_write_set.writes, index);
  return index;
}

bool SerializableValidator::HasPreparedRead(KeyRange range) {
  KeySet keys;
  keys.AddRange(std::move(range));
  const MutexLock lock(mutex_);
  return prepared_reads_.Intersects(keys);
}

void SerializableValidator::RestorePrepare(const ReadWriteSet& read_write_set) {
  const MutexLock lock(mutex_);
  prepared_reads_.Add(read_write_set.reads);
  prepared_writes_.Add(read_write_set.writes);
}

void SerializableValidator::ReplacePrepare(const ReadWriteSet& old_set,
                                           const ReadWriteSet& new_set) {
  const MutexLock lock(mutex_);
  prepared_writes_.Remove(old_set.writes);
  prepared_writes_.Add(new_set.writes);
}

Status SerializableValidator::ValidateReadWriteSet(const ReadWriteSet& read_write_set,
                                                   LogIndex snapshot_index) const {
  if (HasWriteAfter(read_write_set.reads, snapshot_index)) {
    return MakeDependencyError("A concurrent transaction has written data that this one read.");
  }
  if (prepared_reads_.Intersects(read_write_set.writes)) {
    return MakeDependencyError("A prepared transaction has read data that this one wrote.");
  }
  return {};
}

bool SerializableValidator::HasWriteAfter(const KeySet& reads, LogIndex snapshot_index) const {
  for (const std::string& key : reads.GetKeys()) {
    const auto write = key_write_indexes_.find(key);
    if (write != key_write_indexes_.end() && write->second > snapshot_index) return true;
  }
  for (const auto& [begin, end] : reads.GetRanges()) {
    for (auto write = key_write_indexes_.lower_bound(begin);
         write != key_write_indexes_.end() && write->first < end; ++write) {
      if (write->second > snapshot_index) return true;
    }
  }
  return std::any_of(keyspace_write_indexes_.begin(), keyspace_write_indexes_.end(),
                     [&](const auto& write) {
                       if (write.second <= snapshot_index) return false;
                       const KeyRange range = MakeKeyspaceRange(write.first);
                       return reads.IntersectsRange(range.begin, range.end);
                     });
}

void SerializableValidator::RecordWrites(const KeySet& writes, LogIndex index) {
  for (const std::string& key : writes.GetKeys()) {
    if (key_write_indexes_.insert_or_assign(key, index).second)
      history_size_bytes_ += EstimateRecordedKeySizeBytes(key);
  }
  // The ranges of a write set are runs of whole keyspaces.
  for (const auto& [begin, end] : writes.GetRanges()) {
    for (uint32_t id = ToInteger(GetKeyspace(begin)); MakeKey(KeyspaceId{id}) < end; ++id) {
      keyspace_write_indexes_[KeyspaceId{id}] = index;
    }
  }
  if (key_write_indexes_.size() + keyspace_write_indexes_.size() > prune_threshold_ ||
      history_size_bytes_ > maximum_history_size_bytes_)
    PruneWrites(index);
}

void SerializableValidator::CoarsenWrites(LogIndex obsolete_index, LogIndex end_index) {
  absl::erase_if(key_write_indexes_, [&](const auto& write) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    const auto& [key, write_index] = write;
    if (write_index > end_index) return false;
    if (write_index > obsolete_index) {
      LogIndex& keyspace_index = keyspace_write_indexes_[GetKeyspace(key)];
      keyspace_index = std::max(keyspace_index, write_index);
    }
    history_size_bytes_ -= EstimateRecordedKeySizeBytes(key);
    return true;
  });
}

void SerializableValidator::PruneWrites(LogIndex last_index) {
  const LogIndex published_index = publications_.GetPublishedIndex();
  const LogIndex oldest_index =
      reader_indexes_.empty() ? published_index : *reader_indexes_.begin();
  absl::erase_if(keyspace_write_indexes_,
                 [&](const auto& write) { return write.second <= oldest_index; });
  CoarsenWrites(oldest_index, oldest_index);
  // A long reader retains too much. Only readers older than `end_index` lose precision.
  LogIndex end_index = oldest_index;
  if (key_write_indexes_.size() > kMaximumRecordedKeyCount) {
    end_index = oldest_index + (published_index - oldest_index) * 3 / 4;
    CoarsenWrites(oldest_index, end_index);
  }
  if (history_size_bytes_ > maximum_history_size_bytes_ / 2) {
    // The interval since the oldest reader can be much longer than that of the remaining keys.
    end_index = last_index;
    for (const auto& [key, write_index] : key_write_indexes_)
      end_index = std::min(end_index, write_index);
    while (history_size_bytes_ > maximum_history_size_bytes_ / 2) {
      end_index = end_index + (last_index - end_index + 3) / 4;
      CoarsenWrites(oldest_index, end_index);
    }
  }
  prune_threshold_ = std::max(kMinimumPruneThreshold,
                              (key_write_indexes_.size() + keyspace_write_indexes_.size()) * 2);
}

}  // namespace tallydb
