// tests/differential/test_differential_text.py compares the matches with PostgreSQL's.

#include <gtest/gtest.h>

#include "sql/regex/regex_matcher.h"

namespace tallydb::sql {
namespace {

std::string RepeatPattern(std::string_view pattern, size_t count) {
  std::string repeated;
  while (count-- > 0) repeated += pattern;
  return repeated;
}

TEST(RegexTest, RejectsPatternsAboveEachLimit) {
  for (const std::string& pattern :
       {RepeatPattern("\\pL", 100'000), std::string(kMaximumRegexSizeBytes + 1, 'a'),
        RepeatPattern("(", 5000) + RepeatPattern(")", 5000),
        RepeatPattern("(", 50) + "a" + RepeatPattern("){255}", 50),
        RepeatPattern("(", 50) + "a" + RepeatPattern(")+", 50)}) {
    EXPECT_EQ(CompileRegex(pattern, {}).GetStatus().GetCode(),
              StatusCode::kInvalidRegularExpression)
        << pattern.substr(0, 80);
  }
}

TEST(RegexTest, SizeOfProgramDoesNotDependOnSizeOfClasses) {
  const auto letters = CompileRegex(RepeatPattern("a", 16'000), {});
  const auto classes = CompileRegex(RepeatPattern("\\w", 16'000), {.ignores_case = true});
  ASSERT_TRUE(letters.IsOk() && classes.IsOk());
  EXPECT_EQ((*classes)->transitions.size(), (*letters)->transitions.size());
}

TEST(RegexTest, RangeUsesTheCaseMappingsOfItsOwnCollation) {
  const EvaluationContext context;
  for (const auto collation : {Collation::kExplicitC, Collation::kDefault, Collation::kVersion1}) {
    const auto program = CompileRegex("[à-ü]", {.collation = collation, .ignores_case = true});
    ASSERT_TRUE(program.IsOk());
    EXPECT_EQ(*RegexMatcher(**program, "É", context).HasMatch(),
              collation != Collation::kExplicitC);
  }
}

TEST(RegexTest, MatchesAmbiguousPatternWithoutBacktracking) {
  const auto program = CompileRegex("^(a|aa)*(a*)*b", {});
  ASSERT_TRUE(program.IsOk());
  const std::string text(100'000, 'a');
  const EvaluationContext context;
  EXPECT_FALSE(*RegexMatcher(**program, text, context).HasMatch());
}

}  // namespace
}  // namespace tallydb::sql
