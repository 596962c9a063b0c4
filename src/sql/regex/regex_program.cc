#include "sql/regex/regex_program.h"

#include <algorithm>

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumRegexStateCount = 100'000;

class RegexCompiler {
 public:
  explicit RegexCompiler(RegexProgram& program) : program_(program) {}

  bool IsTooLarge() const { return program_.first_transitions.size() > kMaximumRegexStateCount; }

  RegexFragment CompileNode(const RegexNode& node) {
    RegexFragment fragment = MakeFragment(node);
    if (IsTooLarge()) return fragment;
    switch (node.kind) {
      case RegexNode::Kind::kSet:
        AddTransition(fragment.entry_state, fragment.exit_state).set_index = node.index;
        break;
      case RegexNode::Kind::kAssertion:
        AddTransition(fragment.entry_state, fragment.exit_state).assertion = node.assertion;
        break;
      case RegexNode::Kind::kCapture:
      case RegexNode::Kind::kAlternation:
        CompileBranches(node, fragment);
        break;
      case RegexNode::Kind::kSequence:
        CompileSequence(node, fragment);
        break;
      case RegexNode::Kind::kRepetition:
        CompileRepetition(node, fragment);
        break;
    }
    if (!node.has_capture) RemoveStructure(fragment);
    return fragment;
  }

 private:
  using Kind = RegexFragment::Kind;

  static void RemoveStructure(RegexFragment& fragment) {
    fragment.kind = Kind::kWithoutCapture;
    fragment.children = std::vector<RegexFragment>();
  }

  int AddState() {
    program_.first_transitions.push_back({kNoRegexIndex, kNoRegexIndex});
    return static_cast<int>(program_.first_transitions.size()) - 1;
  }

  RegexFragment MakeFragment(const RegexNode& node) {
    return {.entry_state = AddState(),
            .exit_state = AddState(),
            .prefers_shortest = node.preference == MatchPreference::kShortest};
  }

  RegexTransition& AddTransition(int from_state, int to_state) {
    const auto index = static_cast<int>(program_.transitions.size());
    return program_.transitions.emplace_back(RegexTransition{
        {to_state, from_state},
        {std::exchange(program_.first_transitions[from_state][kRegexForward], index),
         std::exchange(program_.first_transitions[to_state][kRegexBackward], index)}});
  }

  // Compiles `node` after `state`, which becomes its exit state.
  RegexFragment CompileAfter(const RegexNode& node, int& state) {
    if (node.kind == RegexNode::Kind::kSet) {  // It needs no entry state of its own.
      const int entry_state = std::exchange(state, AddState());
      AddTransition(entry_state, state).set_index = node.index;
      return {.entry_state = entry_state, .exit_state = state};
    }
    RegexFragment fragment = CompileNode(node);
    AddTransition(std::exchange(state, fragment.exit_state), fragment.entry_state);
    return fragment;
  }

  void CompileBranches(const RegexNode& node, RegexFragment& fragment) {
    fragment.kind = node.kind == RegexNode::Kind::kCapture ? Kind::kCapture : Kind::kAlternation;
    fragment.group_index = node.index;
    for (const RegexNode& child : node.children) {
      int state = fragment.entry_state;
      fragment.children.push_back(CompileAfter(child, state));
      AddTransition(state, fragment.exit_state);
    }
  }

  // As in PostgreSQL, adjacent atoms without captures or conflicting preferences form one part,
  // whose length is chosen as a whole.
  void CompileSequence(const RegexNode& node, RegexFragment& fragment) {
    fragment.kind = Kind::kSequence;
    int state = fragment.entry_state;
    bool is_part_open = false;
    MatchPreference preference = MatchPreference::kNone;  // Of the open part.
    for (const RegexNode& child : node.children) {
      RegexFragment part = CompileAfter(child, state);
      if (preference == MatchPreference::kNone) preference = child.preference;
      const bool can_merge =
          !child.has_capture && !child.has_mixed_preferences &&
          (child.preference == MatchPreference::kNone || child.preference == preference);
      if (can_merge && is_part_open) {
        fragment.children.back().exit_state = state;
        fragment.children.back().prefers_shortest |= part.prefers_shortest;
      } else {
        fragment.children.push_back(std::move(part));
      }
      is_part_open = can_merge;
      if (!can_merge) preference = MatchPreference::kNone;
    }
    AddTransition(state, fragment.exit_state);
  }

  void CompileIterations(const RegexNode& body, int minimum_count, std::optional<int> maximum_count,
                         RegexFragment& fragment) {
    fragment.kind = Kind::kRepetition;
    int state = fragment.entry_state;
    const int copy_count = maximum_count.value_or(std::max(minimum_count, 1));
    for (int index = 0; index < copy_count; ++index) {
      if (index >= minimum_count) AddTransition(state, fragment.exit_state);
      fragment.children.push_back(CompileAfter(body, state));
    }
    if (!maximum_count) AddTransition(state, fragment.children.back().entry_state);
    AddTransition(state, fragment.exit_state);
  }

  // As in PostgreSQL, x{m,n} with captures and m > 0 is x{m-1,n-1} followed by the x that captures.
  void CompileRepetition(const RegexNode& node, RegexFragment& fragment) {
    const RegexNode& body = node.children[0];
    std::optional<int> maximum_count = node.maximum_count;
    if (node.minimum_count == 0 || !node.has_capture) {
      return CompileIterations(body, node.minimum_count, maximum_count, fragment);
    }
    if (maximum_count) --*maximum_count;
    RegexFragment prefix = MakeFragment(node);
    AddTransition(fragment.entry_state, prefix.entry_state);
    CompileIterations(body, node.minimum_count - 1, maximum_count, prefix);
    RemoveStructure(prefix);
    int state = prefix.exit_state;
    fragment.kind = Kind::kSequence;
    fragment.children.push_back(std::move(prefix));
    fragment.children.push_back(CompileAfter(body, state));
    AddTransition(state, fragment.exit_state);
  }

  RegexProgram& program_;
};

bool IsAnchoredAtStart(const RegexNode& node) {
  if (node.children.empty()) return node.assertion == RegexAssertion::kTextStart;
  if (node.kind == RegexNode::Kind::kSequence) return IsAnchoredAtStart(node.children[0]);
  return node.kind != RegexNode::Kind::kRepetition &&
         std::ranges::all_of(node.children, IsAnchoredAtStart);
}

// Returns the ASCII characters at which no match can start, even if every assertion holds.
std::bitset<256> FindSkippableBytes(const RegexProgram& program) {
  std::bitset<CharacterSet::kAsciiCount> first_characters;
  std::vector<bool> is_visited(program.first_transitions.size());
  for (std::vector<int> states = {program.root.entry_state}; !states.empty();) {
    const int state = states.back();
    states.pop_back();
    if (state == program.root.exit_state) return {};
    if (is_visited[state]) continue;
    is_visited[state] = true;
    for (int index = program.first_transitions[state][kRegexForward]; index != kNoRegexIndex;) {
      const RegexTransition& transition = program.transitions[index];
      if (transition.set_index == kNoRegexIndex) {
        states.push_back(transition.target_states[kRegexForward]);
      } else {
        first_characters |= program.sets[transition.set_index].GetAsciiMembers();
      }
      index = transition.next_transitions[kRegexForward];
    }
  }
  std::bitset<256> bytes;
  for (size_t byte = 0; byte < first_characters.size(); ++byte)
    bytes[byte] = !first_characters[byte];
  return bytes;
}

Result<std::shared_ptr<const RegexProgram>> BuildRegexProgram(std::string_view pattern,
                                                              RegexOptions options) {
  ASSIGN_OR_RETURN(RegexSyntax syntax, ParseRegex(pattern, options));
  RegexProgram program{.sets = std::move(syntax.sets),
                       .group_count = syntax.group_count,
                       .is_anchored = IsAnchoredAtStart(syntax.root),
                       .locale = syntax.locale};
  RegexCompiler compiler(program);
  program.root = compiler.CompileNode(syntax.root);
  if (compiler.IsTooLarge()) {
    return MakeRegexError(
        fmt::format("pattern needs more than {} states", kMaximumRegexStateCount));
  }
  program.skippable_bytes = FindSkippableBytes(program);
  return std::make_shared<const RegexProgram>(std::move(program));
}

}  // namespace

Result<std::shared_ptr<const RegexProgram>> CompileRegex(std::string_view pattern,
                                                         RegexOptions options) {
  struct Entry {
    std::string pattern;
    RegexOptions options;
    std::shared_ptr<const RegexProgram> program;
  };
  constexpr size_t kMaximumEntryCount = 32;
  thread_local std::vector<Entry> cache;
  thread_local size_t cached_state_count = 0;
  for (const Entry& entry : cache) {
    if (entry.pattern == pattern && entry.options == options) return entry.program;
  }
  ASSIGN_OR_RETURN(std::shared_ptr<const RegexProgram> program,
                   BuildRegexProgram(pattern, options));
  if (cache.size() == kMaximumEntryCount || cached_state_count > kMaximumRegexStateCount) {
    cache.clear();
    cached_state_count = 0;
  }
  cached_state_count += program->first_transitions.size();
  cache.push_back({std::string(pattern), options, program});
  return program;
}

}  // namespace tallydb::sql
