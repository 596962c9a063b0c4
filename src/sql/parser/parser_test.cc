#include "sql/parser/parser.h"

#include "base/testing/status_assertions.h"

namespace tallydb::sql {
namespace {

std::string Repeat(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

StatusCode GetParseCode(const std::string& text) {
  return ParseTree::Parse(text).GetStatus().GetCode();
}

TEST(ParserTest, SplitsStatements) {
  const auto tree = GetValueOrAbort(ParseTree::Parse("SELECT ';';COMMIT"));
  ASSERT_EQ(tree->GetStatementCount(), 2);
  EXPECT_EQ(GetNodeTypeName(tree->GetStatement(1)), "TransactionStmt");
}

TEST(ParserTest, ReportsPositionInCharacters) {
  const Status status = ParseTree::Parse("SELECT 'é' FROM FROM").GetStatus();
  ASSERT_EQ(status.GetCode(), StatusCode::kSyntaxError);
  EXPECT_EQ(status.GetFields().position, 17);
}

TEST(ParserTest, RefusesEveryFormOfDeepNesting) {
  constexpr size_t kCount = 100'000;
  for (const std::string& text : {
           "SELECT 1" + Repeat("+1", kCount),
           "SELECT 1" + Repeat("::int", kCount),
           "SELECT " + Repeat("NOT ", kCount) + "true",
           "SELECT " + Repeat("f(", kCount) + Repeat(")", kCount),
           "SELECT 1" + Repeat(" IS NULL", kCount),
           "SELECT 1" + Repeat(" BETWEEN 1 AND 2 IS NULL", kCount),
           "SELECT 1" + Repeat("+CASE WHEN a OR b THEN 1 END", kCount),
           "SELECT 1" + Repeat("+f(1, 2)", kCount),
           "SELECT 1" + Repeat("+t.or", kCount),
           "SELECT 1, 2" + Repeat(" UNION SELECT 1, 2", kCount),
           "SELECT FROM t" + Repeat(" JOIN t ON a AND b", kCount),
           "SELECT 1" +
               Repeat(" AS case" + Repeat(" UNION SELECT 1", 500) + " AS end UNION SELECT 1", 60),
           "SELECT 1" +
               Repeat(" case" + Repeat(" UNION SELECT 1", 500) + " end UNION SELECT 1", 60),
           "SET " + Repeat("a.", 30'000) + "a = 1",
           "SELECT " + Repeat("- ", 900) + "1." + Repeat("0", 1'000'000),
           "SELECT " + Repeat("(", 600) + "1" + Repeat(Repeat("+1", 600) + ")", 600),
       }) {
    EXPECT_EQ(GetParseCode(text), StatusCode::kStatementTooComplex) << text.substr(0, 60);
  }
}

TEST(ParserTest, AcceptsLongFlatLists) {
  constexpr size_t kCount = 5000;
  for (const std::string& text : {
           "INSERT INTO t VALUES (1, 'a')" + Repeat(", (-1, 'a'::text)", kCount),
           "SELECT a = 1" + Repeat(" OR a BETWEEN 1 AND 2 AND b < 2", kCount),
           "SELECT CASE a" + Repeat(" WHEN 1 THEN -2", kCount) + " END",
           "SELECT 1" + Repeat(" AS case, 1", kCount),
           Repeat("BEGIN; SELECT 1 UNION SELECT 2; END;", kCount),
       }) {
    EXPECT_EQ(GetParseCode(text), StatusCode::kSuccessfulCompletion) << text.substr(0, 60);
  }
}

TEST(ParserTest, RefusesOversizedText) {
  EXPECT_EQ(GetParseCode(std::string(kMaximumStatementSizeBytes + 1, ' ')),
            StatusCode::kProgramLimitExceeded);
}

}  // namespace
}  // namespace tallydb::sql
