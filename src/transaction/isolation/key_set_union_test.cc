#include "transaction/isolation/key_set_union.h"

#include <gtest/gtest.h>

#include <random>

#include "transaction/isolation/serializable_validator.h"

namespace tallydb {
namespace {

TEST(KeySetUnionTest, IntersectsExactlyIfOneOfItsSetsDoes) {
  std::mt19937 random(1);
  const auto draw_key = [&] {
    return MakeKey(kFirstUserKeyspace, std::string(1, static_cast<char>(random() % 20))) +
           std::string(random() % 2, '\0');
  };
  const auto draw_set = [&] {
    KeySet set;
    set.AddKey(draw_key());
    if (random() % 2 == 0) set.AddRange({draw_key(), draw_key()});
    return set;
  };
  KeySetUnion set_union;
  std::vector<KeySet> sets;
  for (int step = 0; step < 20000; ++step) {
    if (const size_t index = random() % 6; index < sets.size()) {
      set_union.Remove(sets[index]);
      sets.erase(sets.begin() + index);
    } else {
      set_union.Add(sets.emplace_back(draw_set()));
    }
    const KeySet probe = draw_set();
    ASSERT_EQ(set_union.Intersects(probe),
              std::ranges::any_of(sets, [&](const KeySet& set) { return set.Intersects(probe); }))
        << "step=" << step;
  }
}

}  // namespace
}  // namespace tallydb
