#include "engine/rocks/entry_tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <numeric>
#include <random>
#include <thread>

#include "base/coding.h"

namespace tallydb::rocks {
namespace {

// Ascending in the tree's order: three versions of each key. The second half of the keys shares a
// prefix that is longer than the one in the nodes.
std::vector<std::string> MakeSortedEntries(uint32_t entry_count) {
  std::vector<std::string> entries(entry_count);
  for (uint32_t number = 0; number < entry_count; ++number) {
    std::string internal_key(number < entry_count / 2 ? 0 : 140, 'p');
    AppendBigEndian(internal_key, number / 3);
    AppendBigEndian(internal_key, boost::endian::endian_reverse(uint64_t{entry_count - number}));
    AppendLengthPrefixed(entries[number], internal_key);
  }
  return entries;
}

std::vector<const char*> ListEntries(const EntryTree& tree) {
  std::vector<const char*> entries;
  EntryTree::LeafCopy leaf;
  for (tree.CopyFirstLeaf(leaf);; EntryTree::CopyNextLeaf(leaf)) {
    entries.insert(entries.end(), leaf.entries.begin(), leaf.entries.begin() + leaf.entry_count);
    if (leaf.next_leaf == nullptr) return entries;
  }
}

const char* FindEntry(const EntryTree& tree, const std::string& entry) {
  EntryTree::LeafCopy leaf;
  const int index = tree.FindLeaf(GetInternalKey(entry.data()), leaf);
  if (index < leaf.entry_count) return leaf.entries[index];
  EntryTree::CopyNextLeaf(leaf);
  return leaf.entries[0];
}

TEST(EntryTreeTest, ConcurrentInsertsAreSortedAndVisibleAtOnce) {
  constexpr uint32_t kThreadCount = 6;
  for (const uint32_t entry_count : {60, 600, 600, 600, 6000, 6000, 240000}) {
    const std::vector<std::string> entries = MakeSortedEntries(entry_count);
    std::vector<uint32_t> order(entry_count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, std::mt19937(entry_count));
    EntryTree tree;
    {
      std::vector<std::jthread> threads;
      threads.reserve(kThreadCount);
      for (uint32_t first_index = 0; first_index < kThreadCount; ++first_index) {
        threads.emplace_back([&, first_index] {
          for (uint32_t index = first_index; index < entry_count; index += kThreadCount) {
            const std::string& entry = entries[order[index]];
            tree.Insert(entry.data());
            ASSERT_TRUE(FindEntry(tree, entry) == entry.data()) << "index=" << index;
          }
        });
      }
    }
    EXPECT_TRUE(std::ranges::equal(ListEntries(tree), entries, {}, {},
                                   [](const std::string& entry) { return entry.data(); }));
  }
}

}  // namespace
}  // namespace tallydb::rocks
