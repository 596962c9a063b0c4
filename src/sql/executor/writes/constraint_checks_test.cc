#include "base/testing/status_assertions.h"
#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

class ConstraintErrorTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(owner_
                  .Query("CREATE TABLE cards (id int PRIMARY KEY, number text, credit int CHECK "
                         "(credit >= 0));"
                         "CREATE TABLE charges (card_id int REFERENCES cards);"
                         "INSERT INTO cards VALUES (1, 'secret', 5);"
                         "CREATE ROLE writer LOGIN; GRANT UPDATE ON cards TO writer")
                  .error);
  }

  static std::string DescribeError(TestClient& client, std::string_view text) {
    const Status error = client.Query(text).error;
    if (error.IsOk()) return "no error";
    const ErrorFields& fields = error.GetFields();
    return fmt::format("{}/{}/{}", fields.table_name, fields.constraint_name, fields.detail);
  }

  TestNode node_;
  TestClient owner_{node_};
};

TEST_F(ConstraintErrorTest, NamesTheConstraintAndTheValues) {
  EXPECT_EQ(DescribeError(owner_, "INSERT INTO cards VALUES (1)"),
            "cards/cards_pkey/Key (id)=(1) already exists.");
  EXPECT_EQ(DescribeError(owner_, "UPDATE cards SET credit = -1"),
            "cards/cards_credit_check/Failing row contains (1, secret, -1).");
  EXPECT_EQ(DescribeError(owner_, "INSERT INTO charges VALUES (2)"),
            "charges/charges_card_id_fkey/Key (card_id)=(2) is not present in table \"cards\".");
}

TEST_F(ConstraintErrorTest, HidesTheRowFromARoleThatCannotSelectIt) {
  TestClient writer(node_, "writer");
  EXPECT_EQ(DescribeError(writer, "UPDATE cards SET credit = -1"), "cards/cards_credit_check/");
}

}  // namespace
}  // namespace tallydb::sql
