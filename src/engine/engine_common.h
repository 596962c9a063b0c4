#pragma once

// Names and errors that the implementations of Engine share.

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "engine/engine.h"

namespace tallydb {

// "<epoch>-<index>-<number>".
std::string FormatBranchId(BranchId id);
std::optional<BranchId> ParseBranchId(std::string_view text);

// The name of the file or directory that holds finished staged data.
std::string FormatStagingName(StagingId id);
// Returns, in ascending order, the ids of the `names` that FormatStagingName produced.
std::vector<StagingId> ParseStagingNames(std::span<const std::string> names);

// Checks the input of one StagingWriter.
class StagingValidator {
 public:
  // Calls `consumer` for each mutation of `mutation_list`.
  Status ForEachMutation(std::string_view mutation_list,
                         absl::FunctionRef<Status(const Mutation&)> consumer);

 private:
  std::string previous_key_;
};

// The error of Engine::Ingest for staged files that failed their verification with `cause`.
Status MakeStagedFilesError(const Status& cause);
Status MakeEngineClosedError();
Status MakeEngineReadOnlyError();
Status MakeBranchExistsError(BranchId id);
Status MakeBranchMissingError(BranchId id);

}  // namespace tallydb
