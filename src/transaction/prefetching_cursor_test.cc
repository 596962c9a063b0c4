#include "transaction/prefetching_cursor.h"

#include <gmock/gmock.h>

#include <atomic>
#include <random>

#include "base/coding.h"
#include "engine/key_distance.h"
#include "engine/testing/engine_test_support.h"
#include "transaction/parallel_reads.h"

namespace tallydb {
namespace {

// Sorted rows. Cache-only cursors miss at one index, and all cursors fail at another.
struct RowListSnapshot final : EngineSnapshot {
  struct Cursor final : EngineCursor {
    Cursor(const RowListSnapshot& source, const KeyRange& range, ScanDirection direction)
        : snapshot(source),
          begin(FindIndex(range.begin)),
          end(FindIndex(range.end)),
          is_forward(direction == ScanDirection::kForward) {}
    size_t FindIndex(const std::string& key) const {
      return std::ranges::lower_bound(snapshot.rows, key, {}, &RowList::value_type::first) -
             snapshot.rows.begin();
    }
    Result<ReadOutcome> Advance(ReadTier tier) override {
      if (begin >= end) return ReadOutcome::kNotFound;
      index = is_forward ? begin : end - 1;
      if (index == snapshot.failing_index) return MakeError(StatusCode::kIoError, "injected error");
      if (index == snapshot.uncached_index && tier == ReadTier::kCacheOnly)
        return ReadOutcome::kNeedsDisk;
      is_forward ? ++begin : --end;
      ++snapshot.read_row_count;
      return ReadOutcome::kFound;
    }
    std::string_view GetKey() const override { return snapshot.rows[index].first; }
    std::string_view GetValue() const override { return snapshot.rows[index].second; }

    const RowListSnapshot& snapshot;
    size_t begin;
    size_t end;
    bool is_forward;
    size_t index = 0;
  };

  Result<ReadOutcome> Get(std::string_view /*key*/, ReadTier /*tier*/,
                          std::string& /*value*/) const override {
    return MakeError(StatusCode::kInternalError, "unexpected lookup");
  }
  Result<bool> HasNewerVersion(std::string_view /*key*/) const override { return false; }
  std::unique_ptr<EngineCursor> OpenCursor(KeyRange range, ScanDirection direction) const override {
    return std::make_unique<Cursor>(*this, range, direction);
  }

  RowList rows;
  size_t uncached_index = SIZE_MAX;
  size_t failing_index = SIZE_MAX;
  mutable std::atomic<size_t> read_row_count = 0;
};

// Clusters of keys with different densities, behind a prefix that can be too long for
// AddKeyDistance.
RowList GenerateClusteredRows(std::mt19937_64& random, size_t row_count) {
  const std::string prefix(random() % 4 == 0 ? 70 : random() % 10, '\xFF');
  RowList rows;
  for (uint64_t number = 0, distance = 1; rows.size() < row_count; number += distance) {
    if (random() % 3000 == 0) distance = uint64_t{1} << random() % 40;
    auto& [key, value] = rows.emplace_back(
        prefix, std::string(random() % 5000 == 0 ? 200'000 : random() % 100, 'v'));
    AppendBigEndian(key, number);
  }
  return rows;
}

TEST(PrefetchingCursorTest, ReturnsEachRowInOrderUpToAnError) {
  constexpr size_t kRowCount = 30'000;
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto snapshot = std::make_shared<RowListSnapshot>();
    const RowList& rows = snapshot->rows = GenerateClusteredRows(random, kRowCount);
    if (seed % 3 == 0) snapshot->uncached_index = random() % kRowCount;
    if (seed % 5 == 0) snapshot->failing_index = random() % kRowCount;
    const bool is_forward = seed % 4 != 0;
    const auto cursor =
        CreatePrefetchingCursor(snapshot, {rows[1].first, rows.back().first},
                                is_forward ? ScanDirection::kForward : ScanDirection::kBackward,
                                {{rows[0].first, rows[1].first}, 50});
    for (size_t step = 1; step < kRowCount; ++step) {
      const size_t index = is_forward ? step : kRowCount - 1 - step;
      const Result<ReadOutcome> outcome = cursor->Advance(ReadTier::kAllowDisk);
      ASSERT_EQ(outcome.IsOk(), index != snapshot->failing_index);
      if (!outcome.IsOk()) break;
      ASSERT_EQ(*outcome, step < kRowCount - 1 ? ReadOutcome::kFound : ReadOutcome::kNotFound);
      if (*outcome == ReadOutcome::kNotFound) break;
      ASSERT_EQ(cursor->GetKey(), rows[index].first);
      ASSERT_EQ(cursor->GetValue(), rows[index].second);
    }
    EXPECT_LT(snapshot->read_row_count, 2 * kRowCount);
  }
}

TEST(PrefetchingCursorTest, PermitsAreLimitedUntilOneIsReleased) {
  std::vector<PrefetchPermit> permits(PrefetchPermit::kMaximumCount);
  for (PrefetchPermit& permit : permits) ASSERT_TRUE(permit.TryAcquire());
  EXPECT_TRUE(permits[0].TryAcquire());
  PrefetchPermit further_permit;
  EXPECT_FALSE(further_permit.TryAcquire());
  permits[0].Release();
  EXPECT_TRUE(further_permit.TryAcquire());
}

TEST(PrefetchingCursorTest, KeyDistanceCarriesAndSaturates) {
  using namespace std::string_literals;
  EXPECT_EQ(AddKeyDistance("a\xF0", {"a\xF8", "b\x08"}, 2), "b\x10\0"s);
  EXPECT_EQ(AddKeyDistance("a", {"a", "b"}, 0.5), "a\x80");
  EXPECT_EQ(AddKeyDistance("a", {"a", "b"}, 256), "\xFF\xFF");
}

}  // namespace
}  // namespace tallydb
