#include "sql/routines/frame.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <utility>

#include "sql/types/array.h"
#include "sql/types/errors.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Deep recursion would otherwise repeat the text of a statement hundreds of times.
constexpr size_t kMaximumContextSizeBytes = 16 << 10;
constexpr size_t kMaximumIdleFrameSizeBytes = 8 << 10;

void AppendContextLine(std::string_view line, std::string& context) {
  if (context.size() >= kMaximumContextSizeBytes) return;
  if (!context.empty()) context += '\n';
  context += line;
}

// True if each position that both versions have means the same in them, as after RENAME COLUMN.
bool KeepsFieldPositions(std::span<const Field> old_fields, std::span<const Field> new_fields) {
  for (size_t index = 0; index < old_fields.size(); ++index) {
    const auto field = std::ranges::find(new_fields, old_fields[index].name, &Field::name);
    if ((field != new_fields.end() && std::cmp_not_equal(field - new_fields.begin(), index)) ||
        (index < new_fields.size() && new_fields[index].type != old_fields[index].type))
      return false;
  }
  return true;
}

}  // namespace

std::span<const Value> CopyRow(std::span<const Value> row, Arena& arena) {
  const std::span<Value> copy = arena.AllocateArray<Value>(row.size());
  std::ranges::transform(row, copy.begin(),
                         [&](const Value& value) { return value.CopyTo(arena); });
  return copy;
}

Frame::Frame(const VariableTable& variables)
    : variables_(variables),
      values_(variables.GetVariableCount()),
      slots_(variables.GetVariableCount()),
      plans_(variables.GetQueryCount()) {
  arena_.AllocateBytes(1);  // With a first block, rewinding to any later mark frees none.
}

void Frame::BeginCall(RoutineHost& host, const Options& options) {
  host_ = &host;
  caller_ = host.ExchangeInnermostFrame(this);
  options_ = options;
  location_ = {};
  row_count_ = 0;
  for (size_t index = 0; index < values_.size(); ++index) {
    ResetVariable(static_cast<VariableIndex>(index));
  }
}

Status Frame::EndCall(Status status) {
  host_->ExchangeInnermostFrame(caller_);
  if (buffer_size_bytes_ > kMaximumIdleFrameSizeBytes) {
    for (Slot& slot : slots_) std::string().swap(slot.buffer);
    buffer_size_bytes_ = 0;
    buffer_charge_ = {};
  }
  if (!status.IsOk()) AppendLocation(location_, status.GetMutableFields().context);
  return status;
}

void Frame::AppendLocation(const Location& location, std::string& context) const {
  if (options_.routine_name.empty()) return;
  std::string line = options_.is_sql_routine
                         ? fmt::format("SQL function \"{}\"", options_.routine_name)
                         : fmt::format("PL/pgSQL function {}", options_.routine_name);
  if (location.number != 0 && options_.is_sql_routine) {
    line += fmt::format(" statement {}", location.number);
  } else if (!location.statement_name.empty()) {
    line += fmt::format(" line {} at {}", location.number, location.statement_name);
  } else if (location.number != 0) {
    line += fmt::format(" line {} during statement block local variable initialization",
                        location.number);
  }
  AppendContextLine(line, context);
}

void Frame::AppendCallStack(const Location& location, std::string& context) const {
  AppendLocation(location, context);
  for (const Frame* frame = caller_; frame != nullptr && context.size() < kMaximumContextSizeBytes;
       frame = frame->caller_) {
    if (frame->running_query_ != nullptr && !frame->options_.is_sql_routine) {
      AppendContextLine(frame->running_query_->Describe(), context);
    }
    frame->AppendLocation(frame->location_, context);
  }
}

Status Frame::AddQueryContext(const EmbeddedQuery& query, Status status) const {
  if (!status.IsOk() && !options_.is_sql_routine &&
      status.GetFields().internal_query != query.tree->GetText()) {
    ErrorFields& fields = status.GetMutableFields();
    if (fields.internal_query.empty()) fields.position = 0;
    AppendContextLine(query.Describe(), fields.context);
  }
  return status;
}

void Frame::SetDynamicType(VariableIndex index, const Type& type) {
  Slot& slot = slots_[index];
  slot.has_dynamic_type = true;
  slot.dynamic_type = type;  // Assigning the same descriptor changes no reference count.
}

Result<std::optional<Type>> Frame::SelectAssignedVersion(VariableIndex index,
                                                         const Type& source) const {
  const Type& declared = GetVariable(index).type;
  std::optional<Type> current = FindOtherVersion(*host_->GetCatalog(), declared);
  if (!current || GetElementType(declared.id) != TypeId::kRecord) return current;
  const auto get_fields = [](const Type& type) { return FindFields(GetElementType(type)); };
  const std::vector<Field>& declared_fields = *get_fields(declared);
  const std::vector<Field>& current_fields = *get_fields(*current);
  if (declared_fields == current_fields) return current;
  // Rows are assigned by position, and those of a cursor or a variable can precede the DDL. Such a
  // row keeps its fields, because NULL in an added one would replace the default of its column.
  const std::vector<Field>* fields = get_fields(source);
  if (fields != nullptr) {
    for (const Type& version : {*current, GetType(index), declared}) {
      if (*fields == *get_fields(version)) return std::optional(version);
    }
    if (GetTypeOid(source) == GetTypeOid(declared)) return std::optional(source);
  }
  if (std::ranges::equal(declared_fields, current_fields, {}, &Field::name, &Field::name))
    return current;
  if (KeepsFieldPositions(declared_fields, current_fields))
    return fields != nullptr && fields->size() > declared_fields.size() ? current : std::nullopt;
  if (GetElementType(source.id) != TypeId::kRecord) return current;
  return MakeChangedTypeError(declared);
}

Status Frame::RefreshVariableType(VariableIndex index, std::string_view field_name,
                                  const Type& source) {
  if (GetVariable(index).has_dynamic_type) return {};
  const Type& type = GetType(index);
  const std::optional<Type> current = FindOtherVersion(*host_->GetCatalog(), type);
  if (!current) return {};
  const std::vector<Field>* fields = FindFields(GetElementType(type));
  const std::vector<Field>* current_fields = FindFields(GetElementType(*current));
  // The variable keeps its fields unless the assigned part needs the current ones.
  if (fields != nullptr && *fields != *current_fields) {
    if (field_name.empty()) {
      const std::vector<Field>* source_fields = FindFields(source);
      if (KeepsFieldPositions(*fields, *current_fields) &&
          (source_fields == nullptr ||
           (*source_fields != *current_fields && source_fields->size() <= fields->size())))
        return {};
    } else if (const auto field = std::ranges::find(*fields, field_name, &Field::name);
               field != fields->end()) {
      const auto current_field = std::ranges::find(*current_fields, field_name, &Field::name);
      if (current_field == current_fields->end() ||
          (current_field->type == field->type &&
           (!values_[index].IsNull() || IsCompatibleVersion(type, *current))))
        return {};
    }
  }
  ASSIGN_OR_RETURN(const Value value,
                   ConvertToVersion(values_[index], GetType(index), *current, arena_));
  RETURN_IF_ERROR(Store(index, value));
  SetDynamicType(index, *current);
  return {};
}

Status Frame::Assign(VariableIndex index, const TypedValue& input) {
  const Variable& variable = GetVariable(index);
  if (!variable.has_dynamic_type) {
    std::optional<Type> version;
    if (IsUserDefinedType(variable.type)) {
      ASSIGN_OR_RETURN(version, SelectAssignedVersion(index, *input.type));
    }
    ASSIGN_OR_RETURN(const Value value, Convert(input, version ? *version : variable.type));
    RETURN_IF_ERROR(Store(index, value));
    slots_[index].has_dynamic_type = false;
    if (version) SetDynamicType(index, *version);
    return {};
  }
  if (variable.IsRow() && input.type->id != TypeId::kRecord && !input.value.IsNull()) {
    return MakeUnsupportedError("assigning a non-composite value to a record variable");
  }
  RETURN_IF_ERROR(Store(index, input.value));
  if (!variable.IsRow() || FindFields(*input.type) != nullptr) {
    SetDynamicType(index, *input.type);
  } else if (input.value.IsNull()) {
    ResetVariable(index);
  } else {
    SetDynamicType(index, InferRecordType(values_[index]));
  }
  return {};
}

Status Frame::Store(VariableIndex index, const Value& value) {
  if (!value.HasBytes()) {
    if (value.IsNull() && GetVariable(index).is_not_null) {
      return MakeError(StatusCode::kNullValueNotAllowed,
                       "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                       GetVariable(index).name);
    }
    values_[index] = value;
    return {};
  }
  std::string& buffer = slots_[index].buffer;
  const std::string_view bytes = value.GetBytes();
  const size_t old_capacity = buffer.capacity();
  if (bytes.size() > old_capacity) {
    RETURN_IF_ERROR(buffer_charge_.GrowTo(buffer_size_bytes_ + bytes.size()));
  }
  buffer.assign(bytes.data(), bytes.size());
  buffer_size_bytes_ += buffer.capacity() - old_capacity;
  values_[index] = Value::MakeBytes(value.GetType(), buffer);
  return {};
}

Status Frame::AppendToVariable(VariableIndex index, const Value& suffix) {
  const TypeId type = values_[index].GetType();
  if (!IsArrayType(type) && suffix.IsNull()) return Store(index, suffix);
  std::string& buffer = slots_[index].buffer;
  const size_t old_capacity = buffer.capacity();
  RETURN_IF_ERROR(
      CheckValueSize(buffer.size() + (suffix.HasBytes() ? suffix.GetBytes().size() : 0)));
  if (IsArrayType(type)) {
    RETURN_IF_ERROR(CheckElementLimits({&suffix, 1}));
    AppendRowValue(buffer, suffix.CopyTo(arena_));  // It can be an element of this variable.
  } else {
    buffer += suffix.GetBytes();
  }
  values_[index] = Value::MakeBytes(type, buffer);
  buffer_size_bytes_ += buffer.capacity() - old_capacity;
  return buffer_charge_.GrowTo(buffer_size_bytes_);
}

std::string Frame::FormatUsedVariables(const EmbeddedQuery& query) const {
  if (plans_[query.index] == nullptr) return {};
  std::vector<VariableIndex> indexes = plans_[query.index]->used_variables;
  std::ranges::sort(indexes);
  std::vector<std::string> items;
  for (const VariableIndex index : indexes) {
    const std::string text = DescribeValue(values_[index], *host_->GetEnvironment().evaluation);
    items.push_back(fmt::format(
        "{} = {}", GetVariable(index).name,
        values_[index].IsNull() ? "NULL" : "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'"));
  }
  return fmt::to_string(fmt::join(items, ", "));
}

}  // namespace tallydb::sql
