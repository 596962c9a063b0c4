#include "commit/storage/damage_recheck.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/direct_reader.h"
#include "engine/checkpoint.h"

namespace tallydb {
namespace {

bool IsReadErrorReport(const std::string& report) {
  return IsReadError({StatusCode::kIoError, report});
}

bool HasIntactReportedFiles(const NodeContext& context, Engine& engine, const std::string& report) {
  const CommitEnvironment& environment = context.environment;
  const std::string directory = context.directory.GetEnginePath();
  if (report.find(directory) == std::string::npos && !IsReadErrorReport(report)) return false;
  // A compaction that has replaced a file has verified its blocks.
  return engine.GetBackgroundError().IsOk() && engine.VerifyMetadataFiles().IsOk() &&
         std::ranges::all_of(engine.ListTableFiles(), [&](const FileSetMember& file) {
           return report.find(file.name) == std::string::npos ||
                  VerifyEngineFile(environment.file_system, environment.engine_factory, directory,
                                   file)
                      .IsOk();
         });
}

// The checksums of a closed engine are unknown, so only a read error can be refuted.
bool HasReadableReportedFile(const NodeContext& context, const std::string& report) {
  // A sector that fails intermittently must be replaced by a seed.
  if (!IsReadErrorReport(report) || context.damage.WasRefuted(report)) return false;
  FileSystem& file_system = context.environment.file_system;
  const std::string directory = context.directory.GetEnginePath();
  const Result<std::vector<std::string>> names = file_system.ListDirectory(directory);
  return names.IsOk() && std::ranges::any_of(*names, [&](const std::string& name) {
           const std::string path = JoinPath(directory, name);
           return report.find(path) != std::string::npos &&
                  CheckFileIsReadable(file_system, path).IsOk();
         });
}

}  // namespace

Result<bool> RecheckEngineDamage(NodeContext& context, const Storage& storage) {
  if (storage.has_engine) context.damage.CollectFindings(*storage.engine);
  const std::set<std::string> reports = context.damage.GetEngineDamageReports();
  const bool is_intact = std::ranges::all_of(reports, [&](const std::string& report) {
    return storage.has_engine ? HasIntactReportedFiles(context, *storage.engine, report)
                              : HasReadableReportedFile(context, report);
  });
  if (is_intact && storage.has_engine) storage.engine->ClearReadDamage();
  if (!is_intact || !context.damage.RefuteEngineDamage(reports)) return false;
  spdlog::info("the files that were reported as damaged are intact");
  RETURN_IF_ERROR(context.directory.RemoveAdvisoryFile(AdvisoryFile::kEngineDamage));
  return true;
}

}  // namespace tallydb
