#include "cli/topology.h"

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"

namespace tallydb::cli {
namespace {

using ::testing::HasSubstr;

const std::string kHeader = R"(data_directory = "/data"
secrets_directory = "secrets"
settings = { memory_budget_mb = 128, max_connections = 10 }
machines = { a = "10.0.0.1", b = "db.example.com" }
[groups]
)";

std::string GetParseError(const std::string& groups) {
  return std::string(ParseTopology(kHeader + groups, "/etc/f.toml", "a").GetStatus().GetMessage());
}

TEST(TopologyTest, DerivesNodesAndSettings) {
  const Topology topology = GetValueOrAbort(ParseTopology(
      kHeader + "g = { port = 7000, machines = ['a', 'b'], settings = { max_connections = 20 } }",
      "/etc/f.toml", "b"));
  const GroupSpec& group = topology.groups.at(0);
  EXPECT_EQ(group.credentials_path, "/etc/secrets/g.pem");
  EXPECT_EQ(group.settings, (SettingTexts{{"max_connections", "20"}, {"memory_budget_mb", "128"}}));
  EXPECT_FALSE(group.nodes.at(0).IsLocal());
  EXPECT_EQ(group.nodes.at(1).data_directory, "/data/g@b");
  EXPECT_EQ(group.nodes.at(1).GetPeerAddress(), "db.example.com:7010");
}

TEST(TopologyTest, RejectsOverlappingPorts) {
  EXPECT_EQ(
      GetParseError("g = { port = 7000, machines = ['a'] }\nh = { port = 7020, machines = ['a'] }"),
      "/etc/f.toml:7: sql_address of h@a is already in use: 10.0.0.1:7020");
}

TEST(TopologyTest, RejectsUnknownMachinesKeysAndUnsafeNames) {
  EXPECT_THAT(GetParseError("g = { port = 1, machines = ['c'] }"), HasSubstr("\"c\" is not in"));
  EXPECT_THAT(GetParseError("g = { prot = 1, machines = ['a'] }"),
              HasSubstr("unknown key \"prot\""));
  EXPECT_THAT(GetParseError("'../g' = { port = 1, machines = ['a'] }"), HasSubstr("invalid name"));
}

TEST(TopologyTest, ChecksZones) {
  const std::string group = "g = { port = 1, machines = ['a', 'b'] }\n[zones]\n";
  EXPECT_THAT(GetParseError(group + "x = ['a']"), HasSubstr("\"b\" is not in [zones]"));
  EXPECT_THAT(GetParseError(group + "x = ['a']\ny = ['a']"), HasSubstr("twice"));
  EXPECT_THAT(GetParseError(group + "X = ['a']"), HasSubstr("invalid zone"));
  EXPECT_THAT(GetParseError(group + "x = ['a']\ny = ['b']"), HasSubstr("loss of zone \"x\""));
}

TEST(TopologyTest, SpreadsPrimariesInTheOrderOfTheFile) {
  std::string text = R"(data_directory = "/data"
secrets_directory = "secrets"
machines = { a = "a", b = "b", c = "c", d = "d", e = "e" }
zones = { x = ["a", "b"], y = ["c", "d"], z = ["e"] }
[groups]
)";
  for (const int index : {4, 3, 2, 1})
    text += fmt::format("g{0} = {{ port = {0}00, machines = ['a', 'b', 'c', 'd', 'e'] }}\n", index);
  const Topology topology = GetValueOrAbort(ParseTopology(text, "/etc/f.toml", ""));
  std::string addresses;
  for (const GroupSpec& group : topology.groups)
    addresses += group.settings.at("preferred_primaries") + " ";
  EXPECT_EQ(addresses, "b:110 e:210 c:310 a:410 ");
}

}  // namespace
}  // namespace tallydb::cli
