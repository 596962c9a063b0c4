#include "cli/command.h"

#include <filesystem>

#include "cli/group_spec.h"

namespace tallydb::cli {

void SetCommandAction(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    Status status = action();
    if (status.IsOk() && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
      status = MakeSystemError(errno, "write", "standard output");
    }
    if (status.IsOk()) return;
    std::fflush(stdout);
    const ErrorFields& fields = status.GetFields();
    fmt::print(stderr, "tallydb: error: {}\n", fields.message);
    if (!fields.detail.empty()) fmt::print(stderr, "detail: {}\n", fields.detail);
    if (!fields.hint.empty()) fmt::print(stderr, "hint: {}\n", fields.hint);
    throw CLI::RuntimeError(EXIT_FAILURE);
  });
}

void RefuseEmptyValues(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // As in libpq, an empty connection parameter does select the default.
    if (!option->get_envname().empty()) continue;
    option->check(
        [](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) RefuseEmptyValues(*subcommand);
}

void RequireDecimalIntegers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    const bool is_signed = type_name.starts_with("INT");
    if (!is_signed && !type_name.starts_with("UINT")) continue;
    option->transform([is_signed](std::string text) {
      const size_t start = is_signed && text.starts_with('-') ? 1 : 0;
      if (text.find_first_not_of("0123456789", start) != std::string::npos)
        throw CLI::ValidationError(fmt::format("\"{}\" is not a valid decimal number", text));
      while (text.size() > start + 1 && text[start] == '0') text.erase(start, 1);
      return text;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) RequireDecimalIntegers(*subcommand);
}

std::string CheckPositiveInteger(const std::string& text) {
  const bool is_positive =
      !text.starts_with('-') && text.find_first_not_of('0') != std::string::npos;
  return is_positive || text.empty() ? "" : fmt::format("the value {} is less than 1", text);
}

CLI::Option* AddPathOption(CLI::App& command, const std::string& name, std::string& path,
                           const std::string& description) {
  const auto make_absolute = [](const std::string& text) {
    std::error_code error;
    const auto result =
        std::filesystem::weakly_canonical(std::filesystem::absolute(text, error), error);
    if (error || text.empty()) throw CLI::ValidationError(fmt::format("invalid path \"{}\"", text));
    return (result.has_filename() ? result : result.parent_path()).string();
  };
  return command.add_option(name, path, description)->type_name("PATH")->transform(make_absolute);
}

void AddSettingOption(CLI::App& command, std::vector<std::string>& assignments) {
  command.add_option("--set", assignments, "A setting of tallydb.toml; can be repeated")
      ->type_name("KEY=VALUE")
      ->default_str("")
      ->allow_extra_args(false);
}

void AddAddressOptions(CLI::App& command, std::string& host, int& sql_port) {
  command.add_option("--host", host, "The name or address at which others reach this node");
  command.add_option("--port", sql_port, "SQL port; peers use PORT+10 and HTTP PORT+20")
      ->check(CLI::Range(1, kMaximumBasePort));
}

void AddJsonFlag(CLI::App& command, bool& prints_json) {
  command.add_flag("--json", prints_json, "Print JSON");
}

void AddTimeoutOption(CLI::App& command, int& timeout_seconds) {
  command.add_option("--timeout", timeout_seconds, "The longest wait, in seconds")
      ->check(CheckPositiveInteger);
}

}  // namespace tallydb::cli
