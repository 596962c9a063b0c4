#include "commit/pipeline/engine_preparer.h"

namespace tallydb {

EnginePreparer::EnginePreparer(NodeContext& context, Engine& engine,
                               PreparedGroups& prepared_groups,
                               std::function<void(LogEntry)> append_entry,
                               FailureHandler handle_failure)
    : context_(context),
      engine_(engine),
      prepared_groups_(prepared_groups),
      append_entry_(std::move(append_entry)),
      handle_failure_(std::move(handle_failure)),
      executor_(std::make_shared<StoppableExecutor>(
          context.environment.executor_factory.CreateStageExecutor("prepare"))),
      wake_function_(std::make_shared<std::function<void()>>(
          [this, executor = executor_] { executor->Post([this] { PrepareNextEntry(); }); })) {}

void EnginePreparer::PrepareNextEntry() {
  std::optional<LogEntry> entry = context_.sequencer.TakeEntry();
  if (!entry) return;
  Status status = context_.prepare_timer.MeasureStep([&] { return PrepareEntry(*entry); });
  if (!status.IsOk()) return handle_failure_(std::move(status));
  append_entry_(*std::move(entry));
  context_.sequencer.FinishEntry();
}

Status EnginePreparer::PrepareEntry(const LogEntry& entry) {
  const std::optional<GroupRecord> first_record = ReadFirstRecord(entry);
  if (first_record && first_record->BypassesEnginePrepare()) return MakeOkStatus();

  batch_.Clear();
  RETURN_IF_ERROR(batch_.AddEntry(entry));
  const std::span<const Mutation> mutations = batch_.Coalesce();
  PreparedGroup group{.effects = batch_.GetEffects(), .mutation_count = mutations.size()};
  const size_t branch_count = mutations.empty() ? 0 : context_.GetPartCount(mutations.size());
  for (uint32_t number = 0; number < branch_count; ++number) {
    group.branches.push_back({entry.GetPosition(), number});
    RETURN_IF_ERROR(
        engine_.Prepare(group.branches.back(), GetPart(mutations, number, branch_count)));
  }
  if (context_.options.sync_engine_prepare) RETURN_IF_ERROR(engine_.SyncPrepared());
  prepared_groups_.Add(entry.GetPosition(), std::move(group));
  return MakeOkStatus();
}

}  // namespace tallydb
