#include "engine/engine_common.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

namespace tallydb {

namespace {
constexpr std::string_view kStagingPrefix = "staged-";
}  // namespace

std::string FormatBranchId(BranchId id) {
  return fmt::format("{}-{}-{}", id.position.epoch, id.position.index, id.number);
}

std::optional<BranchId> ParseBranchId(std::string_view text) {
  uint64_t epoch = 0;
  uint64_t index = 0;
  uint32_t number = 0;
  std::sscanf(std::string(text).c_str(), "%" SCNu64 "-%" SCNu64 "-%" SCNu32, &epoch, &index,
              &number);
  const BranchId id{{Epoch{epoch}, LogIndex{index}}, number};
  if (FormatBranchId(id) != text) return std::nullopt;
  return id;
}

std::string FormatStagingName(StagingId id) {
  return std::string(kStagingPrefix) + FormatBranchId({id});
}

std::vector<StagingId> ParseStagingNames(std::span<const std::string> names) {
  std::vector<StagingId> ids;
  for (const std::string_view name : names) {
    if (!name.starts_with(kStagingPrefix)) continue;
    if (const auto id = ParseBranchId(name.substr(kStagingPrefix.size()))) {
      ids.push_back(id->position);
    }
  }
  std::sort(ids.begin(), ids.end());
  return ids;
}

Status StagingValidator::ForEachMutation(std::string_view mutation_list,
                                         absl::FunctionRef<Status(const Mutation&)> consumer) {
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    if (mutation->type == MutationType::kDropKeyspace || mutation->key <= previous_key_) {
      return MakeError(StatusCode::kInternalError,
                       "staged mutations must be puts or deletes with ascending keys: keyspace={}",
                       GetKeyspace(mutation->key));
    }
    previous_key_ = mutation->key;
    RETURN_IF_ERROR(consumer(*mutation));
  }
  if (!reader.HasFailed()) return MakeOkStatus();
  return MakeError(StatusCode::kDataCorrupted, "staged mutation list is malformed: size_bytes={}",
                   mutation_list.size());
}

Status MakeStagedFilesError(const Status& cause) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState, "the staged files are unusable: {}",
                   cause.GetMessage());
}

Status MakeEngineClosedError() {
  return MakeError(StatusCode::kConnectionFailure, "the snapshot's storage engine was closed");
}

Status MakeEngineReadOnlyError() {
  return MakeError(StatusCode::kReadOnlySqlTransaction, "the storage engine is open read-only");
}

Status MakeBranchExistsError(BranchId id) {
  return MakeError(StatusCode::kDuplicateObject, "engine branch {} is already prepared",
                   FormatBranchId(id));
}

Status MakeBranchMissingError(BranchId id) {
  return MakeError(StatusCode::kUndefinedObject, "engine branch {} is not prepared",
                   FormatBranchId(id));
}

}  // namespace tallydb
