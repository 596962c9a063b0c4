#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/regex/regex_program.h"
#include "sql/types/work_meter.h"

namespace tallydb::sql {

// The bytes [begin, end) of a text.
struct MatchRange {
  size_t begin = 0;
  size_t end = 0;
};

// By group index, where 0 is the whole match. A group that took no part in it has no value.
using MatchGroups = std::vector<std::optional<std::string_view>>;

// Finds PostgreSQL's matches in one text, without backtracking: a search takes time proportional to
// the product of the text's size and the program's. Each method can fail as WorkMeter does.
class RegexMatcher {
 public:
  // All arguments outlive the matcher.
  RegexMatcher(const RegexProgram& program, std::string_view text, const EvaluationContext& context)
      : program_(program),
        text_(text),
        meter_(context),
        visit_steps_(program.first_transitions.size()) {}

  Result<bool> HasMatch();
  // Of the matches with the least start at or after `offset`, returns the one that the pattern
  // prefers.
  Result<std::optional<MatchRange>> FindMatch(size_t offset);
  // `match` is a result of FindMatch.
  Result<MatchGroups> ExtractGroups(MatchRange match);

 private:
  // A path that waits to consume a character.
  struct Thread {
    int transition_index;
    uint32_t start_offset;
  };
  using Threads = absl::InlinedVector<Thread, 16>;

  // The simulation of one fragment, which reports the paths that reach `final_state`.
  void BeginRun(RegexDirection direction, const RegexFragment& fragment, int final_state,
                size_t offset);
  void AddThreads(int state, uint32_t start_offset);
  Status ConsumeNextCharacter();
  bool TestAssertion(RegexAssertion assertion) const;

  Result<std::optional<MatchRange>> SearchFrom(size_t offset, bool accepts_any_match);
  // Element i tells whether `fragment` after `from_state` matches [range.begin + i, range.end).
  Result<std::vector<bool>> FindSuffixStarts(const RegexFragment& fragment, int from_state,
                                             MatchRange range);
  // Returns the preferred end of a match of `part` from range.begin for which `is_allowed` holds.
  template <typename Predicate>
  Result<std::optional<size_t>> FindPartEnd(const RegexFragment& part, MatchRange range,
                                            Predicate is_allowed);
  // These require that `fragment` matches exactly `range`.
  Status AssignGroups(const RegexFragment& fragment, MatchRange range, MatchGroups& groups);
  Status AssignSequenceGroups(const RegexFragment& fragment, MatchRange range, MatchGroups& groups);
  Status AssignRepetitionGroups(const RegexFragment& fragment, MatchRange range,
                                MatchGroups& groups);
  // Uses the first of `candidates` that matches exactly `range`, if any does.
  Status AssignFirstMatchGroups(std::span<const RegexFragment> candidates, MatchRange range,
                                MatchGroups& groups);

  const RegexProgram& program_;
  const std::string_view text_;
  WorkMeter meter_;
  RegexDirection direction_ = kRegexForward;
  int final_state_ = 0;
  int boundary_state_ = 0;  // Where a path would leave the fragment.
  size_t offset_ = 0;
  uint64_t step_ = 0;
  absl::InlinedVector<uint64_t, 64> visit_steps_;  // By state: the last step_ that reached it.
  Threads threads_;                                // In the order of start_offset.
  Threads previous_threads_;
  absl::InlinedVector<int, 16> pending_states_;
  size_t unmetered_step_count_ = 0;
  std::optional<size_t> accepted_start_;  // Of the path that is in final_state_ at offset_.
};

}  // namespace tallydb::sql
