#include "engine/key_distance.h"

#include <algorithm>
#include <cstdint>

namespace tallydb {

std::string AddKeyDistance(std::string_view key, const KeyRange& range, double factor) {
  constexpr size_t kMaximumDigitCount = 64;
  const auto get_digit = [](std::string_view digits, size_t index) -> int64_t {
    return index < digits.size() ? static_cast<uint8_t>(digits[index]) : 0;
  };
  const auto shifted_factor = static_cast<int64_t>(factor * 256);  // By one digit.
  std::string sum(std::min(kMaximumDigitCount,
                           std::max({key.size(), range.begin.size() + 1, range.end.size() + 1})),
                  '\0');
  int64_t carry = 0;
  for (size_t index = sum.size(); index-- > 0; carry >>= 8) {
    carry += get_digit(key, index);
    if (index > 0)
      carry +=
          (get_digit(range.end, index - 1) - get_digit(range.begin, index - 1)) * shifted_factor;
    sum[index] = static_cast<char>(carry & 0xFF);
  }
  if (carry != 0) sum.assign(sum.size(), carry > 0 ? '\xFF' : '\0');
  return sum;
}

}  // namespace tallydb
