#include "sql/types/arena.h"

#include <gtest/gtest.h>

#include <string>

namespace tallydb::sql {
namespace {

TEST(ArenaTest, RewindFreesOnlyLaterAllocations) {
  Arena arena;
  const std::string_view kept = arena.CopyBytes("kept");
  const size_t expected_size_bytes = arena.GetSizeBytes();
  const Arena::Mark mark = arena.GetMark();
  for (size_t size = 1; size < 1'000'000; size *= 2) {
    arena.CopyBytes(std::string(size, 'x'));
    arena.CopyBytes(std::string(size, 'y'));
    arena.Rewind(mark);
  }

  EXPECT_EQ(kept, "kept");
  EXPECT_EQ(arena.GetSizeBytes(), expected_size_bytes);
}

TEST(ArenaTest, ArraysAreAlignedAndZeroed) {
  Arena arena;
  arena.CopyBytes("x");

  const std::span<uint64_t> array = arena.AllocateArray<uint64_t>(2);

  EXPECT_EQ(reinterpret_cast<uintptr_t>(array.data()) % alignof(uint64_t), 0);
  EXPECT_EQ(array[0] | array[1], 0);
}

TEST(ArenaTest, ResetReusesTheBlock) {
  Arena arena;
  const char* first_allocation = arena.AllocateBytes(10);

  arena.Reset();

  EXPECT_EQ(arena.GetSizeBytes(), 0);
  EXPECT_EQ(arena.AllocateBytes(10), first_allocation);
}

}  // namespace
}  // namespace tallydb::sql
