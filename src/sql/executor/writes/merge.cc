#include "sql/executor/operators/operators.h"
#include "sql/executor/writes/lock_rows.h"
#include "sql/executor/writes/user_triggers.h"

namespace tallydb::sql {

namespace {

// Produces one row for each written row.
class Merge final : public BasicOperator<ModifyPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    for (const auto command : {CommandKind::kInsert, CommandKind::kUpdate, CommandKind::kDelete})
      RETURN_IF_ERROR(RunStatementTriggers(command, &UserTriggers::BeginWrite));
    matches_ = nullptr;
    return BasicOperator::Open();
  }

  Result<bool> Next() override {
    for (bool is_written = false; !is_written;) {
      if (matches_ == nullptr) {
        ASSIGN_OR_RETURN(const bool has_source_row, ReadSourceRow());
        if (!has_source_row) return false;
      }
      ASSIGN_OR_RETURN(const bool has_match, matches_->FindCandidate());
      if (!has_match) matches_ = nullptr;
      if (std::exchange(is_source_row_matched_, true) && !has_match) continue;
      ASSIGN_OR_RETURN(const Query* write,
                       has_match ? LockMatchAndSelectWrite() : SelectWrite(/*is_matched=*/false));
      while (write != nullptr) {
        ASSIGN_OR_RETURN(Operator* const writer, execution_.OpenQuery(*write));
        ASSIGN_OR_RETURN(is_written, writer->Next());
        if (is_written || !NeedsKeyLock(*writer)) break;
        ASSIGN_OR_RETURN(const auto outcome, matches_->LockCandidate(RowLockMode::kUpdate));
        if (IsRowUnchanged(outcome)) {
          ASSIGN_OR_RETURN(is_written, ResumeMatchedWrite(*writer));
          break;
        }
        ASSIGN_OR_RETURN(write, SelectWrite(/*is_matched=*/outcome == LockRows::Outcome::kChanged));
      }
    }
    return true;
  }

 private:
  Status RunStatementTriggers(CommandKind command,
                              Status (UserTriggers::*run)(const Modification&)) {
    for (const MergeAction& action : merge_.merge_actions) {
      if (action.write != nullptr && action.write->modification->command == command)
        RETURN_IF_ERROR((execution_.GetUserTriggers().*run)(*action.write->modification));
    }
    return {};
  }

  // A direct lookup always reports kChanged, but above READ COMMITTED a change is an error.
  bool IsRowUnchanged(LockRows::Outcome outcome) const {
    return outcome == LockRows::Outcome::kUnchanged ||
           (outcome == LockRows::Outcome::kChanged &&
            execution_.GetStatement().GetIsolationLevel() != IsolationLevel::kReadCommitted);
  }

  Result<bool> ReadSourceRow() {
    ASSIGN_OR_RETURN(const bool has_row, input_->Next());
    if (!has_row) {
      for (const auto command : {CommandKind::kDelete, CommandKind::kUpdate, CommandKind::kInsert})
        RETURN_IF_ERROR(RunStatementTriggers(command, &UserTriggers::EndWrite));
      return false;
    }
    ASSIGN_OR_RETURN(Operator* const matches, execution_.OpenQuery(*merge_.match_query));
    matches_ = &dynamic_cast<LockRows&>(*matches);
    is_source_row_matched_ = false;
    return true;
  }

  // Returns null if no WHEN clause applies, or if the first one is DO NOTHING.
  Result<const Query*> SelectWrite(bool is_matched) {
    evaluator_.ResetArena(arena_);
    for (const MergeAction& action : merge_.merge_actions) {
      if (action.is_matched != is_matched) continue;
      if (action.condition == nullptr) return action.write;
      ASSIGN_OR_RETURN(const bool is_selected, evaluator_.TestConditions({&action.condition, 1}));
      if (is_selected) return action.write;
    }
    return nullptr;
  }

  // As in PostgreSQL, only a write locks the row, and a concurrent change selects the action again.
  Result<const Query*> LockMatchAndSelectWrite() {
    ASSIGN_OR_RETURN(const Query* write, SelectWrite(/*is_matched=*/true));
    if (write == nullptr) return nullptr;
    return LockMatch(write, write->modification->command == CommandKind::kDelete
                                ? RowLockMode::kUpdate
                                : RowLockMode::kNoKeyUpdate);
  }

  // Returns `write` if the row is unchanged, and otherwise the write for its locked version.
  Result<const Query*> LockMatch(const Query* write, RowLockMode mode) {
    ASSIGN_OR_RETURN(const LockRows::Outcome outcome, matches_->LockCandidate(mode));
    if (outcome == LockRows::Outcome::kUnchanged) return write;
    return SelectWrite(/*is_matched=*/outcome == LockRows::Outcome::kChanged);
  }

  const Modification& merge_ = *node_.query->modification;
  LockRows* matches_ = nullptr;  // Null unless the current source row can have more matches.
  bool is_source_row_matched_ = false;
};

}  // namespace

OperatorPointer CreateMerge(const PlanNode& node, Execution& execution) {
  return std::make_unique<Merge>(node, execution);
}

}  // namespace tallydb::sql
