#include "sql/catalog/trigram_operators.h"

#include <gtest/gtest.h>

namespace tallydb::sql {
namespace {

TEST(TrigramOperatorsTest, ComparisonIgnoresSchemaOfOperator) {
  EXPECT_TRUE(AreStoredExpressionsEqual("payee % 'x'", "payee OPERATOR(public.%) 'x'"));
  EXPECT_FALSE(AreStoredExpressionsEqual("payee % 'x'", "payee OPERATOR(public.<->) 'x'"));
  EXPECT_FALSE(AreStoredExpressionsEqual("payee = '%'", "payee = 'OPERATOR(public.%)'"));
}

}  // namespace
}  // namespace tallydb::sql
