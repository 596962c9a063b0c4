#include "sql/regex/character_set.h"

#include <algorithm>
#include <map>

namespace tallydb::sql {
namespace {

using CharacterRanges = std::vector<std::pair<char32_t, char32_t>>;

struct CharacterClass {
  std::string_view name;
  bool (*contains)(char32_t character, locale_t locale);
};

template <int (*kTest)(wint_t, locale_t)>
bool TestInLocale(char32_t character, locale_t locale) {
  return kTest(character, locale) != 0;
}

// PostgreSQL defines the last three without the locale.
constexpr CharacterClass kCharacterClasses[] = {
    {"alnum", TestInLocale<iswalnum_l>},
    {"alpha", TestInLocale<iswalpha_l>},
    {"digit", TestInLocale<iswdigit_l>},
    {"graph", TestInLocale<iswgraph_l>},
    {"lower", TestInLocale<iswlower_l>},
    {"print", TestInLocale<iswprint_l>},
    {"punct", TestInLocale<iswpunct_l>},
    {"space", TestInLocale<iswspace_l>},
    {"upper", TestInLocale<iswupper_l>},
    {"xdigit", TestInLocale<iswxdigit_l>},
    {"word", IsWordCharacter},
    {"ascii", [](char32_t code, locale_t) { return code <= 0x7F; }},
    {"blank", [](char32_t code, locale_t) { return code == ' ' || code == '\t'; }},
    {"cntrl",
     [](char32_t code, locale_t) { return code < ' ' || (code >= 0x7F && code <= 0x9F); }}};

// Maps a character to the other characters whose lower or upper case it is.
std::multimap<char32_t, char32_t> InvertCaseMappings(locale_t locale) {
  constexpr char32_t kCasedCharacterLimit = 0x20000;  // Higher planes have no letter case.
  std::multimap<char32_t, char32_t> sources;
  for (char32_t source = 0; source < kCasedCharacterLimit; ++source) {
    for (const char32_t target : {towlower_l(source, locale), towupper_l(source, locale)}) {
      if (target != source) sources.emplace(target, source);
    }
  }
  return sources;
}

// `locale` is one of the two results of GetCharacterLocale.
const std::multimap<char32_t, char32_t>& GetCaseSources(locale_t locale) {
  if (iswalpha_l(U'é', locale) == 0) {
    static const auto kAsciiSources = InvertCaseMappings(locale);
    return kAsciiSources;
  }
  static const auto kUnicodeSources = InvertCaseMappings(locale);
  return kUnicodeSources;
}

// Sorts `ranges`, and extends each to the end of any earlier one that covers it.
void PrepareRangeSearch(CharacterRanges& ranges) {
  std::ranges::sort(ranges);
  for (size_t index = 1; index < ranges.size(); ++index) {
    ranges[index].second = std::max(ranges[index].second, ranges[index - 1].second);
  }
}

bool IsInRanges(const CharacterRanges& ranges, char32_t character) {
  const auto next =
      std::ranges::upper_bound(ranges, character, {}, &CharacterRanges::value_type::first);
  return next != ranges.begin() && character <= std::prev(next)->second;
}

}  // namespace

void CharacterSet::AddCharacter(char32_t character) {
  if (ignores_case_) {
    const char32_t upper = towupper_l(character, case_locale_);
    ranges_.emplace_back(upper, upper);
    character = towlower_l(character, case_locale_);
  }
  ranges_.emplace_back(character, character);
}

void CharacterSet::AddRange(char32_t first, char32_t last) {
  ranges_.emplace_back(first, last);
  if (ignores_case_) folded_ranges_.emplace_back(first, last);
}

bool CharacterSet::AddClass(std::string_view name, bool is_complement) {
  if (ignores_case_ && (name == "lower" || name == "upper")) name = "alpha";
  const auto* found = std::ranges::find(kCharacterClasses, name, &CharacterClass::name);
  if (found == std::end(kCharacterClasses)) return false;
  (is_complement ? complement_mask_ : class_mask_) |= 1U << (found - kCharacterClasses);
  return true;
}

void CharacterSet::Finish() {
  PrepareRangeSearch(ranges_);
  PrepareRangeSearch(folded_ranges_);
  const bool has_only_ranges = !is_negated_ && (class_mask_ | complement_mask_) == 0 &&
                               folded_ranges_.empty() && !ranges_.empty();
  const char32_t end =
      has_only_ranges ? std::min<char32_t>(ranges_.back().second + 1, kAsciiCount) : kAsciiCount;
  for (char32_t character = has_only_ranges ? ranges_[0].first : 0; character < end; ++character) {
    ascii_members_[character] = ComputeMembership(character);
  }
}

bool CharacterSet::ComputeMembership(char32_t character) const {
  bool is_member = IsInRanges(ranges_, character);
  // Collation::kVersion1 also folds the text, as RE2 does: 'ſ' matches \w, and 'ẞ' matches 'ß'.
  // Unicode's case folding excludes the two Turkish letters.
  if (ignores_case_ && case_locale_ != locale_ && character >= kAsciiCount && character != U'İ' &&
      character != U'ı') {
    const char32_t upper = towupper_l(character, case_locale_);
    character = towlower_l(upper, case_locale_);
    is_member = is_member || IsInRanges(ranges_, upper) || IsInRanges(ranges_, character);
  }
  for (uint32_t mask = class_mask_ | complement_mask_; mask != 0; mask &= mask - 1) {
    const int index = std::countr_zero(mask);
    const bool is_in_class = kCharacterClasses[index].contains(character, locale_);
    is_member |= ((is_in_class ? class_mask_ : complement_mask_) >> index & 1) != 0;
  }
  if (!is_member && !folded_ranges_.empty()) {
    const auto [begin, end] = GetCaseSources(case_locale_).equal_range(character);
    is_member = std::any_of(
        begin, end, [&](const auto& entry) { return IsInRanges(folded_ranges_, entry.second); });
  }
  return is_member != is_negated_;
}

}  // namespace tallydb::sql
