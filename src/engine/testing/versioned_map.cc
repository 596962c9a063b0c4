#include "engine/testing/versioned_map.h"

#include <mutex>

#include "engine/engine_common.h"

namespace tallydb {

class VersionedMap::Cursor final : public EngineCursor {
 public:
  Cursor(const VersionedMap& map, uint64_t sequence, KeyRange range, ScanDirection direction)
      : map_(map), sequence_(sequence), remaining_(std::move(range)), direction_(direction) {}

  Result<ReadOutcome> Advance(ReadTier /*tier*/) override {
    const std::shared_lock lock(map_.mutex_);
    if (map_.is_closed_) return MakeEngineClosedError();
    if (remaining_.begin >= remaining_.end) return ReadOutcome::kNotFound;
    auto begin = map_.rows_.lower_bound(remaining_.begin);
    auto end = map_.rows_.lower_bound(remaining_.end);
    const bool is_forward = direction_ == ScanDirection::kForward;
    while (begin != end) {
      const auto& [key, versions] = is_forward ? *begin++ : *--end;
      const std::string* value = FindValue(versions, sequence_);
      if (value == nullptr) continue;
      key_ = key;
      value_ = *value;
      if (is_forward) {
        remaining_.begin = key + '\0';
      } else {
        remaining_.end = key;
      }
      return ReadOutcome::kFound;
    }
    return ReadOutcome::kNotFound;
  }

  std::string_view GetKey() const override { return key_; }
  std::string_view GetValue() const override { return value_; }

 private:
  const VersionedMap& map_;
  const uint64_t sequence_;
  KeyRange remaining_;
  const ScanDirection direction_;
  std::string key_;
  std::string value_;
};

class VersionedMap::Snapshot final : public EngineSnapshot {
 public:
  explicit Snapshot(std::shared_ptr<VersionedMap> map) : map_(std::move(map)) {
    const std::lock_guard lock(map_->mutex_);
    sequence_ = map_->last_sequence_;
    map_->snapshot_sequences_.insert(sequence_);
  }
  ~Snapshot() override {
    const std::lock_guard lock(map_->mutex_);
    map_->snapshot_sequences_.erase(map_->snapshot_sequences_.find(sequence_));
  }

  Result<ReadOutcome> Get(std::string_view key, ReadTier /*tier*/,
                          std::string& value) const override {
    const std::shared_lock lock(map_->mutex_);
    if (map_->is_closed_) return MakeEngineClosedError();
    const auto row = map_->rows_.find(key);
    const std::string* found =
        row == map_->rows_.end() ? nullptr : FindValue(row->second, sequence_);
    if (found == nullptr) return ReadOutcome::kNotFound;
    value = *found;
    return ReadOutcome::kFound;
  }

  std::unique_ptr<EngineCursor> OpenCursor(KeyRange range, ScanDirection direction) const override {
    return std::make_unique<Cursor>(*map_, sequence_, std::move(range), direction);
  }

  Result<bool> HasNewerVersion(std::string_view key) const override {
    const std::shared_lock lock(map_->mutex_);
    if (map_->is_closed_) return MakeEngineClosedError();
    const auto row = map_->rows_.find(key);
    return row != map_->rows_.end() && row->second.back().sequence > sequence_;
  }

 private:
  const std::shared_ptr<VersionedMap> map_;
  uint64_t sequence_ = 0;
};

const std::string* VersionedMap::FindValue(const Versions& versions, uint64_t sequence) {
  for (auto version = versions.rbegin(); version != versions.rend(); ++version) {
    if (version->sequence <= sequence) return version->value ? &*version->value : nullptr;
  }
  return nullptr;
}

void VersionedMap::AddVersion(Versions& versions, std::optional<std::string> value) {
  versions.push_back({last_sequence_, std::move(value)});
  const uint64_t oldest_sequence =
      snapshot_sequences_.empty() ? last_sequence_ : *snapshot_sequences_.begin();
  auto first_needed = versions.begin();
  while (first_needed + 1 != versions.end() && first_needed[1].sequence <= oldest_sequence) {
    ++first_needed;
  }
  versions.erase(versions.begin(), first_needed);
}

void VersionedMap::ApplyMutations(std::string_view mutation_list) {
  const std::lock_guard lock(mutex_);
  ++last_sequence_;
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    if (mutation->type == MutationType::kDropKeyspace) {
      for (auto row = rows_.lower_bound(mutation->key);
           row != rows_.end() && row->first.starts_with(mutation->key); ++row) {
        AddVersion(row->second, std::nullopt);
      }
      continue;
    }
    std::optional<std::string> value;
    if (mutation->type == MutationType::kPut) value = mutation->value;
    AddVersion(rows_[std::string(mutation->key)], std::move(value));
  }
  CHECK(!reader.HasFailed(), "malformed mutation_list: size_bytes={}", mutation_list.size());
}

std::string VersionedMap::EncodeRows() const {
  const std::shared_lock lock(mutex_);
  std::string mutation_list;
  for (const auto& [key, versions] : rows_) {
    if (const std::string* value = FindValue(versions, last_sequence_)) {
      AppendMutation(mutation_list, {MutationType::kPut, key, *value});
    }
  }
  return mutation_list;
}

std::shared_ptr<const EngineSnapshot> VersionedMap::TakeSnapshot() {
  return std::make_shared<Snapshot>(shared_from_this());
}

void VersionedMap::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
}

}  // namespace tallydb
