#pragma once

// A regular expression as a nondeterministic automaton that can run in both directions.

#include <array>
#include <memory>

#include "sql/regex/regex_parser.h"

namespace tallydb::sql {

// Indexes the arrays of RegexTransition and RegexProgram.
enum RegexDirection : uint8_t { kRegexForward, kRegexBackward };

inline constexpr int kNoRegexIndex = -1;

struct RegexTransition {
  std::array<int, 2> target_states{};
  std::array<int, 2> next_transitions{};  // From the same state.
  int set_index = kNoRegexIndex;          // If there is none, no character is consumed.
  RegexAssertion assertion = RegexAssertion::kNone;
};

// The part of the automaton for one subexpression. No path leaves it except through `exit_state`,
// or enters it except through `entry_state`.
struct RegexFragment {
  // The `children` of kRepetition are its iterations, of which the last can be repeated.
  enum class Kind : uint8_t { kWithoutCapture, kSequence, kAlternation, kRepetition, kCapture };

  Kind kind = Kind::kWithoutCapture;
  int entry_state = 0;
  int exit_state = 0;
  bool prefers_shortest = false;
  int group_index = 0;
  std::vector<RegexFragment> children;
};

struct RegexProgram {
  RegexFragment root;
  std::vector<std::array<int, 2>> first_transitions;  // By state.
  std::vector<RegexTransition> transitions;
  std::vector<CharacterSet> sets;
  int group_count = 0;
  bool is_anchored = false;          // Every match starts at offset 0.
  std::bitset<256> skippable_bytes;  // No match starts at one of them.
  locale_t locale = nullptr;
};

// Uses a small cache of the calling thread. Fails as ParseRegex does, and with 2201B if repetitions
// make the automaton too large.
Result<std::shared_ptr<const RegexProgram>> CompileRegex(std::string_view pattern,
                                                         RegexOptions options);

}  // namespace tallydb::sql
