#include "transaction/locks/row_holders.h"

#include <algorithm>

namespace tallydb {

void RowHolders::Index::CountModes(RowModeSet modes, int change) {
  for (size_t bit = 0; bit < mode_counts.size(); ++bit) {
    if (modes >> bit & 1U) mode_counts[bit] += change;
  }
}

size_t RowHolders::FindIndexedPosition(const LockOwner& owner) const {
  const auto entry = index_->positions.find(&owner);
  return entry == index_->positions.end() ? holders_.size() : entry->second;
}

void RowHolders::SwapIndexedHolders(size_t position, size_t other_position) {
  std::swap(holders_[position], holders_[other_position]);
  index_->positions[holders_[position].owner] = position;
  index_->positions[holders_[other_position].owner] = other_position;
}

void RowHolders::VisitConnectedAndOldestPrepared(
    absl::FunctionRef<void(const LockOwner&, RowModeSet)> visit) {
  for (size_t position = index_ ? index_->prepared_holders.size() : 0; position < holders_.size();
       ++position) {
    const auto [owner, modes] = holders_[position];
    if (!index_ || owner->connection_id.load() != 0) {
      visit(*owner, modes);
      continue;
    }
    SwapIndexedHolders(position, index_->prepared_holders.size());
    index_->prepared_holders.emplace(modes, owner->first_row_lock_time.load(), owner);
  }
  if (!index_) return;
  for (auto oldest = index_->prepared_holders.begin(); oldest != index_->prepared_holders.end();) {
    const auto [modes, time, owner] = *oldest;
    visit(*owner, modes);
    oldest = index_->prepared_holders.lower_bound({modes + 1, MonotonicTime::min(), nullptr});
  }
}

RowModeSet RowHolders::GetHeldModes(const LockOwner* excluded_owner) const {
  RowModeSet modes = 0;
  if (!index_) {
    for (const Holder& holder : holders_)
      modes |= holder.owner == excluded_owner ? 0 : holder.modes;
    return modes;
  }
  const unsigned excluded_modes = excluded_owner ? GetModes(*excluded_owner) : 0;
  for (size_t bit = 0; bit < index_->mode_counts.size(); ++bit) {
    if (index_->mode_counts[bit] > (excluded_modes >> bit & 1U)) modes |= 1U << bit;
  }
  return modes;
}

void RowHolders::SetModes(const LockOwner& owner, RowModeSet modes) {
  constexpr size_t kMaximumUnindexedCount = 8;
  if (!index_ && holders_.size() > kMaximumUnindexedCount) {
    index_ = std::make_unique<Index>();
    for (const Holder& holder : holders_) {
      index_->positions.emplace(holder.owner, &holder - holders_.data());
      index_->CountModes(holder.modes, 1);
    }
  }
  size_t position = FindPosition(owner);
  if (index_ && position < index_->prepared_holders.size()) {
    index_->prepared_holders.erase(
        {holders_[position].modes, owner.first_row_lock_time.load(), &owner});
    SwapIndexedHolders(position, index_->prepared_holders.size());
    position = index_->prepared_holders.size();
  }
  if (position == holders_.size()) {
    holders_.push_back({&owner, 0});
    if (index_) index_->positions.emplace(&owner, position);
  }
  if (index_) {
    index_->CountModes(holders_[position].modes, -1);
    index_->CountModes(modes, 1);
  }
  holders_[position].modes = modes;
  if (modes != 0) return;
  if (index_) {
    index_->positions[holders_.back().owner] = position;
    index_->positions.erase(&owner);
  }
  holders_[position] = holders_.back();
  holders_.pop_back();
}

}  // namespace tallydb
