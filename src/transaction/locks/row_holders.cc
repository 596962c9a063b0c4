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
  const size_t position = FindPosition(owner);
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
