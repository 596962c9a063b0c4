#include "sql/session/literal_extractor.h"

#include <gmock/gmock.h>

#include <random>

#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

// Returns the template and its literals, or "rejected".
std::string Extract(std::string_view text, const std::vector<std::string>& retained_literals = {}) {
  StatementTemplate statement;
  if (!ExtractLiterals(text, statement, retained_literals)) return "rejected";
  std::string result = statement.text;
  for (const Literal& literal : statement.literals) {
    result += fmt::format(" [{} {}]", FormatType(literal.type), literal.text);
  }
  return result;
}

TEST(LiteralExtractorTest, ReplacesLiteralsOfTheFirstStatement) {
  EXPECT_EQ(Extract(" /* 1 */ UPDATE t1 SET \"2\" = 'a;''b', c = c - 3 WHERE d = -4000000000; 5"),
            "UPDATE t1 SET \"2\" = $1, c = c - $2 WHERE d = $3 "
            "[unknown a;''b] [integer 3] [bigint -4000000000]");
}

TEST(LiteralExtractorTest, KeepsColumnNumbersAndRetainedLiterals) {
  EXPECT_EQ(Extract("SELECT (SELECT 1 ORDER BY 1), 2.5, 'x' GROUP BY (2), 3 LIMIT 4", {"x"}),
            "SELECT (SELECT $1 ORDER BY 1), $2, 'x' GROUP BY (2), 3 LIMIT $3 "
            "[integer 1] [numeric 2.5] [integer 4]");
}

TEST(LiteralExtractorTest, RejectsRareLexicalForms) {
  for (const char* text : {"SELECT E'\\''", "SELECT $$;$$", "SELECT $1", "SELECT 1e5", "SELECT 'a",
                           "SELECT U&'a'", "/* /* */ */", "SELECT 1..2", "/* open"}) {
    EXPECT_EQ(Extract(text), "rejected") << text;
  }
}

// The extended protocol always uses the parser, so it is the reference.
TEST(LiteralExtractorTest, RandomTokenSequencesMeanWhatTheParserReads) {
  const std::vector<std::string> operands = {"1",
                                             "2",
                                             "0",
                                             "2147483648",
                                             "9223372036854775808",
                                             "1.5",
                                             ".5",
                                             "2.",
                                             "'1'",
                                             "'a''b'",
                                             "''",
                                             "a",
                                             "b",
                                             "NULL",
                                             "(1)",
                                             "(-1)",
                                             "date '2024-01-01'",
                                             "'1'\n'2'",
                                             "count(1)",
                                             "abs(-2)"};
  const std::vector<std::string> suffixes = {"::text",       "::int", "::numeric(3, 1)",
                                             " IS NULL",     "--\n",  "/**/",
                                             " IN (1, '2')", " AS a", "[1]"};
  const std::vector<std::string> operators = {
      "+", " + ", "-", " - ", " - -", " = -", "=-",  "*",
      "^", " ^ ", "/", "||",  ", ",   ", -",  " < ", " IS DISTINCT FROM ",
      " "};
  const std::vector<std::string> clauses = {"", " WHERE ", " ORDER BY ", " GROUP BY ", " LIMIT "};
  TestNode node;
  TestClient client(node);
  ASSERT_TRUE(client
                  .Query("CREATE TABLE t (a int PRIMARY KEY, b text); "
                         "INSERT INTO t VALUES (1, '2'), (2, '1')")
                  .error.IsOk());
  std::mt19937 random(1);
  const auto choose = [&](const auto& items) { return items[random() % items.size()]; };
  const auto make_expression = [&] {
    std::string text;
    for (unsigned count = random() % 3 + 1; count-- > 0;) {
      text += choose(operands);
      if (random() % 4 == 0) text += choose(suffixes);
      if (count > 0) text += choose(operators);
    }
    return text;
  };
  for (int i = 0; i < 5000; ++i) {
    std::string text = "SELECT " + make_expression() + " FROM t";
    if (const std::string clause = choose(clauses); !clause.empty())
      text += clause + make_expression();
    const ClientOutput expected = client.QueryExtended(text);
    const ClientOutput actual = client.Query(text);
    // The planner evaluates constants at once, but a parameter only if a row needs it.
    if (FormatSqlState(expected.error.GetCode()).starts_with("22")) continue;
    ASSERT_EQ(actual.error.IsOk(), expected.error.IsOk())
        << text << actual.error.ToString() << expected.error.ToString();
    if (!expected.error.IsOk()) continue;
    ASSERT_EQ(actual.lines, expected.lines) << text;
    ASSERT_EQ(actual.column_names, expected.column_names) << text;
  }
}

}  // namespace
}  // namespace tallydb::sql
