#pragma once

#include <bitset>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/types/unicode.h"

namespace tallydb::sql {

// The characters that a literal, bracket expression or class escape matches. The Add methods and
// Negate precede Finish, and Contains follows it.
class CharacterSet {
 public:
  static constexpr char32_t kAsciiCount = 128;

  // `locale` defines the classes, and `case_locale` the case mappings for `ignores_case`.
  CharacterSet(locale_t locale, locale_t case_locale, bool ignores_case)
      : locale_(locale), case_locale_(case_locale), ignores_case_(ignores_case) {}

  void AddCharacter(char32_t character);
  void AddRange(char32_t first, char32_t last);
  // Returns false if `name`, such as "alpha", is not that of a class.
  bool AddClass(std::string_view name, bool is_complement = false);
  void Negate() { is_negated_ = true; }
  void Finish();

  const std::bitset<kAsciiCount>& GetAsciiMembers() const { return ascii_members_; }
  bool Contains(char32_t character) const {
    return character < kAsciiCount ? ascii_members_[character] : ComputeMembership(character);
  }

 private:
  using Ranges = std::vector<std::pair<char32_t, char32_t>>;
  bool ComputeMembership(char32_t character) const;

  locale_t locale_;
  locale_t case_locale_;
  bool ignores_case_;
  bool is_negated_ = false;
  Ranges ranges_;
  Ranges folded_ranges_;  // The other cases of their characters are members too.
  uint32_t class_mask_ = 0;
  uint32_t complement_mask_ = 0;
  std::bitset<kAsciiCount> ascii_members_;
};

inline bool IsWordCharacter(char32_t character, locale_t locale) {
  return character == '_' || iswalnum_l(character, locale) != 0;
}

}  // namespace tallydb::sql
