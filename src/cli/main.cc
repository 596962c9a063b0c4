#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "cli/command.h"

// jemalloc reads this. Its background thread returns freed memory after the load has stopped.
extern "C" {
const char* malloc_conf = "background_thread:true,max_background_threads:1,dirty_decay_ms:5000";
}

int main(int argument_count, char** arguments) {
  using namespace tallydb::cli;
  umask(S_IRWXG | S_IRWXO);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tallydb"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);

  CLI::App app("TallyDB: a replicated transactional SQL server", "tallydb");
  app.set_version_flag("--version", "tallydb " TALLYDB_VERSION);
  app.require_subcommand(0, 1);
  app.option_defaults()->always_capture_default();
  RegisterServerCommand(app);
  RegisterInitCommand(app);
  RegisterClusterCommand(app);
  RegisterFleetCommand(app);
  RegisterStatusCommand(app);
  RegisterReloadCommand(app);
  RegisterCredentialsCommand(app);
  RegisterPromoteCommand(app);
  RegisterMemberCommand(app);
  RegisterUpgradeCommand(app);
  RegisterForceNewGroupCommand(app);
  RegisterCompareCommand(app);
  RegisterMigrateCommand(app);
  RegisterBenchCommand(app);
  RegisterProxyCommand(app);
  RegisterLogCommand(app);
  RegisterVerifyCommand(app);
  RegisterBackupCommand(app);
  RegisterRestoreCommand(app);
  RegisterRepositoryCommand(app);
  RefuseEmptyValues(app);
  RequireDecimalIntegers(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
  }
  if (!app.get_subcommands().empty()) return EXIT_SUCCESS;
  fmt::print(stderr, "{}", app.help());
  return EXIT_FAILURE;
}
