#include "transaction/locks/row_holders.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

namespace tallydb {
namespace {

TEST(RowHoldersTest, VisitsEveryConnectedHolderAndTheOldestPreparedOneOfEachModeSet) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  std::deque<LockOwner> owners;
  std::map<const LockOwner*, RowModeSet> model;
  RowHolders holders;
  for (int step = 1; step <= 5000; ++step) {
    if (step < 20 || random() % 8 == 0) {
      LockOwner& added = owners.emplace_back(step);
      added.first_row_lock_time = MonotonicTime(Duration(random() % 1000 * 10'000 + step));
      holders.SetModes(added, model[&added] = 1);
    }
    LockOwner& owner = owners[random() % owners.size()];
    if (random() % 3 == 0) owner.DetachFromConnection("gid");
    if (step > 20) holders.SetModes(owner, model[&owner] = random() % 4);
    if (step < 20 || random() % 4 != 0) continue;

    std::set<const LockOwner*> expected_owners;
    std::map<RowModeSet, const LockOwner*> oldest_by_modes;
    for (const auto& [holder, modes] : model) {
      ASSERT_EQ(holders.GetModes(*holder), modes);
      if (modes == 0) continue;
      if (holder->connection_id != 0) {
        expected_owners.insert(holder);
        continue;
      }
      const LockOwner*& oldest = oldest_by_modes[modes];
      if (!oldest || holder->first_row_lock_time.load() < oldest->first_row_lock_time.load())
        oldest = holder;
    }
    for (const auto& [modes, holder] : oldest_by_modes) expected_owners.insert(holder);
    std::set<const LockOwner*> visited_owners;
    holders.VisitConnectedAndOldestPrepared([&](const LockOwner& holder, RowModeSet modes) {
      EXPECT_EQ(modes, model.at(&holder));
      EXPECT_TRUE(visited_owners.insert(&holder).second);
    });
    ASSERT_EQ(visited_owners, expected_owners) << "step=" << step;
  }
}

}  // namespace
}  // namespace tallydb
