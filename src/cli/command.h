#pragma once

// Each subcommand is one <name>_command.cc file with a Register function that main.cc calls.

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"

namespace tallydb::cli {

// Runs `action` if `command` is selected. An error is printed to stderr and exits with code 1.
void SetCommandAction(CLI::App& command, std::function<Status()> action);

// Returns default options for the command's flags to fill; `run` receives them.
template <typename Options>
Options& BindCommand(CLI::App& command, Status (*run)(const Options&)) {
  auto options = std::make_shared<Options>();
  SetCommandAction(command, [options, run] { return run(*options); });
  return *options;
}

// Makes an empty value an error for every option of `command` and its subcommands. It usually comes
// from an unset shell variable, and must not select the option's default.
void RefuseEmptyValues(CLI::App& command);
// Makes every integer option of `command` and its subcommands decimal. CLI11 reads a leading zero
// as octal, and the file names of a repository have zero-padded indexes.
void RequireDecimalIntegers(CLI::App& command);
// The check of an integer option. Returns an error message, or an empty string.
std::string CheckPositiveInteger(const std::string& text);

// Adds an option whose value becomes an absolute path without symbolic links.
CLI::Option* AddPathOption(CLI::App& command, const std::string& name, std::string& path,
                           const std::string& description);
// Adds the repeatable option --set KEY=VALUE.
void AddSettingOption(CLI::App& command, std::vector<std::string>& assignments);
// Adds --host and --port, the arguments of MakeAddressSettings.
void AddAddressOptions(CLI::App& command, std::string& host, int& sql_port);
void AddJsonFlag(CLI::App& command, bool& prints_json);
void AddTimeoutOption(CLI::App& command, int& timeout_seconds);

void RegisterServerCommand(CLI::App& app);
void RegisterInitCommand(CLI::App& app);
void RegisterClusterCommand(CLI::App& app);
void RegisterFleetCommand(CLI::App& app);
void RegisterStatusCommand(CLI::App& app);
void RegisterReloadCommand(CLI::App& app);
void RegisterCredentialsCommand(CLI::App& app);
void RegisterPromoteCommand(CLI::App& app);
void RegisterMemberCommand(CLI::App& app);
void RegisterUpgradeCommand(CLI::App& app);
void RegisterForceNewGroupCommand(CLI::App& app);
void RegisterCompareCommand(CLI::App& app);
void RegisterMigrateCommand(CLI::App& app);
void RegisterBenchCommand(CLI::App& app);
void RegisterProxyCommand(CLI::App& app);
void RegisterLogCommand(CLI::App& app);
void RegisterVerifyCommand(CLI::App& app);
void RegisterBackupCommand(CLI::App& app);
void RegisterRestoreCommand(CLI::App& app);
void RegisterRepositoryCommand(CLI::App& app);

}  // namespace tallydb::cli
