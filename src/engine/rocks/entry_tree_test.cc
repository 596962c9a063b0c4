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
  const int index = tree.FindLeafOfUserKey(GetInternalKey(entry.data()), leaf);
  if (index < leaf.entry_count) return leaf.entries[index];
  if (leaf.next_leaf == nullptr) return nullptr;
  EntryTree::CopyNextLeaf(leaf);
  return leaf.entries[0];
}

TEST(EntryTreeTest, PrefixIsThePaddedKey) {
  KeyPrefix expected_prefix = 0;
  for (std::string key; key.size() < 20; key += static_cast<char>(0xF0 - key.size())) {
    if (!key.empty() && key.size() <= sizeof(KeyPrefix))
      expected_prefix |= KeyPrefix{static_cast<uint8_t>(key.back())} << 8 * (16 - key.size());
    EXPECT_TRUE(MakeKeyPrefix(key) == expected_prefix) << "size=" << key.size();
  }
}

TEST(EntryTreeTest, LookupFindsTheNextVersionOfItsKey) {
  const std::vector<std::string> entries = MakeSortedEntries(6000);
  std::vector<bool> is_inserted(entries.size());
  std::mt19937 random(1);
  EntryTree tree;
  for (size_t index = 0; index < entries.size(); ++index) {
    is_inserted[index] = random() % 2 == 0;
    if (is_inserted[index]) tree.Insert(entries[index].data());
  }
  const auto get_user_key = [](const char* entry) { return GetUserKey(GetInternalKey(entry)); };
  int shortcut_count = 0;
  for (size_t index = 0; index < entries.size(); ++index) {
    const size_t next_index =
        std::find(is_inserted.begin() + static_cast<int>(index), is_inserted.end(), true) -
        is_inserted.begin();
    const char* const next_entry =
        next_index < entries.size() ? entries[next_index].data() : nullptr;
    const char* const found_entry = FindEntry(tree, entries[index]);
    if (found_entry == next_entry) continue;
    ASSERT_EQ(found_entry, nullptr) << "index=" << index;
    ASSERT_NE(get_user_key(next_entry), get_user_key(entries[index].data())) << "index=" << index;
    ++shortcut_count;
  }
  EXPECT_GT(shortcut_count, 0);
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
