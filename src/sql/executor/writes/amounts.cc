#include "sql/executor/writes/amounts.h"

#include <array>

#include "sql/types/numeric.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

constexpr int kMaximumAmountDigitCount = 37;
// For numeric without a precision. It leaves 19 digits before the decimal point.
constexpr int kUnconstrainedScale = 18;

constexpr std::array<Amount, kMaximumAmountDigitCount + 1> kAmountPowersOfTen = [] {
  std::array<Amount, kMaximumAmountDigitCount + 1> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();
static_assert(kAmountPowersOfTen.back() == kMaximumAmount);

RoundedAmount MakeOutOfRangeAmount(bool is_negative) {
  return {is_negative ? -kMaximumAmount - 2 : kMaximumAmount + 1};
}

RoundedAmount ConvertDigitsToAmount(const NumericDigits& number, int scale) {
  const bool is_negative = number.kind < NumericKind::kZero;
  if (number.kind == NumericKind::kZero) return {0, true};
  const int64_t digit_count = number.GetIntegerDigitCount() + scale;
  if (!IsFinite(number.kind) || digit_count > kMaximumAmountDigitCount)
    return MakeOutOfRangeAmount(is_negative);
  Amount magnitude = 0;
  for (int64_t index = 0; index < digit_count; ++index) {
    magnitude =
        magnitude * 10 + (index < std::ssize(number.digits) ? number.digits[index] - '0' : 0);
  }
  const bool is_exact =
      number.digits.find_first_not_of('0', std::max<int64_t>(digit_count, 0)) == std::string::npos;
  if (!is_negative) return {magnitude, is_exact};
  return {is_exact ? -magnitude : -magnitude - 1, is_exact};
}

std::optional<Amount> ReadExactAmount(std::string_view column, int scale, Value& number) {
  if (!ReadRowValue(column, number) ||
      (!IsIntegerType(number.GetType()) && number.GetType() != TypeId::kNumeric)) {
    return std::nullopt;
  }
  const RoundedAmount amount = ConvertToAmount(number, scale);
  return amount.is_exact ? std::optional(amount.floor) : std::nullopt;
}

class RowColumnCodec final : public ColumnCodec {
 public:
  std::string_view ReadColumn(std::string_view& row) const override {
    const std::string_view whole_row = row;
    if (SkipRowValues(row, 1) == 0) return {};
    return whole_row.substr(0, whole_row.size() - row.size());
  }

  std::optional<Amount> DecodeAmount(std::string_view column, int scale) const override {
    Value number;
    return ReadExactAmount(column, scale, number);
  }

  bool AppendSum(std::string_view column, const ColumnReservation& increment,
                 std::string& row) const override {
    Value number;
    const std::optional<Amount> amount = ReadExactAmount(column, increment.scale, number);
    if (!amount) return false;
    const Amount sum = *amount + increment.delta;
    if (number.GetType() != TypeId::kNumeric) {
      AppendRowValue(row, Value::MakeInteger(number.GetType(), static_cast<int64_t>(sum)));
      return true;
    }
    Arena arena;
    Value result = MakeNumericFromInteger(sum, increment.scale, arena);
    // As in an addition. It only adds or removes zeros.
    const int result_scale = std::max<int>(GetNumericScale(number), increment.delta_scale);
    if (result_scale != increment.scale &&
        !RoundNumeric(result, result_scale, RoundingMode::kTowardZero, arena, result).IsOk()) {
      return false;
    }
    AppendRowValue(row, result);
    return true;
  }

  size_t GetSizeBoundBytes(std::string_view column) const override {
    constexpr size_t kMaximumIntegerSizeBytes = 11;
    const size_t size_bytes = column.size();
    Value number;
    if (!ReadRowValue(column, number)) return size_bytes;
    if (IsIntegerType(number.GetType())) return kMaximumIntegerSizeBytes;
    return number.GetType() == TypeId::kNumeric
               ? std::max(size_bytes, kMaximumUncountedSumSizeBytes)
               : size_bytes;
  }

  size_t GetLargeSumSizeBytes(std::string_view column, int delta_scale) const override {
    Value number;
    if (!ReadRowValue(column, number) || number.GetType() != TypeId::kNumeric) return 0;
    const int scale = std::max<int>(GetNumericScale(number), delta_scale);
    constexpr size_t kHeaderSizeBytes = 16;
    // A byte stores at least two digits.
    return scale <= kMaximumUncountedScale
               ? 0
               : kHeaderSizeBytes + (kMaximumAmountDigitCount + scale) / 2;
  }
};

}  // namespace

RoundedAmount ConvertToAmount(const Value& number, int scale) {
  const int number_scale = number.GetType() == TypeId::kNumeric ? GetNumericScale(number) : 0;
  if (number.HasBytes() || number_scale > scale)
    return ConvertDigitsToAmount(GetNumericDigits(number), scale);
  Amount amount = number.GetInteger();
  // A 64-bit coefficient has at most 19 digits.
  if (const int exponent = scale - number_scale; exponent > kMaximumAmountDigitCount - 19) {
    const Amount limit = kAmountPowersOfTen[kMaximumAmountDigitCount - exponent];
    if (amount > limit || amount < -limit) return MakeOutOfRangeAmount(amount < 0);
  }
  return {amount * kAmountPowersOfTen[scale - number_scale], true};
}

int GetAmountScale(const Type& type) {
  if (type.id != TypeId::kNumeric) return 0;
  if (type.modifier == kNoTypeModifier) return kUnconstrainedScale;
  return std::min(GetModifierScale(type.modifier), kMaximumAmountDigitCount);
}

AmountRange GetAmountRange(const Type& type) {
  if (type.id != TypeId::kNumeric) {
    const Amount limit = Amount{1} << (GetTypeSizeBytes(type.id) * 8 - 1);
    return {-limit, limit - 1};
  }
  int digit_count = kMaximumAmountDigitCount;
  if (type.modifier != kNoTypeModifier) {
    const int integer_digit_count =
        GetModifierPrecision(type.modifier) - GetModifierScale(type.modifier);
    digit_count = std::clamp(integer_digit_count + GetAmountScale(type), 0, digit_count);
  }
  return {1 - kAmountPowersOfTen[digit_count], kAmountPowersOfTen[digit_count] - 1};
}

const ColumnCodec& GetColumnCodec() {
  static const RowColumnCodec codec;
  return codec;
}

}  // namespace tallydb::sql
