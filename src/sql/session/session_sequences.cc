#include "sql/session/session_sequences.h"

#include "sql/session/session_context.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/locks/table_locks.h"

namespace tallydb::sql {

Result<const Sequence*> SessionSequences::OpenSequence(Oid sequence_id, PrivilegeSet privileges,
                                                       TableLockMode mode) {
  if (context_.GetTransactionConnection().IsOnPrimary()) {
    RETURN_IF_ERROR(context_.GetStatement().LockTable(sequence_id, mode));
    // As in PostgreSQL, the lock of a sequence function belongs to the top-level transaction.
    if (mode == TableLockMode::kRowExclusive)
      TableLocks::RetainUntilTransactionEnd(
          context_.GetTransactionConnection().GetLocks().GetOwner(), {sequence_id, mode});
    RETURN_IF_ERROR(context_.GetTransactionCatalog().RefreshCatalog());
  }
  const Catalog& catalog = context_.GetCatalog();
  const Relation relation = catalog.FindRelation(sequence_id);
  if (relation.sequence == nullptr) {
    return MakeError(
        relation.Exists() ? StatusCode::kWrongObjectType : StatusCode::kUndefinedTable,
        "\"{}\" is not a sequence",
        context_.FormatObjectName(TypeId::kRegclass, sequence_id, /*catalog=*/nullptr));
  }
  const Sequence& sequence = *relation.sequence;
  if ((catalog.GetPrivileges(context_.GetRoleId(), sequence.access) & privileges) != 0)
    return &sequence;
  if (privileges == 0) return &sequence;
  return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for sequence {}",
                   sequence.name);
}

Result<SessionServices::SequenceState> SessionSequences::ReadSequence(Oid sequence_id,
                                                                      bool accepts_usage) {
  const PrivilegeSet privileges = kPrivilegeSelect | (accepts_usage ? kPrivilegeUsage : 0);
  // As in PostgreSQL, pg_sequence_last_value() waits for ALTER SEQUENCE, and a SELECT does not.
  const TableLockMode mode =
      accepts_usage ? TableLockMode::kRowExclusive : TableLockMode::kAccessShare;
  SequenceAllocator::Position position;
  // A concurrent ALTER SEQUENCE can replace the counter, and delete its row during the read.
  for (ObjectId counter_id = kNoObjectId;;) {
    ASSIGN_OR_RETURN(const Sequence* sequence, OpenSequence(sequence_id, privileges, mode));
    if (std::exchange(counter_id, sequence->counter_id) == sequence->counter_id)
      return SessionServices::SequenceState{position.last_value, position.is_called};
    ASSIGN_OR_RETURN(position, context_.GetTransactionConnection().IsOnPrimary()
                                   ? context_.GetNode().sequence_allocator.GetPosition(
                                         context_.GetTransactionConnection(), *sequence)
                                   : ReadReservedPosition(context_.GetStatement(), *sequence));
  }
}

Status SessionSequences::CheckWritable(Oid sequence_id, std::string_view function_name) const {
  Status status = context_.GetBlock().CheckWritable(function_name);
  if (status.IsOk() || !context_.GetTransactionConnection().IsOnPrimary()) return status;
  const Catalog& catalog = context_.GetCatalog();
  const Sequence* sequence = catalog.FindRelation(sequence_id).sequence;
  return sequence != nullptr && catalog.IsTemporarySchema(sequence->schema_id) ? MakeOkStatus()
                                                                               : status;
}

Result<int64_t> SessionSequences::AdvanceSequence(Oid sequence_id, PrivilegeSet privileges) {
  RETURN_IF_ERROR(CheckWritable(sequence_id, "nextval()"));
  ASSIGN_OR_RETURN(const Sequence* sequence, OpenSequence(sequence_id, privileges));
  ASSIGN_OR_RETURN(const int64_t value, context_.GetNode().sequence_allocator.AllocateValue(
                                            context_.GetTransactionConnection(), *sequence,
                                            &context_.GetStatement().GetWaiter()));
  last_sequence_id_ = sequence_id;
  return current_values_[sequence_id] = value;
}

Result<int64_t> SessionSequences::GetCurrentValue(std::optional<Oid> sequence_id) {
  if (!sequence_id) {
    if (last_sequence_id_) {
      Result<int64_t> value = GetCurrentValue(last_sequence_id_);
      if (value.IsOk() || value.GetStatus().GetCode() != StatusCode::kUndefinedTable) return value;
    }
    return Status(StatusCode::kObjectNotInPrerequisiteState,
                  "lastval is not yet defined in this session");
  }
  ASSIGN_OR_RETURN(const Sequence* sequence,
                   OpenSequence(*sequence_id, kPrivilegeUsage | kPrivilegeSelect));
  const auto entry = current_values_.find(*sequence_id);
  if (entry != current_values_.end()) return entry->second;
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "currval of sequence \"{}\" is not yet defined in this session", sequence->name);
}

Status SessionSequences::SetValue(Oid sequence_id, int64_t value, bool is_called) {
  RETURN_IF_ERROR(CheckWritable(sequence_id, "setval()"));
  ASSIGN_OR_RETURN(const Sequence* sequence, OpenSequence(sequence_id, kPrivilegeUpdate));
  if (value < sequence->minimum_value || value > sequence->maximum_value) {
    return MakeError(StatusCode::kNumericValueOutOfRange,
                     "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                     sequence->name, sequence->minimum_value, sequence->maximum_value);
  }
  RETURN_IF_ERROR(context_.GetNode().sequence_allocator.SetPosition(
      context_.GetTransactionConnection(), *sequence, {value, is_called}));
  if (is_called) current_values_[sequence_id] = value;
  return MakeOkStatus();
}

void SessionSequences::DiscardValues() {
  current_values_.clear();
  last_sequence_id_.reset();
}

}  // namespace tallydb::sql
