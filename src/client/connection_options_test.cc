#include "client/connection_options.h"

#include <gtest/gtest.h>

namespace tallydb::client {
namespace {

TEST(ParseEndpointsTest, PairsHostsWithPorts) {
  const Result<std::vector<HostAndPort>> endpoints = ParseEndpoints("first,second", "5432,5433");
  ASSERT_TRUE(endpoints.IsOk());
  ASSERT_EQ(endpoints->size(), 2);
  EXPECT_EQ(endpoints->back().ToString(), "second:5433");
}

TEST(ParseEndpointsTest, AppliesASinglePortToEveryHost) {
  const Result<std::vector<HostAndPort>> endpoints = ParseEndpoints("first,second", "5432");
  ASSERT_TRUE(endpoints.IsOk());
  EXPECT_EQ(endpoints->back().ToString(), "second:5432");
}

TEST(ParseEndpointsTest, NamesTheInvalidInput) {
  EXPECT_EQ(ParseEndpoints("a,b,c", "1,2").GetStatus().GetMessage(),
            "cannot match 2 ports to 3 hosts");
  EXPECT_EQ(ParseEndpoints("a", "65536").GetStatus().GetMessage(),
            "invalid port \"65536\": expected 1 to 65535");
}

}  // namespace
}  // namespace tallydb::client
