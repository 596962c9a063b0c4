// Runs each file of scripts/ with the simple and with the extended protocol. scripts/README.md
// describes the format.

#include <gmock/gmock.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

const std::filesystem::path kScriptDirectory = "src/sql/testing/scripts";

struct Step {
  int line_number = 0;
  std::string connection;  // "<name>" or "<name> <user>".
  std::string text;
  std::deque<std::string> copy_lines;
  std::vector<std::string> expected_lines;
  std::optional<std::string> expected_tag;
};

// Removes the text between each pair of $$, and after an unpaired one.
std::string RemoveBodies(std::string text) {
  for (size_t begin = 0; (begin = text.find("$$")) != std::string::npos;) {
    const size_t end = text.find("$$", begin + 2);
    text.erase(begin, end == std::string::npos ? end : end + 2 - begin);
  }
  return text;
}

bool IsComplete(const std::string& text) { return RemoveBodies(text).ends_with(';'); }

std::vector<Step> ReadScript(const std::filesystem::path& path) {
  std::vector<Step> steps;
  std::ifstream file(path);
  std::string connection;
  int line_number = 0;
  for (std::string line; std::getline(file, line);) {
    ++line_number;
    const std::string argument = line.substr(std::min<size_t>(line.size(), 2));
    if (!steps.empty() && !IsComplete(steps.back().text)) {
      steps.back().text += "\n" + line;
    } else if (line.starts_with('@')) {
      connection = line.substr(1);
    } else if (line.starts_with('>')) {
      steps.back().expected_lines.push_back(argument);
    } else if (line.starts_with('<')) {
      steps.back().copy_lines.push_back(argument + "\n");
    } else if (line.starts_with('=')) {
      steps.back().expected_tag = argument;
    } else if (!line.empty() && !line.starts_with("--")) {
      steps.push_back({line_number, connection, line});
    }
  }
  return steps;
}

std::vector<std::string> ListScripts() {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(kScriptDirectory, error)) {
    if (entry.path().extension() == ".sql") names.push_back(entry.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

class ScriptTest : public testing::TestWithParam<std::string> {
 protected:
  void RunScript(bool is_extended) {
    const std::filesystem::path path = kScriptDirectory / (GetParam() + ".sql");
    const std::vector<Step> steps = ReadScript(path);
    ASSERT_FALSE(steps.empty());
    TestNode node;
    std::map<std::string, TestClient> clients;
    for (const Step& step : steps) {
      const size_t space_offset = step.connection.find(' ');
      const std::string user_name = space_offset == std::string::npos
                                        ? kTestAdministrator
                                        : step.connection.substr(space_offset + 1);
      TestClient& client = clients.try_emplace(step.connection, node, user_name).first->second;
      client.SetCopyData(step.copy_lines);
      const bool is_single_statement = std::ranges::count(RemoveBodies(step.text), ';') == 1;
      const ClientOutput output = is_extended && is_single_statement
                                      ? client.QueryExtended(step.text)
                                      : client.Query(step.text);
      const std::string tag = output.command_tags.empty() ? "" : output.command_tags.back();
      if (output.lines != step.expected_lines || step.expected_tag.value_or(tag) != tag) {
        ADD_FAILURE_AT(path.c_str(), step.line_number) << fmt::format(
            "{}\n  expected: {} {}\n  actual:   {} {} {}", step.text,
            testing::PrintToString(step.expected_lines), step.expected_tag.value_or(""),
            testing::PrintToString(output.lines), tag, output.error.GetMessage());
      }
    }
  }
};

TEST_P(ScriptTest, SimpleProtocol) { RunScript(/*is_extended=*/false); }
TEST_P(ScriptTest, ExtendedProtocol) { RunScript(/*is_extended=*/true); }

INSTANTIATE_TEST_SUITE_P(Scripts, ScriptTest, testing::ValuesIn(ListScripts()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace tallydb::sql
