#include "server/restore_point_steps.h"

#include "backup/restore_point.h"
#include "transaction/engine_reads.h"
#include "transaction/primary_state.h"

namespace tallydb {
namespace {

Status CheckPointIsNew(const PrimaryState& primary, const std::string& key,
                       const RestorePointRequest& request) {
  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  std::string value;
  ASSIGN_OR_RETURN(const bool exists, ReadEngineRow(*view->snapshot, key, value));
  if (!exists) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateObject,
                   "the name \"{}\" was already used for a restore point", request.name);
}

Result<LogIndex> SequencePointRow(PrimaryState& primary, const std::string& key,
                                  const RestorePointRequest& request) {
  std::string mutation_list;
  AppendMutation(mutation_list,
                 {MutationType::kPut, key,
                  backup::EncodeRestorePoint(request.attempt_id, LogIndex{request.point_index})});
  return primary.Sequence({.mutation_list = mutation_list});
}

}  // namespace

Result<LogIndex> RunRestorePointStep(const TransactionManager& manager,
                                     const RestorePointRequest& request) {
  ASSIGN_OR_RETURN(const std::string key, backup::MakeRestorePointKey(request.name));
  const std::shared_ptr<PrimaryState> primary = manager.GetPrimaryState();
  if (!primary) return MakeError(StatusCode::kConnectionFailure, "this node is not the primary");
  DecisionGate& gate = primary->decision_gate;
  if (request.step == RestorePointStep::kHold) {
    RETURN_IF_ERROR(CheckPointIsNew(*primary, key, request));
    const MonotonicTime now = GetSystemMonotonicTime();
    RETURN_IF_ERROR(
        gate.BeginHold(request.attempt_id, now, now + std::chrono::milliseconds(request.hold_ms)));
    return LogIndex{};
  }
  if (request.step == RestorePointStep::kRelease) {
    gate.EndHold(request.attempt_id);
    return LogIndex{};
  }
  const Result<LogIndex> index = SequencePointRow(*primary, key, request);
  if (request.step == RestorePointStep::kMark && !gate.EndHold(request.attempt_id)) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the hold ended before the marker was logged");
  }
  RETURN_IF_ERROR(index.GetStatus());
  RETURN_IF_ERROR(primary->WaitForPublication(*index));
  // A restore replays whole entries, and a decision after the hold can join the marker's entry.
  return *index - 1;
}

}  // namespace tallydb
