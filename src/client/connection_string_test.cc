#include "client/connection_string.h"

#include <gtest/gtest.h>

namespace tallydb::client {
namespace {

TEST(ConnectionStringTest, ParsesKeywordsAndUrisAlike) {
  const ConnectionKeywords expected = {{"host", "a,::1"}, {"port", "1,5432"},
                                       {"user", "u"},     {"password", "p '@\\"},
                                       {"dbname", "d"},   {"sslmode", "require"}};
  for (
      const std::string& text :
      {std::string(
           R"( host=a,::1 port = 1,5432 user=x user=u password='p \'@\\'dbname=d sslmode=require)"),
       std::string("postgresql://u:p%20'%40%5c@a:1,[::1]/d?sslmode=require"),
       FormatConnectionString(expected)}) {
    const auto keywords = ParseConnectionString(text);
    ASSERT_TRUE(keywords.IsOk()) << text;
    EXPECT_EQ(*keywords, expected) << text;
  }
}

TEST(ConnectionStringTest, RejectsInvalidTextWithoutQuotingPassword) {
  for (const char* text :
       {"", "user=u", "host=a", "host=a user=u password=my secret",
        "host=a user=u password='secret", "host=a user=u port=x", "host=/run user=u",
        "host=a user=u sslcert=c", "host=a user=u connect_timeout=x",
        "host=a user=u target_session_attrs=x", "postgres://u:secret%@a",
        "postgres://u:secret%00@a", "postgres://u@[::1", "postgres://u@a?x"}) {
    const auto target = ConnectionTarget::Parse(text);
    EXPECT_FALSE(target.IsOk()) << text;
    EXPECT_EQ(target.GetStatus().GetMessage().find("secret"), std::string_view::npos) << text;
  }
}

}  // namespace
}  // namespace tallydb::client
