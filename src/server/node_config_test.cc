#include "server/node_config.h"

#include <gmock/gmock.h>

#include "base/file_system.h"
#include "base/testing/status_assertions.h"

namespace tallydb {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string GetParseError(std::string_view text) {
  return std::string(ParseNodeConfig(text, "a.toml").GetStatus().GetMessage());
}

TEST(NodeConfigTest, ErrorsNameTheLineAndTheKey) {
  EXPECT_EQ(GetParseError("\nmemory_budget = 1"), "a.toml:2: unknown setting \"memory_budget\"");
  EXPECT_EQ(
      GetParseError("apply_worker_count = 0"),
      "a.toml:1: invalid value \"0\" for apply_worker_count: expected an integer from 1 to 256");
  EXPECT_THAT(GetParseError("log_segment_size_mb = 1.5"), HasSubstr("for log_segment_size_mb"));
  EXPECT_THAT(GetParseError("sql_address = 'localhost'"), HasSubstr("expected HOST:PORT"));
  EXPECT_THAT(GetParseError("\n\nlog_level = info"), HasSubstr("a.toml:3: "));
}

TEST(NodeConfigTest, AcceptsByteOrderMarkCarriageReturnsAndUpperCaseChoices) {
  const NodeConfig config = GetValueOrAbort(ParseNodeConfig(
      "\xEF\xBB\xBFtls_mode = \"Required\"\r\n\r\njoin_addresses = [\r\n'a:1', '[::1]:2']\r\n",
      ""));
  EXPECT_EQ(config.tls_mode, "required");
  EXPECT_THAT(config.join_addresses, ElementsAre("a:1", "[::1]:2"));
}

TEST(NodeConfigTest, UpdateKeepsOtherLines) {
  EXPECT_EQ(GetValueOrAbort(UpdateConfigText(
                "# Comment\njoin_addresses = [\n'a:1',\n]\nmax_connections = 5 # Kept", "",
                {{"join_addresses", "b:2,c:3"}, {"max_connections", "5"}, {"lock_timeout", "2s"}})),
            "# Comment\njoin_addresses = [\"b:2\", \"c:3\"]\nmax_connections = 5 # Kept\n"
            "lock_timeout = \"2s\"\n");
}

TEST(NodeConfigTest, TextValuesStayText) {
  const std::string path = "a\"\nis_voter = false\n#\\";
  const std::string text = GetValueOrAbort(UpdateConfigText("", "", {{"tls_key_file", path}}));
  const NodeConfig config = GetValueOrAbort(ParseNodeConfig(text, ""));
  EXPECT_EQ(config.tls_key_file, path);
  EXPECT_TRUE(config.is_voter);
}

TEST(NodeConfigTest, ManualDescribesEverySetting) {
  const std::string manual =
      GetValueOrAbort(ReadWholeFile(GetPosixFileSystem(), "docs/configuration.md"));
  for (const std::string_view name : ListSettingNames()) {
    EXPECT_NE(manual.find(fmt::format("`{}`", name)), std::string::npos) << name;
  }
}

}  // namespace
}  // namespace tallydb
