#include "transaction/isolation/key_set_union.h"

#include <algorithm>

#include "transaction/isolation/serializable_validator.h"

namespace tallydb {

void KeySetUnion::Coverage::Update(const std::string& begin, const std::string& end, int change) {
  const auto add_boundary = [&](const std::string& key) {
    const auto next = counts_.lower_bound(key);
    return counts_.try_emplace(next, key, GetCountBefore(next));
  };
  const auto first = add_boundary(begin);
  const auto last = add_boundary(end);
  for (auto boundary = first; boundary != last; ++boundary) boundary->second += change;
  for (const auto boundary : {last, first}) {
    if (boundary->second == GetCountBefore(boundary)) counts_.erase(boundary);
  }
}

bool KeySetUnion::Coverage::Intersects(std::string_view begin, std::string_view end) const {
  const auto next = counts_.upper_bound(begin);
  return GetCountBefore(next) > 0 || (next != counts_.end() && next->first < end);
}

void KeySetUnion::Update(const KeySet& set, int change) {
  for (const std::string& key : set.GetKeys()) keys_.Update(key, key + '\0', change);
  for (const auto& [begin, end] : set.GetRanges()) ranges_.Update(begin, end, change);
}

bool KeySetUnion::Intersects(const KeySet& set) const {
  const auto intersects = [&](std::string_view begin, std::string_view end) {
    return keys_.Intersects(begin, end) || ranges_.Intersects(begin, end);
  };
  return std::ranges::any_of(set.GetKeys(),
                             [&](const std::string& key) { return intersects(key, key + '\0'); }) ||
         std::ranges::any_of(set.GetRanges(), [&](const auto& range) {
           return intersects(range.first, range.second);
         });
}

}  // namespace tallydb
