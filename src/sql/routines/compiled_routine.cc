#include "sql/routines/compiled_routine.h"

namespace tallydb::sql {
namespace {

// The calls that wait for one busy row finish together.
constexpr size_t kMaximumIdleFrameCount = 32;

}  // namespace

CompiledRoutine::CompiledRoutine(const Routine& routine, std::string display_name)
    : display_name_(std::move(display_name)),
      is_sql_routine_(routine.language == RoutineLanguage::kSql),
      is_read_only_(routine.volatility != Volatility::kVolatile) {
  variables_.BeginScope(routine.name);
  variables_.SetPropagatesCollations(routine.PropagatesCollations());
}

VariableIndex CompiledRoutine::AddParameter(const RoutineParameter& parameter, const Type& type,
                                            size_t number) {
  const std::string numbered_name = fmt::format("${}", number);
  const VariableIndex variable = variables_.AddVariable(
      {.name = parameter.name.empty() ? numbered_name : parameter.name,
       .type = type,
       .has_dynamic_type = type.id == TypeId::kRecord && FindFields(type) == nullptr});
  variables_.AddName(numbered_name, variable);
  if (!parameter.name.empty()) variables_.AddName(parameter.name, variable);
  if (parameter.IsInput()) input_variables_.push_back(variable);
  return variable;
}

Status CompiledRoutine::Call(RoutineHost& host, const Invocation& invocation) {
  RETURN_IF_ERROR(CheckStackDepth());
  RETURN_IF_ERROR(host.CheckInterrupts());
  if (idle_frames_.empty()) idle_frames_.push_back(std::make_unique<Frame>(variables_));
  std::unique_ptr<Frame> frame = std::move(idle_frames_.back());
  idle_frames_.pop_back();

  frame->BeginCall(host, {display_name_, is_sql_routine_, is_read_only_,
                          invocation.can_end_transaction, invocation.planned_catalog});
  for (size_t index = 0; index < input_variables_.size(); ++index) {
    const VariableIndex variable = input_variables_[index];
    const Value& argument = invocation.arguments[index];
    frame->SetView(variable, argument);
    if (frame->GetVariable(variable).has_dynamic_type && !argument.IsNull()) {
      frame->SetDynamicType(variable, InferRecordType(argument));
    }
  }
  const Arena::Mark mark = frame->GetArena().GetMark();
  Status status = frame->EndCall(Run(*frame, invocation));
  frame->GetArena().Rewind(mark);

  if (idle_frames_.size() < kMaximumIdleFrameCount) idle_frames_.push_back(std::move(frame));
  return status;
}

}  // namespace tallydb::sql
