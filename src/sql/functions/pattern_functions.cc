// LIKE and regular expressions.

#include <memory>

#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/functions/version1_functions.h"
#include "sql/regex/regex_matcher.h"
#include "sql/regex/similar_pattern.h"
#include "sql/regex/version1_regex.h"
#include "sql/types/array.h"
#include "sql/types/strings.h"
#include "sql/types/unicode.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

// On a mismatch only the last % is extended, so the time is at most the product of the two sizes.
Result<bool> MatchLike(const EvaluationContext& context, const Value& value, Text pattern) {
  WorkMeter meter(context);
  const auto skip_character = [is_binary = value.GetType() == kBytea](Text& remaining) {
    remaining.remove_prefix(is_binary ? 1 : GetCharacterPrefix(remaining, 1).size());
  };
  Text text = value.GetBytes();
  std::optional<std::pair<Text, Text>> restart;  // The text and pattern after the last %.
  while (!text.empty()) {
    if (ConsumeCharacter(pattern, '%')) {
      if (pattern.empty()) return true;
      restart = {text, pattern};
      continue;
    }
    if (ConsumeCharacter(pattern, '_')) {
      skip_character(text);
      continue;
    }
    if (ConsumeCharacter(pattern, '\\') && pattern.empty()) {
      return Status(StatusCode::kInvalidEscapeSequence,
                    "LIKE pattern must not end with escape character");
    }
    if (!pattern.empty() && text.front() == pattern.front()) {
      text.remove_prefix(1);
      pattern.remove_prefix(1);
    } else if (restart) {
      RETURN_IF_ERROR(meter.AddSteps(restart->first.size() - text.size()));
      skip_character(restart->first);
      std::tie(text, pattern) = *restart;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%') == Text::npos;
}

Result<bool> MatchLikeIgnoringCase(const EvaluationContext& context, const Value& value,
                                   Text pattern) {
  ASSIGN_OR_RETURN(const std::string lower_text,
                   ConvertLetterCase(value.GetBytes(), LetterCase::kLower, context.collation));
  ASSIGN_OR_RETURN(const std::string lower_pattern,
                   ConvertLetterCase(pattern, LetterCase::kLower, context.collation));
  return MatchLike(context, Value::MakeText(lower_text), lower_pattern);
}

// Rewrites a pattern with an ESCAPE clause to use the backslash.
Result<std::string> ConvertLikeEscape(Text pattern, Text escape) {
  RETURN_IF_ERROR(CheckEscapeString(escape));
  std::string converted;
  for (bool is_escaped = false; !pattern.empty();) {
    const Text character = GetCharacterPrefix(pattern, 1);
    pattern.remove_prefix(character.size());
    const bool is_escape = !is_escaped && character == escape;
    if (is_escape || (character == "\\" && !is_escaped)) converted += '\\';
    if (!is_escape) converted += character;
    is_escaped = is_escape;
  }
  return converted;
}

Text GetFlags(Arguments flags) { return flags.empty() ? "" : flags[0].GetBytes(); }

Result<std::shared_ptr<const RegexProgram>> CompileRegexWithFlags(const EvaluationContext& context,
                                                                  Text pattern, Text flags,
                                                                  bool allows_global) {
  RegexOptions options{context.collation};
  for (const char flag : flags) {
    ASSIGN_OR_RETURN(const bool is_option, options.ApplyFlag(static_cast<unsigned char>(flag)));
    if (is_option || (allows_global && flag == 'g')) continue;
    return MakeError(StatusCode::kInvalidParameterValue,
                     "invalid regular expression options for this function: \"{}\"", flags);
  }
  return CompileRegex(pattern, options);
}

Result<std::shared_ptr<const re2::RE2>> CompileVersion1RegexWithFlags(
    const EvaluationContext& /*context*/, Text pattern, Text flags, bool allows_global) {
  if (flags.find_first_not_of(allows_global ? "gi" : "i") != Text::npos) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "regular expression options \"{}\" are not supported", flags);
  }
  return CompileVersion1Regex(pattern, IsOneOf('i', flags));
}

size_t GetNextSearchOffset(Text text, MatchRange match) {
  if (match.begin != match.end) return match.end;
  return match.end + std::max<size_t>(GetCharacterPrefix(text.substr(match.end), 1).size(), 1);
}

// Visits the groups of the first match or, if `is_global`, of every match.
Status VisitMatches(const EvaluationContext& context, Text text, const RegexProgram& program,
                    bool is_global, const auto& visit) {
  RegexMatcher matcher(program, text, context);
  for (size_t offset = 0; offset <= text.size();) {
    ASSIGN_OR_RETURN(const std::optional<MatchRange> match, matcher.FindMatch(offset));
    if (!match) break;
    ASSIGN_OR_RETURN(const MatchGroups groups, matcher.ExtractGroups(*match));
    RETURN_IF_ERROR(visit(*match, groups));
    if (!is_global) break;
    offset = GetNextSearchOffset(text, *match);
  }
  return MakeOkStatus();
}

Status VisitMatches(const EvaluationContext& context, Text text, const re2::RE2& regex,
                    bool is_global, const auto& visit) {
  if (text.empty()) text = "";
  WorkMeter meter(context);
  for (size_t offset = 0; offset <= text.size();) {
    const MatchGroups groups = FindVersion1Match(regex, text, offset);
    if (groups.empty()) break;
    const size_t begin = groups[0]->data() - text.data();
    const MatchRange match{begin, begin + groups[0]->size()};
    RETURN_IF_ERROR(visit(match, groups));
    if (!is_global) break;
    RETURN_IF_ERROR(meter.AddSteps(match.end + 1 - offset));
    offset = GetNextSearchOffset(text, match);
  }
  return MakeOkStatus();
}

// Returns the whole match if the pattern has no group.
std::vector<Value> ListGroupValues(const MatchGroups& groups) {
  std::vector<Value> values;
  for (const std::optional<Text>& group : std::span(groups).subspan(groups.size() > 1 ? 1 : 0)) {
    values.push_back(group ? Value::MakeText(*group) : Value());
  }
  return values;
}

// Returns no group if there is no match.
template <auto kCompile = CompileRegexWithFlags>
Result<MatchGroups> FindFirstMatch(const EvaluationContext& context, Text text, Text pattern,
                                   Text flags) {
  ASSIGN_OR_RETURN(const auto program, kCompile(context, pattern, flags, /*allows_global=*/false));
  MatchGroups first_groups;
  RETURN_IF_ERROR(VisitMatches(context, text, *program, /*is_global=*/false,
                               [&](MatchRange, const MatchGroups& groups) {
                                 first_groups = groups;
                                 return MakeOkStatus();
                               }));
  return first_groups;
}

template <auto kCompile = CompileRegexWithFlags>
Result<std::vector<Value>> ExtractGroups(const EvaluationContext& context, Text text, Text pattern,
                                         Text flags) {
  ASSIGN_OR_RETURN(const MatchGroups groups,
                   FindFirstMatch<kCompile>(context, text, pattern, flags));
  return ListGroupValues(groups);
}

GeneratorResult CreateMatchRows(EvaluationContext& context, Arguments arguments) {
  const Text flags = GetFlags(arguments.subspan(2));
  ASSIGN_OR_RETURN(const auto program, CompileRegexWithFlags(context, arguments[1].GetBytes(),
                                                             flags, /*allows_global=*/true));
  std::string rows;
  RETURN_IF_ERROR(VisitMatches(context, arguments[0].GetBytes(), *program, IsOneOf('g', flags),
                               [&](MatchRange, const MatchGroups& groups) {
                                 std::string elements;
                                 for (const Value& group : ListGroupValues(groups)) {
                                   AppendRowValue(elements, group);
                                   RETURN_IF_ERROR(CheckValueSize(rows.size() + elements.size()));
                                 }
                                 AppendRowValue(rows,
                                                Value::MakeBytes(MakeArrayType(kText), elements));
                                 return MakeOkStatus();
                               }));
  return std::make_unique<RowList>(std::move(rows));
}

// Returns the parts between the matches, in the row encoding.
Result<std::string> SplitAtMatches(const EvaluationContext& context, Arguments arguments) {
  const Text text = arguments[0].GetBytes();
  ASSIGN_OR_RETURN(const auto program,
                   CompileRegexWithFlags(context, arguments[1].GetBytes(),
                                         GetFlags(arguments.subspan(2)), /*allows_global=*/false));
  std::string parts;
  size_t offset = 0;
  RETURN_IF_ERROR(VisitMatches(
      context, text, *program, /*is_global=*/true, [&](MatchRange match, const MatchGroups&) {
        // An empty match splits neither at an end of the text nor directly after another match.
        if (match.begin < text.size() && match.end > offset) {
          AppendRowValue(parts, Value::MakeText(text.substr(offset, match.begin - offset)));
          offset = match.end;
        }
        return CheckValueSize(parts.size());
      }));
  AppendRowValue(parts, Value::MakeText(text.substr(offset)));
  return parts;
}

GeneratorResult CreateSplitRows(EvaluationContext& context, Arguments arguments) {
  ASSIGN_OR_RETURN(std::string parts, SplitAtMatches(context, arguments));
  return std::make_unique<RowList>(std::move(parts));
}

void RegisterMatchFunctions(FunctionRegistry& registry) {
  for (const FunctionRegistry::Types& types :
       {FunctionRegistry::Types{kText, kText}, {kText, kText, kText}}) {
    registry.AddSetReturning("regexp_matches", types, MakeArrayType(kText), CreateMatchRows);
    registry.AddSetReturning("regexp_split_to_table", types, kText, CreateSplitRows);
    registry.Add<MakeArrayType(kText)>("regexp_split_to_array", types,
                                       [](EvaluationContext& context, Arguments arguments) {
                                         return SplitAtMatches(context, arguments);
                                       });
    registry.Add<kBool>(
        "regexp_like", types,
        [](EvaluationContext& context, Text text, Text pattern, Arguments flags) -> Result<bool> {
          ASSIGN_OR_RETURN(const MatchGroups groups,
                           FindFirstMatch(context, text, pattern, GetFlags(flags)));
          return !groups.empty();
        });
  }
  registry.Add<kText>(
      "regexp_substr", {kText, kText},
      [](EvaluationContext& context, Text text, Text pattern) -> Result<std::optional<Text>> {
        ASSIGN_OR_RETURN(const MatchGroups groups, FindFirstMatch(context, text, pattern, ""));
        return groups.empty() ? std::nullopt : groups[0];
      });
  registry.Add<kInt4>("regexp_count", {kText, kText},
                      [](EvaluationContext& context, Text text, Text pattern) -> Result<int64_t> {
                        ASSIGN_OR_RETURN(const auto program,
                                         CompileRegex(pattern, {context.collation}));
                        int64_t match_count = 0;
                        RETURN_IF_ERROR(VisitMatches(context, text, *program, /*is_global=*/true,
                                                     [&](MatchRange, const MatchGroups&) {
                                                       ++match_count;
                                                       return MakeOkStatus();
                                                     }));
                        return match_count;
                      });
}

template <auto kCompile = CompileRegexWithFlags>
Result<Value> ExtractFirstGroup(const EvaluationContext& context, Text text, Text pattern) {
  ASSIGN_OR_RETURN(const std::vector<Value> groups,
                   ExtractGroups<kCompile>(context, text, pattern, ""));
  return groups.empty() ? Value() : groups[0];
}

Status AppendReplacement(Text replacement, const MatchGroups& groups, std::string& output) {
  for (size_t index = 0; index < replacement.size(); ++index) {
    const char next = index + 1 < replacement.size() ? replacement[index + 1] : '\0';
    if (replacement[index] == '\\' && (next == '&' || (next >= '1' && next <= '9'))) {
      const size_t group = next == '&' ? 0 : next - '0';
      if (group < groups.size()) output += groups[group].value_or("");
      RETURN_IF_ERROR(CheckValueSize(output.size()));
      ++index;
    } else {
      output += replacement[index];
      if (replacement[index] == '\\' && next == '\\') ++index;
    }
  }
  return CheckValueSize(output.size());
}

Result<std::string> ReplaceMatches(const EvaluationContext& context, Text text, const auto& program,
                                   Text replacement, Text flags) {
  std::string output;
  size_t copied_size = 0;
  RETURN_IF_ERROR(VisitMatches(context, text, program, IsOneOf('g', flags),
                               [&](MatchRange match, const MatchGroups& groups) {
                                 output += text.substr(copied_size, match.begin - copied_size);
                                 copied_size = match.end;
                                 return AppendReplacement(replacement, groups, output);
                               }));
  return output.append(text.substr(copied_size));
}

template <bool kIgnoresCase, bool kIsNegated>
void RegisterMatchOperators(FunctionRegistry& registry) {
  const auto make_name = [](Text symbol) {
    return fmt::format("{}{}{}", kIsNegated ? "!" : "", symbol, kIgnoresCase ? "*" : "");
  };
  const auto like = [](EvaluationContext& context, const Value& value,
                       Text pattern) -> Result<bool> {
    ASSIGN_OR_RETURN(const bool matches,
                     (kIgnoresCase ? MatchLikeIgnoringCase : MatchLike)(context, value, pattern));
    return matches != kIsNegated;
  };
  const auto match_regex = [](EvaluationContext& context, Text text, Text pattern) -> Result<bool> {
    ASSIGN_OR_RETURN(const auto program, CompileRegex(pattern, {.collation = context.collation,
                                                                .ignores_case = kIgnoresCase}));
    ASSIGN_OR_RETURN(const bool matches, RegexMatcher(*program, text, context).HasMatch());
    return matches != kIsNegated;
  };
  if (!kIgnoresCase) registry.Add<kBool>(make_name("~~"), {kBytea, kBytea}, like);
  for (const TypeId type : {kText, kBpchar, kName}) {
    registry.Add<kBool>(make_name("~~"), {type, kText}, like);
    registry.Add<kBool>(make_name("~"), {type, kText}, match_regex);
  }
}

template <bool kIgnoresCase, bool kIsNegated>
void RegisterVersion1MatchOperator(FunctionRegistry& registry, Text name) {
  for (const TypeId type : {kText, kBpchar, kName}) {
    registry.Add<kBool>(name, {type, kText},
                        [](EvaluationContext& context, Text text, Text pattern) -> Result<bool> {
                          ASSIGN_OR_RETURN(const MatchGroups groups,
                                           FindFirstMatch<CompileVersion1RegexWithFlags>(
                                               context, text, pattern, kIgnoresCase ? "i" : ""));
                          return groups.empty() == kIsNegated;
                        });
  }
}

template <auto kCompile>
void RegisterMatchAndReplace(FunctionRegistry& registry) {
  registry.Add<kText>("substring", {kText, kText},
                      [](EvaluationContext& context, Text text, Text pattern) -> Result<Value> {
                        return ExtractFirstGroup<kCompile>(context, text, pattern);
                      });
  constexpr TypeId kTextArray = MakeArrayType(kText);
  const auto match = [](EvaluationContext& context, Text text, Text pattern,
                        Arguments flags) -> Result<Value> {
    ASSIGN_OR_RETURN(const std::vector<Value> groups,
                     ExtractGroups<kCompile>(context, text, pattern, GetFlags(flags)));
    return groups.empty() ? Value() : MakeArray(kTextArray, groups, *context.arena);
  };
  registry.Add<kTextArray>("regexp_match", {kText, kText}, match);
  registry.Add<kTextArray>("regexp_match", {kText, kText, kText}, match);
  const auto replace = [](EvaluationContext& context, Text text, Text pattern, Text replacement,
                          Arguments flags) -> Result<std::string> {
    ASSIGN_OR_RETURN(const auto program,
                     kCompile(context, pattern, GetFlags(flags), /*allows_global=*/true));
    return ReplaceMatches(context, text, *program, replacement, GetFlags(flags));
  };
  registry.Add<kText>("regexp_replace", {kText, kText, kText}, replace);
  registry.Add<kText>("regexp_replace", {kText, kText, kText, kText}, replace);
}

}  // namespace

void RegisterPatternFunctions(FunctionRegistry& registry) {
  RegisterMatchFunctions(registry);
  RegisterMatchOperators<false, false>(registry);
  RegisterMatchOperators<false, true>(registry);
  RegisterMatchOperators<true, false>(registry);
  RegisterMatchOperators<true, true>(registry);
  registry.Add<kText>("like_escape", {kText, kText},
                      [](Text pattern, Text escape) { return ConvertLikeEscape(pattern, escape); });
  registry.Add<kText>(
      "substring", {kText, kText, kText},
      [](EvaluationContext& context, Text text, Text pattern, Text escape) -> Result<Value> {
        ASSIGN_OR_RETURN(const std::string regex, TranslateSimilarPattern(pattern, escape));
        return ExtractFirstGroup(context, text, regex);
      });
  registry.Add<kText>("similar_to_escape", {kText},
                      [](Text pattern) { return TranslateSimilarPattern(pattern, "\\"); });
  registry.Add<kText>("similar_to_escape", {kText, kText}, [](Text pattern, Text escape) {
    return TranslateSimilarPattern(pattern, escape);
  });
  RegisterMatchAndReplace<CompileRegexWithFlags>(registry);
}

void RegisterVersion1PatternFunctions(FunctionRegistry& registry) {
  RegisterMatchAndReplace<CompileVersion1RegexWithFlags>(registry);
  RegisterVersion1MatchOperator<false, false>(registry, "~");
  RegisterVersion1MatchOperator<false, true>(registry, "!~");
  RegisterVersion1MatchOperator<true, false>(registry, "~*");
  RegisterVersion1MatchOperator<true, true>(registry, "!~*");
}

}  // namespace tallydb::sql
