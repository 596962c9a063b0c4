#include "sql/executor/writes/transition_tables.h"

#include "sql/executor/execution.h"
#include "sql/parser/parser.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {

namespace {

Status MakeFinishedTriggerError() {
  return MakeUnsupportedError("reading a transition table outside its trigger");
}

class TransitionTableReader final : public RowGenerator {
 public:
  TransitionTableReader(const std::shared_ptr<const TransitionTables>& tables, bool reads_new_rows)
      : tables_(tables), reader_(reads_new_rows ? tables->new_rows : tables->old_rows) {}

  Result<bool> GenerateRow(EvaluationContext& /*context*/, std::span<Value> row) override {
    if (tables_.expired()) return MakeFinishedTriggerError();
    Record record;
    ASSIGN_OR_RETURN(const bool has_row, reader_.ReadNext(record));
    if (has_row) RETURN_IF_ERROR(DecodeRow(record.payload, row).GetStatus());
    return has_row;
  }

 private:
  std::weak_ptr<const TransitionTables> tables_;  // A cursor can outlive the statement.
  RecordStore::Reader reader_;
};

}  // namespace

Result<std::unique_ptr<RowGenerator>> ReadTransitionTable(const TriggerCall* call,
                                                          ObjectId trigger_id,
                                                          bool reads_new_rows) {
  if (call == nullptr || call->trigger->id != trigger_id || !call->transition_tables)
    return MakeFinishedTriggerError();
  return std::make_unique<TransitionTableReader>(call->transition_tables, reads_new_rows);
}

}  // namespace tallydb::sql
