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
using Members = std::vector<JsonMember>;

constexpr TypeId kTextArray = MakeArrayType(kText);

bool IsContainer(Text json) { return GetJsonKind(json) >= JsonKind::kArray; }
bool IsObject(Text json) { return GetJsonKind(json) == JsonKind::kObject; }

// A scalar counts as an array of itself.
Members GetMembers(Text json) {
  return IsContainer(json) ? SplitJsonContainer(json) : Members{{.value = json}};
}

std::string JoinMembers(const Members& members, bool is_object) {
  std::string json = is_object ? "{" : "[";
  for (const JsonMember& member : members) {
    if (json.size() > 1) json += ',';
    if (is_object) json.append(member.key) += ':';
    json += member.value;
  }
  return json += is_object ? '}' : ']';
}

// Returns the 0-based position that `step`, an integer or its text, names in an array. A negative
// step counts from the end. The position can be out of bounds.
std::optional<int64_t> GetArrayIndex(const Value& step, int64_t element_count) {
  auto index = static_cast<int32_t>(step.GetInteger());
  if (step.HasBytes()) {
    Text text = step.GetBytes();
    ConsumeWhile(text, kWhitespaceCharacters);
    if (!text.starts_with("+-")) ConsumeCharacter(text, '+');
    const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
    if (error != std::errc() || end != text.end()) return std::nullopt;
  }
  return index < 0 ? index + element_count : index;
}

// Returns the index in `members` of the last member with the key `step`, or of that array element.
std::optional<size_t> FindMember(const Members& members, bool is_object, const Value& step,
                                 Arena& arena) {
  if (!is_object) {
    const std::optional<int64_t> index = GetArrayIndex(step, std::ssize(members));
    if (index && *index >= 0 && *index < std::ssize(members)) return *index;
    return std::nullopt;
  }
  for (size_t index = members.size(); step.HasBytes() && index-- > 0;) {
    if (UnescapeJsonString(members[index].key, arena) == step.GetBytes()) return index;
  }
  return std::nullopt;
}

std::optional<Text> FollowPath(Text json, Arguments path, Arena& arena) {
  json = TrimWhitespace(json);
  for (const Value& step : path) {
    if (step.IsNull() || !IsContainer(json)) return std::nullopt;
    const Members members = SplitJsonContainer(json);
    const std::optional<size_t> index = FindMember(members, IsObject(json), step, arena);
    if (!index) return std::nullopt;
    json = members[*index].value;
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

Result<Members> SplitExpected(Text json, JsonKind expected_kind) {
  json = TrimWhitespace(json);
  if (GetJsonKind(json) == expected_kind) return SplitJsonContainer(json);
  return MakeError(StatusCode::kInvalidParameterValue, "expected a JSON {} but found a JSON {}",
                   GetJsonKindName(expected_kind), GetJsonKindName(GetJsonKind(json)));
}

// Generates the key of each member if it has one, and its value unless kValueType is kVoid.
template <JsonKind kKind, TypeId kValueType>
GeneratorResult CreateMemberRows(EvaluationContext& context, Arguments arguments) {
  ASSIGN_OR_RETURN(const Members members, SplitExpected(arguments[0].GetBytes(), kKind));
  std::string rows;
  for (const JsonMember& member : members) {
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
      if (GetArrayIndex(step, 1) == 0) member = json;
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
    ASSIGN_OR_RETURN(const Members members, SplitExpected(json, JsonKind::kArray));
    return members.size();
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
  // jsonb stores its keys in the order of GetJsonKeyRank. Those of an array are all empty.
  Arena arena;
  Members members = SplitJsonContainer(json);
  Members expected_members = SplitJsonContainer(probe);
  for (Members* const list : {&members, &expected_members}) {
    for (JsonMember& member : *list) {
      if (member.key.empty()) break;
      RETURN_IF_ERROR(meter.AddSteps(member.key.size()));
      member.key = UnescapeJsonString(member.key, arena);
    }
  }
  for (const JsonMember& expected : expected_members) {
    bool is_contained = false;
    for (const JsonMember& member :
         std::ranges::equal_range(members, GetJsonKeyRank(expected), {}, GetJsonKeyRank)) {
      ASSIGN_OR_RETURN(is_contained, ContainsNested(member.value, expected.value, meter));
      if (is_contained) break;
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
  for (const JsonMember& member : GetMembers(arguments[0].GetBytes())) {
    if (const auto name = FindMemberName(member, *context.arena))
      match_count += missing_names.erase(*name);
  }
  result = Value::MakeBool(kRequiresAll ? missing_names.empty() : match_count > 0);
  return MakeOkStatus();
}

Status CallConcatenate(EvaluationContext& context, Arguments arguments, Value& result) {
  const bool is_object = IsObject(arguments[0].GetBytes()) && IsObject(arguments[1].GetBytes());
  Members members;
  for (const Value& argument : arguments) {
    const Text json = argument.GetBytes();
    std::ranges::copy(IsObject(json) && !is_object ? Members{{.value = json}} : GetMembers(json),
                      std::back_inserter(members));
  }
  return StoreJson(context, kJsonb, JoinMembers(members, is_object), result);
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
  Members members = SplitJsonContainer(json);
  const std::optional<int64_t> position = GetArrayIndex(path[0], std::ssize(members));
  if (!is_object && !position) {
    return MakeError(StatusCode::kInvalidTextRepresentation,
                     "path element is not an integer: \"{}\"", path[0].GetBytes());
  }
  const std::optional<size_t> index = FindMember(members, is_object, path[0], arena);
  std::string new_text;
  if (index && path.size() > 1) {
    ASSIGN_OR_RETURN(new_text, EditPath(members[*index].value, path.subspan(1), replacement,
                                        creates_missing, insertion, arena));
    members[*index].value = new_text;
  } else if (index && replacement && insertion != JsonInsertion::kNone) {
    if (is_object) return Status(StatusCode::kInvalidParameterValue, "cannot replace existing key");
    members.insert(members.begin() + static_cast<ptrdiff_t>(*index) +
                       (insertion == JsonInsertion::kAfter ? 1 : 0),
                   {"", *replacement});
  } else if (index && replacement) {
    members[*index].value = *replacement;
  } else if (index) {
    members.erase(members.begin() + static_cast<ptrdiff_t>(*index));
  } else if (path.size() == 1 && creates_missing) {
    if (is_object) AppendJsonString(path[0].GetBytes(), new_text);
    members.insert(!is_object && *position < 0 ? members.begin() : members.end(),
                   {new_text, *replacement});
  }
  return JoinMembers(members, is_object);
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
  if (path.empty() || (SplitJsonContainer(json).empty() && !creates_missing)) return MakeOkStatus();
  ASSIGN_OR_RETURN(
      const std::string edited,
      EditPath(json, path, is_set ? std::optional(arguments[2].GetBytes()) : std::nullopt,
               creates_missing, insertion, *context.arena));
  return StoreJson(context, kJsonb, edited, result);
}

Status CallDelete(EvaluationContext& context, Arguments arguments, Value& result) {
  const Text json = arguments[0].GetBytes();
  RETURN_IF_ERROR(CheckIsContainer(json));
  Members members = SplitJsonContainer(json);
  if (arguments[1].HasBytes()) {
    const std::set<Text> names = ListNames(arguments[1]);
    std::erase_if(members, [&](const JsonMember& member) {
      const std::optional<Text> name = FindMemberName(member, *context.arena);
      return name && names.contains(*name);
    });
  } else if (IsObject(json)) {
    return {StatusCode::kInvalidParameterValue, "cannot delete from object using integer index"};
  } else if (const auto index = FindMember(members, false, arguments[1], *context.arena)) {
    members.erase(members.begin() + static_cast<ptrdiff_t>(*index));
  }
  return StoreJson(context, kJsonb, JoinMembers(members, IsObject(json)), result);
}

// The result has no white space, and minimal escapes.
void AppendWithoutNulls(Text json, Arena& arena, std::string& output) {
  if (GetJsonKind(json) == JsonKind::kString)
    return AppendJsonString(UnescapeJsonString(json, arena), output);
  output += IsContainer(json) ? json.substr(0, 1) : json;
  if (!IsContainer(json)) return;
  for (const char* separator = ""; const JsonMember& member : SplitJsonContainer(json)) {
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
  for (const char* separator = ""; const JsonMember& member : SplitJsonContainer(json)) {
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
