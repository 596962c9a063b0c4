#include "sql/regex/regex_matcher.h"

#include "base/fiber.h"
#include "sql/types/strings.h"

namespace tallydb::sql {

bool RegexMatcher::TestAssertion(RegexAssertion assertion) const {
  using enum RegexAssertion;
  const bool is_start = offset_ == 0;
  const bool is_end = offset_ == text_.size();
  if (assertion == kTextStart) return is_start;
  if (assertion == kTextEnd) return is_end;
  if (assertion == kLineStart) return is_start || text_[offset_ - 1] == '\n';
  if (assertion == kLineEnd) return is_end || text_[offset_] == '\n';
  const bool precedes_word =
      !is_end && IsWordCharacter(GetFirstCodePoint(text_.substr(offset_)), program_.locale);
  const bool follows_word =
      !is_start &&
      IsWordCharacter(
          GetFirstCodePoint(text_.substr(DropLastCharacter(text_.substr(0, offset_)).size())),
          program_.locale);
  if (precedes_word == follows_word) return assertion == kNoWordBoundary;
  return assertion == kWordBoundary || assertion == (precedes_word ? kWordStart : kWordEnd);
}

void RegexMatcher::BeginRun(RegexDirection direction, const RegexFragment& fragment,
                            int final_state, size_t offset) {
  const bool is_forward = direction == kRegexForward;
  boundary_state_ = is_forward ? fragment.exit_state : fragment.entry_state;
  direction_ = direction;
  final_state_ = final_state;
  offset_ = offset;
  ++step_;
  threads_.clear();
  accepted_start_.reset();
  AddThreads(is_forward ? fragment.entry_state : fragment.exit_state, offset);
}

void RegexMatcher::AddThreads(int state, uint32_t start_offset) {
  pending_states_.push_back(state);
  while (!pending_states_.empty()) {
    state = pending_states_.back();
    pending_states_.pop_back();
    if (std::exchange(visit_steps_[state], step_) == step_) continue;
    ++unmetered_step_count_;
    if (state == final_state_) accepted_start_ = start_offset;
    if (state == boundary_state_) continue;
    for (int index = program_.first_transitions[state][direction_]; index != kNoRegexIndex;) {
      const RegexTransition& transition = program_.transitions[index];
      if (transition.set_index != kNoRegexIndex) {
        threads_.push_back({index, start_offset});
      } else if (transition.assertion == RegexAssertion::kNone ||
                 TestAssertion(transition.assertion)) {
        pending_states_.push_back(transition.target_states[direction_]);
      }
      index = transition.next_transitions[direction_];
    }
  }
}

Status RegexMatcher::ConsumeNextCharacter() {
  if (direction_ != kRegexForward) offset_ = DropLastCharacter(text_.substr(0, offset_)).size();
  std::string_view remaining = text_.substr(offset_);
  const char32_t character = ConsumeCodePoint(remaining);
  if (direction_ == kRegexForward) offset_ = text_.size() - remaining.size();
  ++step_;
  accepted_start_.reset();
  previous_threads_.assign(threads_.begin(), threads_.end());
  threads_.resize(0);  // Unlike clear(), this keeps the capacity.
  for (const Thread& thread : previous_threads_) {
    const RegexTransition& transition = program_.transitions[thread.transition_index];
    if (program_.sets[transition.set_index].Contains(character)) {
      AddThreads(transition.target_states[direction_], thread.start_offset);
    }
  }
  return meter_.AddSteps(std::exchange(unmetered_step_count_, 0));
}

Result<std::optional<MatchRange>> RegexMatcher::SearchFrom(size_t offset, bool accepts_any_match) {
  const RegexFragment& root = program_.root;
  std::optional<MatchRange> match;
  BeginRun(kRegexForward, root, root.exit_state, offset);
  while (true) {
    if (accepted_start_) {
      match = {*accepted_start_, offset_};
      if (accepts_any_match) return match;
      // Only a match that starts earlier, or a preferred longer one, can replace this one.
      const size_t start_limit = match->begin + (root.prefers_shortest ? 0 : 1);
      while (!threads_.empty() && threads_.back().start_offset >= start_limit) threads_.pop_back();
    }
    const bool can_start_later = !match && !program_.is_anchored;
    if (offset_ >= text_.size() || (threads_.empty() && !can_start_later)) return match;
    RETURN_IF_ERROR(ConsumeNextCharacter());
    if (!can_start_later) continue;
    while (threads_.empty() && !accepted_start_ && offset_ < text_.size() &&
           program_.skippable_bytes[static_cast<uint8_t>(text_[offset_])]) {
      ++offset_;
      ++step_;
    }
    AddThreads(root.entry_state, offset_);
  }
}

Result<bool> RegexMatcher::HasMatch() {
  ASSIGN_OR_RETURN(const std::optional<MatchRange> match,
                   SearchFrom(0, /*accepts_any_match=*/true));
  return match.has_value();
}

Result<std::optional<MatchRange>> RegexMatcher::FindMatch(size_t offset) {
  return SearchFrom(offset, /*accepts_any_match=*/false);
}

Result<std::vector<bool>> RegexMatcher::FindSuffixStarts(const RegexFragment& fragment,
                                                         int from_state, MatchRange range) {
  std::vector<bool> is_start(range.end - range.begin + 1);
  BeginRun(kRegexBackward, fragment, from_state, range.end);
  while (true) {
    is_start[offset_ - range.begin] = accepted_start_.has_value();
    if (offset_ == range.begin || threads_.empty()) return is_start;
    RETURN_IF_ERROR(ConsumeNextCharacter());
  }
}

template <typename Predicate>
Result<std::optional<size_t>> RegexMatcher::FindPartEnd(const RegexFragment& part, MatchRange range,
                                                        Predicate is_allowed) {
  std::optional<size_t> end;
  BeginRun(kRegexForward, part, part.exit_state, range.begin);
  while (true) {
    if (accepted_start_ && is_allowed(offset_)) end = offset_;
    if (offset_ == range.end || threads_.empty() || (end && part.prefers_shortest)) return end;
    RETURN_IF_ERROR(ConsumeNextCharacter());
  }
}

// Earlier parts have priority in the choice of their length.
Status RegexMatcher::AssignSequenceGroups(const RegexFragment& fragment, MatchRange range,
                                          MatchGroups& groups) {
  for (const RegexFragment& part :
       std::span(fragment.children).first(fragment.children.size() - 1)) {
    ASSIGN_OR_RETURN(const std::vector<bool> is_suffix_start,
                     FindSuffixStarts(fragment, part.exit_state, range));
    const auto is_allowed = [&](size_t offset) { return is_suffix_start[offset - range.begin]; };
    ASSIGN_OR_RETURN(const std::optional<size_t> end, FindPartEnd(part, range, is_allowed));
    CHECK(end.has_value(), "no part of a matched sequence starts at offset {}", range.begin);
    RETURN_IF_ERROR(AssignGroups(part, {range.begin, *end}, groups));
    range.begin = *end;
  }
  return AssignGroups(fragment.children.back(), range, groups);
}

// Only the last iteration captures, and no iteration of a nonempty match is empty.
Status RegexMatcher::AssignRepetitionGroups(const RegexFragment& fragment, MatchRange range,
                                            MatchGroups& groups) {
  const std::span<const RegexFragment> iterations = fragment.children;
  if (range.begin == range.end) {
    if (iterations[0].prefers_shortest) return {};
    return AssignFirstMatchGroups(iterations.first(1), range, groups);
  }
  std::vector<bool> is_suffix_start;
  for (size_t index = 0, begin = range.begin;; ++index) {
    const RegexFragment& iteration = iterations[std::min(index, iterations.size() - 1)];
    if (index < iterations.size()) {
      ASSIGN_OR_RETURN(is_suffix_start, FindSuffixStarts(fragment, iteration.exit_state, range));
    }
    const auto is_allowed = [&](size_t offset) {
      return offset > begin && is_suffix_start[offset - range.begin];
    };
    ASSIGN_OR_RETURN(const std::optional<size_t> end,
                     FindPartEnd(iteration, {begin, range.end}, is_allowed));
    CHECK(end.has_value(), "no iteration of a matched repetition starts at offset {}", begin);
    if (*end == range.end) return AssignGroups(iteration, {begin, *end}, groups);
    begin = *end;
  }
}

Status RegexMatcher::AssignFirstMatchGroups(std::span<const RegexFragment> candidates,
                                            MatchRange range, MatchGroups& groups) {
  const auto is_allowed = [&](size_t offset) { return offset == range.end; };
  for (const RegexFragment& candidate : candidates) {
    ASSIGN_OR_RETURN(const std::optional<size_t> end, FindPartEnd(candidate, range, is_allowed));
    if (end) return AssignGroups(candidate, range, groups);
  }
  return {};
}

Status RegexMatcher::AssignGroups(const RegexFragment& fragment, MatchRange range,
                                  MatchGroups& groups) {
  if (IsStackNearlyFull()) return MakeRegexError("parentheses are nested too deeply");
  switch (fragment.kind) {
    case RegexFragment::Kind::kCapture:
      groups[fragment.group_index] = text_.substr(range.begin, range.end - range.begin);
      return AssignGroups(fragment.children[0], range, groups);
    case RegexFragment::Kind::kSequence:
      return AssignSequenceGroups(fragment, range, groups);
    case RegexFragment::Kind::kAlternation:
      return AssignFirstMatchGroups(fragment.children, range, groups);
    case RegexFragment::Kind::kRepetition:
      return AssignRepetitionGroups(fragment, range, groups);
    case RegexFragment::Kind::kWithoutCapture:
      break;
  }
  return {};
}

Result<MatchGroups> RegexMatcher::ExtractGroups(MatchRange match) {
  MatchGroups groups(program_.group_count + 1);
  groups[0] = text_.substr(match.begin, match.end - match.begin);
  RETURN_IF_ERROR(AssignGroups(program_.root, match, groups));
  return groups;
}

}  // namespace tallydb::sql
