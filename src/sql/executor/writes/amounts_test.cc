// The size bound of a reserved row, with the codec of real rows.

#include "sql/executor/writes/amounts.h"

#include <gtest/gtest.h>

#include <random>

#include "base/testing/status_assertions.h"
#include "sql/types/numeric.h"
#include "sql/types/row_codec.h"
#include "transaction/escrow/row_reservations.h"

namespace tallydb::sql {
namespace {

// Grants, commits and rolls back random reservations on one row, and changes the primary.
class ReservedRowSizeTest : public testing::TestWithParam<int> {
 protected:
  static constexpr uint16_t kColumnCount = 900;
  static constexpr size_t kRestoredRowCount = 16384;
  static constexpr size_t kRestoredSizeLimitBytes = 6 << 10;
  static constexpr size_t kReducedRestoredSizeLimitBytes = 1 << 10;
  static constexpr int kFirstReducedLimitSeed = 12;

  struct Holder {
    Reservation reservation;
    size_t size_limit_bytes = 0;
    bool has_reduced_limit = false;
  };

  static TypeId GetColumnType(size_t index) {
    if (index % 100 == 0) return TypeId::kText;
    return index % 10 == 1 ? TypeId::kInt8 : TypeId::kNumeric;
  }

  size_t DrawBelow(size_t limit) { return random_() % limit; }

  std::string DrawValue(size_t index) {
    const TypeId type = GetColumnType(index);
    const std::string text(DrawBelow(1000), 'x');
    Value value = Value::MakeBytes(TypeId::kText, text);
    if (type == TypeId::kInt8) value = Value::MakeInteger(type, 0);
    if (type == TypeId::kNumeric) value = Value::MakeNumeric(0, DrawBelow(300) == 0 ? 900 : 0);
    std::string encoded_value;
    AppendRowValue(encoded_value, DrawBelow(30) == 0 ? Value() : value);
    return encoded_value;
  }

  ColumnReservation DrawIncrement(size_t index) {
    const Type type{GetColumnType(index)};
    ColumnReservation column{.uses = kColumnIncremented,
                             .scale = static_cast<uint8_t>(GetAmountScale(type))};
    if (type.id == TypeId::kNumeric)
      column.delta_scale = DrawBelow(200) == 0 ? DrawBelow(256) : kMaximumUncountedScale;
    const AmountRange range = GetAmountRange(type);
    column.delta = (DrawBelow(4) == 0 ? range.minimum : range.maximum) / (8 + DrawBelow(100));
    column.partial_deltas = {std::min<Amount>(column.delta, 0), std::max<Amount>(column.delta, 0)};
    column.valid_values = range.Intersect(range.Shift(-column.delta));
    return column;
  }

  void TryRandomReservation() {
    ReservationRequest request{{.default_row = default_row_}};
    const bool is_assignment = DrawBelow(2) == 0;
    const size_t first_index = DrawBelow(kColumnCount);
    const size_t end_index = first_index + 1 + DrawBelow(60);
    std::string_view row = row_;
    std::string_view default_row = default_row_;
    for (uint16_t index = 0; index < std::min<size_t>(end_index, kColumnCount); ++index) {
      const std::string_view default_value = codec_.ReadColumn(default_row);
      const std::string_view value = row.empty() ? default_value : codec_.ReadColumn(row);
      if (index < first_index ||
          (!is_assignment && !codec_.DecodeAmount(value, 0) && !codec_.DecodeAmount(value, 18)))
        continue;
      request.reservation.columns.push_back(
          is_assignment
              ? ColumnReservation{.uses = kColumnAssigned, .assigned_value = DrawValue(index)}
              : DrawIncrement(index));
      request.reservation.columns.back().position = StoredPosition{index};
    }
    request.matching_values.resize(request.reservation.columns.size());
    const bool has_reduced_limit = GetParam() >= kFirstReducedLimitSeed && DrawBelow(10) == 0;
    const size_t growth_limit_bytes = has_reduced_limit ? 1 << 10 : 3 << 10;
    Holder holder{{},
                  GetRowSizeBoundBytes(codec_, row_, default_row_) + growth_limit_bytes,
                  has_reduced_limit};
    if (holders_.empty()) totals_.ResetAssignedSizes();
    if (totals_.TryReserve(codec_, row_, nullptr, request, growth_limit_bytes,
                           holder.reservation) == ReservationDecision::kGranted)
      holders_.push_back(std::move(holder));
  }

  void ChangePrimary() {
    totals_ = {};
    for (Holder& holder : holders_) {
      totals_.AddRestored(holder.reservation, kRestoredRowCount, holder.has_reduced_limit);
      holder.size_limit_bytes = std::max(
          holder.size_limit_bytes,
          holder.has_reduced_limit ? kReducedRestoredSizeLimitBytes : kRestoredSizeLimitBytes);
    }
  }

  const ColumnCodec& codec_ = GetColumnCodec();
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::string row_;
  std::string default_row_;
  RowReservations totals_;
  std::vector<Holder> holders_;
};

TEST_P(ReservedRowSizeTest, ImagesStayWithinTheBoundOfEachHolder) {
  const size_t value_count = GetParam() % 3 == 0 ? 0 : DrawBelow(kColumnCount);
  const size_t stored_count = DrawBelow(kColumnCount);
  for (size_t index = 0; index < kColumnCount; ++index) {
    std::string value;
    AppendRowValue(value, Value());
    default_row_ += index < value_count ? DrawValue(index) : value;
    if (index < stored_count) row_ += index < value_count ? DrawValue(index) : value;
  }
  int commit_count = 0;
  for (int step_index = 0; step_index < 1000; ++step_index) {
    TryRandomReservation();
    if (GetParam() % 2 == 0 && DrawBelow(50) == 0) ChangePrimary();
    // The first holder stays open, like a forgotten prepare.
    if (holders_.size() < 2 + DrawBelow(4)) continue;
    const auto holder = holders_.begin() + 1 + static_cast<int>(DrawBelow(holders_.size() - 1));
    if (DrawBelow(5) != 0) {
      const std::string old_row = row_;
      ASSERT_OK(ApplyReservation(codec_, holder->reservation, old_row, row_));
      ++commit_count;
      const size_t bound_bytes = GetRowSizeBoundBytes(codec_, row_, default_row_);
      ASSERT_LE(row_.size(), bound_bytes) << "step_index=" << step_index;
      ASSERT_LE(3 * bound_bytes, 28 * row_.size()) << "step_index=" << step_index;
      for (const Holder& other : holders_)
        ASSERT_LE(bound_bytes, other.size_limit_bytes) << "step_index=" << step_index;
    }
    totals_.Remove(holder->reservation);
    holders_.erase(holder);
  }
  EXPECT_GT(commit_count, 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReservedRowSizeTest, testing::Range(0, 24));

TEST(ColumnSizeBoundTest, EqualsTheSizeOfTheLargestSum) {
  const ColumnCodec& codec = GetColumnCodec();
  for (const Value& zero : {Value::MakeInteger(TypeId::kInt8, 0), Value::MakeNumeric(0, 0)}) {
    const Type type{zero.GetType()};
    std::string column;
    AppendRowValue(column, zero);
    std::string sum;
    ASSERT_TRUE(codec.AppendSum(column,
                                {.scale = static_cast<uint8_t>(GetAmountScale(type)),
                                 .delta_scale = kMaximumUncountedScale,
                                 .delta = GetAmountRange(type).minimum},
                                sum));
    EXPECT_EQ(codec.GetSizeBoundBytes(column), sum.size());
    EXPECT_EQ(codec.GetSizeBoundBytes(sum), sum.size());
  }
}

}  // namespace
}  // namespace tallydb::sql
