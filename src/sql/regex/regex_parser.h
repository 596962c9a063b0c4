#pragma once

// Parses PostgreSQL's advanced regular expressions.

#include <optional>
#include <vector>

#include "sql/regex/character_set.h"

namespace tallydb::sql {

inline constexpr size_t kMaximumRegexSizeBytes = size_t{32} << 10;

struct RegexOptions {
  Collation collation = Collation::kDefault;
  bool ignores_case = false;
  bool is_literal = false;
  bool stops_at_newline = false;    // A dot or negated bracket expression matches no newline.
  bool anchors_at_newline = false;  // ^ and $ match at the ends of each line.

  // Applies one option letter. Returns false if PostgreSQL has no such option; can fail with 0A000.
  Result<bool> ApplyFlag(char32_t flag);
  bool operator==(const RegexOptions&) const = default;
};

enum class RegexAssertion : uint8_t {
  kNone,
  kTextStart,
  kTextEnd,
  kLineStart,
  kLineEnd,
  kWordStart,
  kWordEnd,
  kWordBoundary,
  kNoWordBoundary,
};

// Which of its possible matches a subexpression selects.
enum class MatchPreference : uint8_t { kNone, kLongest, kShortest };

struct RegexNode {
  enum class Kind : uint8_t { kSequence, kAlternation, kRepetition, kCapture, kSet, kAssertion };

  Kind kind = Kind::kSequence;
  std::vector<RegexNode> children;
  int index = 0;  // Of the capture group, from 1, or in RegexSyntax::sets.
  RegexAssertion assertion = RegexAssertion::kNone;
  int minimum_count = 0;
  std::optional<int> maximum_count;
  MatchPreference preference = MatchPreference::kNone;
  bool has_capture = false;            // In the subtree.
  bool has_mixed_preferences = false;  // The subtree has both kLongest and kShortest.
};

struct RegexSyntax {
  RegexNode root;
  std::vector<CharacterSet> sets;
  int group_count = 0;
  locale_t locale = nullptr;
};

// Fails with 2201B, or with 0A000 for back references, lookaround and named collating elements.
Result<RegexSyntax> ParseRegex(std::string_view pattern, RegexOptions options);

// Fails with 2201B above kMaximumRegexSizeBytes.
Status CheckRegexSize(std::string_view pattern);
Status MakeRegexError(std::string_view reason);

}  // namespace tallydb::sql
