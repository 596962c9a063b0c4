#include <absl/functional/function_ref.h>

#include <charconv>
#include <set>

#include "sql/functions/json_builder.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/types/array.h"
#include "sql/types/json.h"
#include "sql/types/strings.h"
#include "sql/types/work_meter.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

constexpr TypeId kTextArray = MakeArrayType(kText);

bool IsContainer(Text json) { return GetJsonKind(json) >= JsonKind::kArray; }
bool IsObject(Text json) { return GetJsonKind(json) == JsonKind::kObject; }

// Appends to a container that lacks its closing bracket.
void AppendMember(const JsonMember& member, std::string& json) {
  if (json.size() > 1) json += ',';
  if (!member.key.empty()) json.append(member.key) += ':';
  json += member.value;
}

// Returns the array subscript in `step`, an integer or its text. A negative one counts from the
// end.
std::optional<int32_t> GetArrayIndex(const Value& step) {
  auto index = static_cast<int32_t>(step.GetInteger());
  if (step.HasBytes()) {
    Text text = step.GetBytes();
    ConsumeWhile(text, kWhitespaceCharacters);
    if (!text.starts_with("+-")) ConsumeCharacter(text, '+');
    const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
    if (error != std::errc() || end != text.end()) return std::nullopt;
  }
  return index;
}

// Returns the value of the last member with the key `step`, or of that array element, as a view
// into the container `json`.
std::optional<Text> FindMember(Text json, const Value& step, Arena& arena) {
  if (!IsObject(json)) {
    std::optional<int64_t> index = GetArrayIndex(step);
    if (!index) return std::nullopt;
    if (*index < 0) *index += static_cast<int64_t>(CountJsonMembers(json));
    for (const JsonMember& member : JsonMemberRange(json)) {
      if ((*index)-- == 0) return member.value;
    }
    return std::nullopt;
  }
  std::optional<Text> value;
  for (const JsonMember& member : JsonMemberRange(json)) {
    if (step.HasBytes() && UnescapeJsonString(member.key, arena) == step.GetBytes())
      value = member.value;
  }
  return value;
}

std::string CopyMembers(Text json, absl::FunctionRef<bool(const JsonMember&)> is_omitted) {
  std::string output(1, json.front());
  for (const JsonMember& member : JsonMemberRange(json)) {
    if (!is_omitted(member)) AppendMember(member, output);
  }
  return output += json.back();
}

// `value` is a result of FindMember.
std::string RemoveMember(Text json, Text value) {
  return CopyMembers(json,
                     [&](const JsonMember& member) { return member.value.data() == value.data(); });
}

std::optional<Text> FollowPath(Text json, Arguments path, Arena& arena) {
  json = TrimWhitespace(json);
  for (const Value& step : path) {
    if (step.IsNull() || !IsContainer(json)) return std::nullopt;
    const std::optional<Text> value = FindMember(json, step, arena);
    if (!value) return std::nullopt;
    json = *value;
  }
  return json;
}

// Returns `json` as `type`. As text, a string loses its quotes and null becomes NULL.
Result<Value> MakeExtractedValue(TypeId type, std::optional<Text> json, Arena& arena) {
  if (!json || (type == kText && GetJsonKind(*json) == JsonKind::kNull)) return Value();
  if (type != kText || GetJsonKind(*json) != JsonKind::kString)
    return Value::MakeBytes(type, *json);
  const Text text = UnescapeJsonString(*json, arena);
  RETURN_IF_ERROR(CheckJsonStringIsText(text));
  return Value::MakeText(text);
}

Result<Text> RequireJsonKind(Text json, JsonKind expected_kind) {
  json = TrimWhitespace(json);
  if (GetJsonKind(json) == expected_kind) return json;
  return MakeError(StatusCode::kInvalidParameterValue, "expected a JSON {} but found a JSON {}",
                   GetJsonKindName(expected_kind), GetJsonKindName(GetJsonKind(json)));
}

// Generates the key of each member if it has one, and its value unless kValueType is kVoid.
template <JsonKind kKind, TypeId kValueType>
GeneratorResult CreateMemberRows(EvaluationContext& context, Arguments arguments) {
  ASSIGN_OR_RETURN(const Text container, RequireJsonKind(arguments[0].GetBytes(), kKind));
  std::string rows;
  for (const JsonMember& member : JsonMemberRange(container)) {
    for (const auto& [type, json] : {std::pair(kText, member.key), {kValueType, member.value}}) {
      if (json.empty() || type == kVoid) continue;
      ASSIGN_OR_RETURN(const Value value, MakeExtractedValue(type, json, *context.arena));
      AppendRowValue(rows, value);
    }
  }
  return std::make_unique<RowList>(std::move(rows));
}

template <TypeId kType, TypeId kResultType>
void RegisterExtraction(FunctionRegistry& registry, const std::string& prefix) {
  const std::string arrow = kResultType == kText ? ">>" : ">";
  const std::string suffix = kResultType == kText ? "_text" : "";
  const auto extract_member = [](EvaluationContext& context, Text json, const Value& step) {
    json = TrimWhitespace(json);
    std::optional<Text> member;
    if (kType == kJsonb && !IsContainer(json) && !step.HasBytes()) {
      if (GetArrayIndex(step) == 0 || GetArrayIndex(step) == -1) member = json;
    } else if (IsObject(json) == step.HasBytes()) {
      member = FollowPath(json, {&step, 1}, *context.arena);
    }
    return MakeExtractedValue(kResultType, member, *context.arena);
  };
  registry.Add<kResultType>("-" + arrow, {kType, kText}, extract_member);
  registry.Add<kResultType>("-" + arrow, {kType, kInt4}, extract_member);
  const auto extract_path = [](EvaluationContext& context, Text json,
                               Arguments path) -> Result<Value> {
    std::vector<Value> steps(path.begin(), path.end());
    if (!path.empty() && IsArrayType(path[0].GetType())) {
      ASSIGN_OR_RETURN(steps, TryGetElements(path[0]));
    }
    return MakeExtractedValue(kResultType, FollowPath(json, steps, *context.arena), *context.arena);
  };
  registry.Add<kResultType>("#" + arrow, {kType, kTextArray}, extract_path);
  registry.Add<kResultType>(prefix + "_extract_path" + suffix, {kType, kText}, extract_path)
      .MarkVariadic();
  registry.AddSetReturning(prefix + "_array_elements" + suffix, {kType}, kResultType,
                           CreateMemberRows<JsonKind::kArray, kResultType>,
                           {{"value", kResultType}});
  registry.AddSetReturning(prefix + "_each" + suffix, {kType}, kRecord,
                           CreateMemberRows<JsonKind::kObject, kResultType>,
                           {{"key", kText}, {"value", kResultType}});
}

template <TypeId kType, bool kIsObject>
Status CallBuild(EvaluationContext& context, Arguments arguments, Value& result) {
  if (kIsObject && arguments.size() % 2 != 0) {
    return {StatusCode::kInvalidParameterValue, "argument list must have even number of elements"};
  }
  std::string json = kIsObject ? "{" : "[";
  for (size_t index = 0; index < arguments.size(); index += kIsObject ? 2 : 1) {
    if (index > 0) json += ", ";
    RETURN_IF_ERROR(kIsObject
                        ? AppendJsonPair(context, arguments[index], arguments[index + 1], json)
                        : AppendJsonValue(context, arguments[index], json));
  }
  return StoreJson(context, kType, json += kIsObject ? '}' : ']', result);
}

template <TypeId kType>
void RegisterCommonFunctions(FunctionRegistry& registry, const std::string& prefix) {
  RegisterExtraction<kType, kType>(registry, prefix);
  RegisterExtraction<kType, kText>(registry, prefix);
  registry.Add<kText>(prefix + "_typeof", {kType},
                      [](Text json) { return GetJsonKindName(GetJsonKind(TrimWhitespace(json))); });
  registry.Add<kInt4>(prefix + "_array_length", {kType}, [](Text json) -> Result<size_t> {
    ASSIGN_OR_RETURN(const Text array, RequireJsonKind(json, JsonKind::kArray));
    return CountJsonMembers(array);
  });
  registry.AddSetReturning(prefix + "_object_keys", {kType}, kText,
                           CreateMemberRows<JsonKind::kObject, kVoid>);
  for (const auto& [suffix, build] : {std::pair("_build_object", &CallBuild<kType, true>),
                                      std::pair("_build_array", &CallBuild<kType, false>)}) {
    registry.AddScalar(prefix + suffix, {}, kType, build);
    registry.AddScalar(prefix + suffix, {kAny}, kType, build)
        .MarkStable()
        .MarkVariadic()
        .AcceptNulls();
  }
  registry
      .Add<kType>("to_" + prefix, {kAny},
                  [](EvaluationContext& context, const Value& value, Value& result) {
                    std::string json;
                    RETURN_IF_ERROR(AppendJsonValue(context, value, json));
                    return StoreJson(context, kType, json, result);
                  })
      .MarkStable();
}

Result<bool> ContainsNested(Text json, Text probe, WorkMeter& meter) {
  RETURN_IF_ERROR(meter.AddSteps(json.size() + probe.size()));
  if (GetJsonKind(json) != GetJsonKind(probe)) return false;
  if (GetJsonKind(json) == JsonKind::kNumber)
    return TrimJsonNumbers(json) == TrimJsonNumbers(probe);
  if (!IsContainer(json)) return json == probe;
  // jsonb stores its keys in the order of GetJsonKeyRank, so one pass finds all of an object.
  const bool is_object = IsObject(json);
  Arena arena;
  JsonMemberReader reader(json);
  for (JsonMember expected : JsonMemberRange(probe)) {
    if (is_object) {
      expected.key = UnescapeJsonString(expected.key, arena);
    } else {
      reader = JsonMemberReader(json);
    }
    bool is_contained = false;
    for (JsonMember member; !is_contained && reader.ReadNext(member);) {
      if (is_object) {
        RETURN_IF_ERROR(meter.AddSteps(member.key.size()));
        member.key = UnescapeJsonString(member.key, arena);
        if (GetJsonKeyRank(member) > GetJsonKeyRank(expected)) return false;
        if (member.key != expected.key) continue;
      }
      ASSIGN_OR_RETURN(is_contained, ContainsNested(member.value, expected.value, meter));
    }
    if (!is_contained) return false;
  }
  return true;
}

// Only at the top level does an array contain a bare scalar.
Result<bool> ContainsJson(const EvaluationContext& context, Text json, Text probe) {
  WorkMeter meter(context);
  if (GetJsonKind(json) != JsonKind::kArray || IsContainer(probe))
    return ContainsNested(json, probe, meter);
  return ContainsNested(json, fmt::format("[{}]", probe), meter);
}

// Returns the key of `member`, or the contents of an array element that is a string.
std::optional<Text> FindMemberName(const JsonMember& member, Arena& arena) {
  const Text json = member.key.empty() ? member.value : member.key;
  if (GetJsonKind(json) != JsonKind::kString) return std::nullopt;
  return UnescapeJsonString(json, arena);
}

// Returns `names` itself or its elements, without NULL.
std::set<Text> ListNames(const Value& names) {
  if (!IsArrayType(names.GetType())) return {names.GetBytes()};
  std::set<Text> list;
  for (const Value& name : ElementRange(names)) {
    if (!name.IsNull()) list.insert(name.GetBytes());
  }
  return list;
}

template <bool kRequiresAll>
Status CallHasNames(EvaluationContext& context, Arguments arguments, Value& result) {
  std::set<Text> missing_names = ListNames(arguments[1]);
  size_t match_count = 0;
  const auto match_name = [&](const JsonMember& member) {
    if (const auto name = FindMemberName(member, *context.arena))
      match_count += missing_names.erase(*name);
  };
  if (const Text json = arguments[0].GetBytes(); IsContainer(json)) {
    for (const JsonMember& member : JsonMemberRange(json)) match_name(member);
  } else {
    match_name({.value = json});
  }
  result = Value::MakeBool(kRequiresAll ? missing_names.empty() : match_count > 0);
  return MakeOkStatus();
}

Status CallConcatenate(EvaluationContext& context, Arguments arguments, Value& result) {
  const bool is_object = IsObject(arguments[0].GetBytes()) && IsObject(arguments[1].GetBytes());
  std::string output = is_object ? "{" : "[";
  for (const Value& argument : arguments) {
    const Text json = argument.GetBytes();
    // Anything but an array counts as an array of itself, unless two objects are merged.
    const bool has_members = is_object || GetJsonKind(json) == JsonKind::kArray;
    const Text members = has_members ? json.substr(1, json.size() - 2) : json;
    if (!members.empty()) AppendMember({.value = members}, output);
  }
  return StoreJson(context, kJsonb, output += is_object ? '}' : ']', result);
}

Status CheckIsContainer(Text json) {
  if (IsContainer(json)) return MakeOkStatus();
  return {StatusCode::kInvalidParameterValue, "cannot modify a JSON scalar"};
}

enum class JsonInsertion : uint8_t { kNone, kBefore, kAfter };

// Replaces the value at the non-empty `path`, or deletes it if there is no `replacement`.
Result<std::string> EditPath(Text json, Arguments path, std::optional<Text> replacement,
                             bool creates_missing, JsonInsertion insertion, Arena& arena) {
  if (path[0].IsNull()) return Status(StatusCode::kNullValueNotAllowed, "path element is null");
  if (!IsContainer(json)) return std::string(json);
  const bool is_object = IsObject(json);
  const std::optional<int32_t> index = GetArrayIndex(path[0]);
  if (!is_object && !index) {
    return MakeError(StatusCode::kInvalidTextRepresentation,
                     "path element is not an integer: \"{}\"", path[0].GetBytes());
  }
  const std::optional<Text> value = FindMember(json, path[0], arena);
  if (!value) {
    if (path.size() > 1 || !creates_missing) return std::string(json);
    std::string key;
    if (is_object) AppendJsonString(path[0].GetBytes(), key);
    const JsonMember old_members{.value = json.substr(1, json.size() - 2)};
    const bool is_prepended = !is_object && *index < 0;
    std::string output(1, json.front());
    if (!is_prepended) output += old_members.value;
    AppendMember({key, *replacement}, output);
    if (is_prepended && !old_members.value.empty()) AppendMember(old_members, output);
    return output += json.back();
  }
  std::string new_value;
  if (path.size() > 1) {
    ASSIGN_OR_RETURN(new_value, EditPath(*value, path.subspan(1), replacement, creates_missing,
                                         insertion, arena));
  } else if (!replacement) {
    return RemoveMember(json, *value);
  } else if (insertion == JsonInsertion::kNone) {
    new_value = *replacement;
  } else if (is_object) {
    return Status(StatusCode::kInvalidParameterValue, "cannot replace existing key");
  } else {
    new_value = insertion == JsonInsertion::kAfter ? fmt::format("{},{}", *value, *replacement)
                                                   : fmt::format("{},{}", *replacement, *value);
  }
  return fmt::format("{}{}{}", Text(json.begin(), value->begin()), new_value,
                     Text(value->end(), json.end()));
}

// Implements #- (two arguments) and jsonb_set, or else jsonb_insert.
template <bool kInserts = false>
Status CallEditPath(EvaluationContext& context, Arguments arguments, Value& result) {
  const Text json = arguments[0].GetBytes();
  RETURN_IF_ERROR(CheckIsContainer(json));
  ASSIGN_OR_RETURN(const std::vector<Value> path, TryGetElements(arguments[1]));
  const bool is_set = arguments.size() > 2;
  const bool creates_missing =
      is_set && (kInserts || arguments.size() == 3 || arguments[3].GetBool());
  const JsonInsertion insertion = !kInserts ? JsonInsertion::kNone
                                  : arguments.size() == 4 && arguments[3].GetBool()
                                      ? JsonInsertion::kAfter
                                      : JsonInsertion::kBefore;
  result = arguments[0];
  if (path.empty() || ((json == "[]" || json == "{}") && !creates_missing)) return MakeOkStatus();
  ASSIGN_OR_RETURN(
      const std::string edited,
      EditPath(json, path, is_set ? std::optional(arguments[2].GetBytes()) : std::nullopt,
               creates_missing, insertion, *context.arena));
  return StoreJson(context, kJsonb, edited, result);
}

Status CallDelete(EvaluationContext& context, Arguments arguments, Value& result) {
  const Text json = arguments[0].GetBytes();
  RETURN_IF_ERROR(CheckIsContainer(json));
  if (arguments[1].HasBytes()) {
    const std::set<Text> names = ListNames(arguments[1]);
    const auto has_listed_name = [&](const JsonMember& member) {
      const std::optional<Text> name = FindMemberName(member, *context.arena);
      return name && names.contains(*name);
    };
    return StoreJson(context, kJsonb, CopyMembers(json, has_listed_name), result);
  }
  if (IsObject(json))
    return {StatusCode::kInvalidParameterValue, "cannot delete from object using integer index"};
  const std::optional<Text> value = FindMember(json, arguments[1], *context.arena);
  return StoreJson(context, kJsonb, value ? RemoveMember(json, *value) : std::string(json), result);
}

// The result has no white space, and minimal escapes.
void AppendWithoutNulls(Text json, Arena& arena, std::string& output) {
  if (GetJsonKind(json) == JsonKind::kString)
    return AppendJsonString(UnescapeJsonString(json, arena), output);
  output += IsContainer(json) ? json.substr(0, 1) : json;
  if (!IsContainer(json)) return;
  for (const char* separator = ""; const JsonMember& member : JsonMemberRange(json)) {
    if (!member.key.empty() && member.value == "null") continue;
    output += std::exchange(separator, ",");
    if (!member.key.empty()) {
      AppendWithoutNulls(member.key, arena, output);
      output += ':';
    }
    AppendWithoutNulls(member.value, arena, output);
  }
  output += json.back();
}

Status CallStripNulls(EvaluationContext& context, Arguments arguments, Value& result) {
  std::string text;
  AppendWithoutNulls(TrimWhitespace(arguments[0].GetBytes()), *context.arena, text);
  return StoreJson(context, arguments[0].GetType(), text, result);
}

Status AppendIndentedJson(Text json, const std::string& line_prefix, std::string& output) {
  output += IsContainer(json) ? json.substr(0, 1) : json;
  if (!IsContainer(json)) return CheckValueSize(output.size());
  const std::string member_prefix = line_prefix + "    ";
  for (const char* separator = ""; const JsonMember& member : JsonMemberRange(json)) {
    output += std::exchange(separator, ",") + member_prefix;
    if (!member.key.empty()) output.append(member.key).append(": ");
    RETURN_IF_ERROR(AppendIndentedJson(member.value, member_prefix, output));
  }
  output += line_prefix + json.back();
  return CheckValueSize(output.size());
}

// Takes one array of alternating keys and values, or one array of each.
template <TypeId kType>
Status BuildObjectFromArrays(EvaluationContext& context, Arguments arguments, Value& result) {
  ASSIGN_OR_RETURN(const std::vector<Value> keys, TryGetElements(arguments[0]));
  ASSIGN_OR_RETURN(const std::vector<Value> values, TryGetElements(arguments.back()));
  const size_t step = arguments.size() == 1 ? 2 : 1;
  if (keys.size() != values.size() || keys.size() % step != 0)
    return {StatusCode::kArraySubscriptError, "the numbers of keys and values differ"};
  std::string text = "{";
  for (size_t i = 0; i < keys.size(); i += step) {
    if (keys[i].IsNull())
      return {StatusCode::kNullValueNotAllowed, "null value not allowed for object key"};
    RETURN_IF_ERROR(
        AppendJsonPair(context, keys[i], values[i + step - 1], text += i > 0 ? ", " : ""));
  }
  return StoreJson(context, kType, text + "}", result);
}

}  // namespace

void RegisterJsonFunctions(FunctionRegistry& registry) {
  RegisterCommonFunctions<kJson>(registry, "json");
  RegisterCommonFunctions<kJsonb>(registry, "jsonb");
  registry.Add<kBool>("@>", {kJsonb, kJsonb},
                      [](EvaluationContext& context, Text left, Text right) {
                        return ContainsJson(context, left, right);
                      });
  registry.Add<kBool>("<@", {kJsonb, kJsonb},
                      [](EvaluationContext& context, Text left, Text right) {
                        return ContainsJson(context, right, left);
                      });
  registry.AddScalar("?", {kJsonb, kText}, kBool, CallHasNames<false>);
  registry.AddAlias("jsonb_exists", "?");
  registry.AddScalar("?|", {kJsonb, kTextArray}, kBool, CallHasNames<false>);
  registry.AddScalar("?&", {kJsonb, kTextArray}, kBool, CallHasNames<true>);
  registry.AddAlias("jsonb_exists_any", "?|");
  registry.AddAlias("jsonb_exists_all", "?&");
  registry.AddScalar("||", {kJsonb, kJsonb}, kJsonb, CallConcatenate);
  for (const TypeId type : {kText, kTextArray, kInt4}) {
    registry.AddScalar("-", {kJsonb, type}, kJsonb, CallDelete);
  }
  registry.AddScalar("#-", {kJsonb, kTextArray}, kJsonb, CallEditPath<>);
  registry.AddScalar("jsonb_set", {kJsonb, kTextArray, kJsonb}, kJsonb, CallEditPath<>);
  registry.AddScalar("jsonb_set", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb, CallEditPath<>);
  registry.AddScalar("jsonb_insert", {kJsonb, kTextArray, kJsonb}, kJsonb, CallEditPath<true>);
  registry.AddScalar("jsonb_insert", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb,
                     CallEditPath<true>);
  for (const TypeId type : {kJson, kJsonb}) {
    const ScalarFunction build =
        type == kJson ? BuildObjectFromArrays<kJson> : BuildObjectFromArrays<kJsonb>;
    registry.AddScalar(FormatType(type) + "_object", {kTextArray}, type, build);
    registry.AddScalar(FormatType(type) + "_object", {kTextArray, kTextArray}, type, build);
    registry.AddScalar(FormatType(type) + "_strip_nulls", {type}, type, CallStripNulls);
  }
  registry.AddScalar("jsonb_concat", {kJsonb, kJsonb}, kJsonb, CallConcatenate);
  registry.Add<kText>("jsonb_pretty", {kJsonb}, [](Text json) -> Result<std::string> {
    std::string text;
    RETURN_IF_ERROR(AppendIndentedJson(json, "\n", text));
    return text;
  });
}

}  // namespace tallydb::sql
