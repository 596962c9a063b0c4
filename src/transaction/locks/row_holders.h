#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <bit>
#include <memory>
#include <span>
#include <tuple>

#include "transaction/locks/lock_owner.h"

namespace tallydb {

// The modes that each owner holds on one key. No method's amortized time grows with the number
// of prepared holders.
class RowHolders {
 public:
  struct Holder {
    const LockOwner* owner;
    RowModeSet modes;
  };

  std::span<const Holder> List() const { return {holders_.data(), holders_.size()}; }
  RowModeSet GetModes(const LockOwner& owner) const {
    const size_t position = FindPosition(owner);
    return position < holders_.size() ? holders_[position].modes : 0;
  }
  // Returns the modes of every holder except `excluded_owner`, which can be null.
  RowModeSet GetHeldModes(const LockOwner* excluded_owner = nullptr) const;
  // Removes the holder if `modes` is empty.
  void SetModes(const LockOwner& owner, RowModeSet modes);
  // Can omit a prepared holder if another with the same modes has an earlier first_row_lock_time.
  // Reorders the list.
  void VisitConnectedAndOldestPrepared(absl::FunctionRef<void(const LockOwner&, RowModeSet)> visit);

 private:
  // Built when the list becomes long.
  struct Index {
    void CountModes(RowModeSet modes, int change);

    absl::flat_hash_map<const LockOwner*, size_t> positions;
    std::array<uint32_t, std::bit_width(kNonKeyWriteFlag)> mode_counts{};
    // Has one element for each of the first holders of the list, which are known to be prepared.
    absl::btree_set<std::tuple<RowModeSet, MonotonicTime, const LockOwner*>> prepared_holders;
  };

  // Returns holders_.size() for an owner that holds nothing.
  size_t FindPosition(const LockOwner& owner) const {
    if (index_) [[unlikely]]
      return FindIndexedPosition(owner);
    size_t position = 0;
    while (position < holders_.size() && holders_[position].owner != &owner) ++position;
    return position;
  }
  size_t FindIndexedPosition(const LockOwner& owner) const;
  void SwapIndexedHolders(size_t position, size_t other_position);

  absl::InlinedVector<Holder, 1> holders_;
  std::unique_ptr<Index> index_;
};

}  // namespace tallydb
