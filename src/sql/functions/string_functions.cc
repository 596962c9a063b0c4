#include <absl/strings/ascii.h>
#include <utf8cpp/utf8/unchecked.h>

#include <charconv>
#include <cstring>
#include <unordered_map>

#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/types/array.h"
#include "sql/types/ordering.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"
#include "sql/types/unicode.h"
#include "sql/types/work_meter.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

// Requires !text.empty().
Text ConsumeFirstCharacter(Text& text) {
  const Text character = GetCharacterPrefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}

// Takes linear time, unlike Text::find.
size_t FindSubstring(Text text, Text needle) {
  if (needle.size() <= 1 || text.empty()) return text.find(needle);
  const void* match = memmem(text.data(), text.size(), needle.data(), needle.size());
  return match == nullptr ? Text::npos : static_cast<const char*>(match) - text.data();
}

// Iterates over the fields between delimiters. An empty delimiter matches nowhere.
class FieldReader {
 public:
  FieldReader(Text text, Text delimiter) : remaining_(text), delimiter_(delimiter) {}

  bool IsAtEnd() const { return is_at_end_; }

  // Returns an empty field after the last one.
  Text ReadField() {
    const size_t end = delimiter_.empty() ? Text::npos : FindSubstring(remaining_, delimiter_);
    const Text field = remaining_.substr(0, end);
    is_at_end_ = end == Text::npos;
    remaining_.remove_prefix(field.size() + (is_at_end_ ? 0 : delimiter_.size()));
    return field;
  }

 private:
  Text remaining_;
  Text delimiter_;
  bool is_at_end_ = false;
};

// Positions and lengths count characters of text, and bytes of bytea.
Text GetPrefix(TypeId type, Text text, int64_t count) {
  count = std::max<int64_t>(count, 0);
  return type == kBytea ? text.substr(0, count) : GetCharacterPrefix(text, count);
}

int64_t GetLength(TypeId type, Text text) {
  return static_cast<int64_t>(type == kBytea ? text.size() : CountCharacters(text));
}

Result<Text> GetSubstring(const Value& value, int64_t start, std::optional<int64_t> length) {
  if (length && *length < 0) {
    return Status(StatusCode::kSubstringError, "negative substring length not allowed");
  }
  Text text = value.GetBytes();
  if (length) text = GetPrefix(value.GetType(), text, start + *length - 1);
  return text.substr(GetPrefix(value.GetType(), text, start - 1).size());
}

std::optional<int64_t> GetOptionalInteger(Arguments arguments) {
  return arguments.empty() ? std::nullopt : std::optional(arguments[0].GetInteger());
}

template <TypeId kType>
void RegisterSubstringFunctions(FunctionRegistry& registry) {
  const auto get_substring = [](const Value& value, int64_t start, Arguments length) {
    return GetSubstring(value, start, GetOptionalInteger(length));
  };
  registry.Add<kType>("substr", {kType, kInt4}, get_substring);
  registry.Add<kType>("substr", {kType, kInt4, kInt4}, get_substring);
  const auto overlay = [](const Value& value, Text replacement, int64_t start,
                          Arguments length) -> Result<std::string> {
    ASSIGN_OR_RETURN(const Text head, GetSubstring(value, 1, start - 1));
    const int64_t end = start + GetOptionalInteger(length).value_or(GetLength(kType, replacement));
    if (end > INT32_MAX) return MakeOutOfRangeError(kInt4);
    ASSIGN_OR_RETURN(const Text tail, GetSubstring(value, end, std::nullopt));
    return fmt::format("{}{}{}", head, replacement, tail);
  };
  registry.Add<kType>("overlay", {kType, kType, kInt4}, overlay);
  registry.Add<kType>("overlay", {kType, kType, kInt4, kInt4}, overlay);
  registry.Add<kInt4>("position", {kType, kType}, [](Text text, Text needle) {
    const size_t offset = FindSubstring(text, needle);
    return offset == Text::npos ? 0 : GetLength(kType, text.substr(0, offset)) + 1;
  });
  registry.Add<kInt4>("bit_length", {kType}, [](Text text) { return text.size() * 8; });
  registry.Add<kType>("||", {kType, kType},
                      [](EvaluationContext& context, Text left, Text right) -> Result<Text> {
                        const size_t size_bytes = left.size() + right.size();
                        RETURN_IF_ERROR(CheckValueSize(size_bytes));
                        char* bytes = context.arena->AllocateBytes(size_bytes);
                        std::ranges::copy(right, std::ranges::copy(left, bytes).out);
                        return Text(bytes, size_bytes);
                      });
}

template <bool kTrimsLeft, bool kTrimsRight>
void AddTrim(FunctionRegistry& registry, std::string_view name) {
  const auto trim = [](EvaluationContext& context, Text text, Arguments rest) -> Result<Text> {
    WorkMeter meter(context);
    const Text characters = rest.empty() ? " " : rest[0].GetBytes();
    while (kTrimsLeft && !text.empty()) {
      const Text first = GetCharacterPrefix(text, 1);
      if (characters.find(first) == Text::npos) break;
      text.remove_prefix(first.size());
      RETURN_IF_ERROR(meter.AddSteps(characters.size()));
    }
    while (kTrimsRight && !text.empty()) {
      const size_t offset = DropLastCharacter(text).size();
      if (characters.find(text.substr(offset)) == Text::npos) break;
      text = text.substr(0, offset);
      RETURN_IF_ERROR(meter.AddSteps(characters.size()));
    }
    return text;
  };
  registry.Add<kText>(name, {kText}, trim);
  registry.Add<kText>(name, {kText, kText}, trim);
}

// Writes to the arena, so that the result counts as a large value before it is filled.
Result<Text> RepeatText(Arena& arena, Text text, int64_t count) {
  if (count <= 0 || text.empty()) return Text();
  const size_t size_bytes = text.size() * count;
  RETURN_IF_ERROR(CheckValueSize(size_bytes));
  char* const bytes = arena.AllocateBytes(size_bytes);
  for (char* end = bytes; count > 0; --count) end = std::ranges::copy(text, end).out;
  return Text(bytes, size_bytes);
}

template <bool kPadsLeft>
void AddPad(FunctionRegistry& registry, std::string_view name) {
  const auto pad = [](EvaluationContext& context, Text text, int64_t length,
                      Arguments rest) -> Result<std::string> {
    const Text fill = rest.empty() ? " " : rest[0].GetBytes();
    const int64_t missing_count = length - GetLength(kText, text);
    if (missing_count <= 0 || fill.empty()) return std::string(GetPrefix(kText, text, length));
    ASSIGN_OR_RETURN(const Text repeated,
                     RepeatText(*context.arena, fill, missing_count / GetLength(kText, fill) + 1));
    const Text padding = GetCharacterPrefix(repeated, missing_count);
    return kPadsLeft ? std::string(padding).append(text) : std::string(text).append(padding);
  };
  registry.Add<kText>(name, {kText, kInt4}, pad);
  registry.Add<kText>(name, {kText, kInt4, kText}, pad);
}

Result<std::string> JoinValues(const EvaluationContext& context, Text separator, const auto& values,
                               const Value& null_replacement = {}) {
  std::string joined;
  bool is_first = true;
  for (const Value& input : values) {
    const Value& value = input.IsNull() ? null_replacement : input;
    if (value.IsNull()) continue;
    if (!std::exchange(is_first, false)) joined += separator;
    RETURN_IF_ERROR(CheckTextSize(value));
    AppendText(context, value, joined);
    RETURN_IF_ERROR(CheckValueSize(joined.size()));
  }
  return joined;
}

Result<Text> CastToText(EvaluationContext& context, Value value) {
  RETURN_IF_ERROR(CastValue(context, value, {kText}, CastContext::kExplicit, value));
  return value.GetBytes();
}

size_t ConsumeNumber(Text& text) {
  const Text digits = ConsumeWhile(text, kDigitCharacters);
  size_t number = digits.empty() ? 0 : SIZE_MAX;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

Result<std::string> FormatArgument(const EvaluationContext& context, char specifier,
                                   const Value& value) {
  RETURN_IF_ERROR(CheckTextSize(value));
  if (specifier == 's') return value.IsNull() ? "" : FormatValue(value, context);
  if (specifier == 'L') return value.IsNull() ? "NULL" : QuoteLiteral(FormatValue(value, context));
  if (!value.IsNull()) return QuoteIdentifier(FormatValue(value, context));
  return Status(StatusCode::kNullValueNotAllowed,
                "null values cannot be formatted as an SQL identifier");
}

// Implements format(), whose specifiers are %[position$][-][width](s|I|L).
Result<std::string> ExpandFormat(const EvaluationContext& context, Text format, Arguments values) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidParameterValue;
  std::string output;
  size_t position = 0;
  while (!format.empty()) {
    if (!ConsumeCharacter(format, '%') || format.starts_with('%')) {
      output += format.front();
      format.remove_prefix(1);
      continue;
    }
    ++position;
    Text after_position = format;
    if (const size_t number = ConsumeNumber(after_position);
        ConsumeCharacter(after_position, '$')) {
      position = number;
      format = after_position;
    }
    const bool is_left_aligned = !ConsumeWhile(format, "-").empty();
    const size_t width = ConsumeNumber(format);
    if (format.starts_with('*')) {
      return Status(StatusCode::kFeatureNotSupported, "a * width in format() is not supported");
    }
    if (format.find_first_of("sIL") != 0) {
      return MakeError(kInvalid, "unrecognized format() type specifier \"{}\"",
                       GetCharacterPrefix(format, 1));
    }
    if (position == 0 || position > values.size()) {
      return MakeError(kInvalid, "too few arguments for format(): position {}", position);
    }
    ASSIGN_OR_RETURN(const std::string text,
                     FormatArgument(context, format.front(), values[position - 1]));
    format.remove_prefix(1);
    RETURN_IF_ERROR(CheckValueSize(std::max(width, output.size())));
    const std::string padding(width - std::min(width, CountCharacters(text)), ' ');
    output += is_left_aligned ? text + padding : padding + text;
  }
  return output;
}

void RegisterConcatenation(FunctionRegistry& registry) {
  const auto concatenate = [](EvaluationContext& context, const Value& left,
                              const Value& right) -> Result<std::string> {
    ASSIGN_OR_RETURN(const Text left_text, CastToText(context, left));
    ASSIGN_OR_RETURN(const Text right_text, CastToText(context, right));
    return std::string(left_text).append(right_text);
  };
  registry.Add<kText>("||", {kText, kAnyNonArray}, concatenate).MarkStable();
  registry.Add<kText>("||", {kAnyNonArray, kText}, concatenate).MarkStable();
  const auto add_variadic = [&registry](Text name, const FunctionRegistry::Types& types,
                                        auto lambda) {
    registry.Add<kText>(name, types, lambda).MarkStable().MarkVariadic().AcceptNulls();
  };
  add_variadic("concat", {kAny}, [](EvaluationContext& context, Arguments values) {
    return JoinValues(context, "", values);
  });
  add_variadic("concat_ws", {kText, kAny},
               [](EvaluationContext& context, const Value& separator, Arguments values) {
                 return separator.IsNull()
                            ? std::nullopt
                            : std::optional(JoinValues(context, separator.GetBytes(), values));
               });
  const auto format = [](EvaluationContext& context, const Value& text, Arguments values) {
    return text.IsNull() ? std::nullopt
                         : std::optional(ExpandFormat(context, text.GetBytes(), values));
  };
  add_variadic("format", {kText, kAny}, format);
  registry.Add<kText>("format", {kText}, format).MarkStable();

  const auto join_array = [](EvaluationContext& context, const Value& array, const Value& separator,
                             Arguments rest) -> std::optional<Result<std::string>> {
    if (array.IsNull() || separator.IsNull()) return std::nullopt;
    return JoinValues(context, separator.GetBytes(), ElementRange(array),
                      rest.empty() ? Value() : rest[0]);
  };
  registry.Add<kText>("array_to_string", {kAnyArray, kText}, join_array).MarkStable();
  registry.Add<kText>("array_to_string", {kAnyArray, kText, kText}, join_array)
      .MarkStable()
      .AcceptNulls();
}

// A negative `position` counts from the last field.
Result<Text> GetField(Text text, Text delimiter, int64_t position) {
  if (position == 0) {
    return Status(StatusCode::kInvalidParameterValue, "field position must not be zero");
  }
  if (position < 0) {
    ++position;
    for (FieldReader counter(text, delimiter); !counter.IsAtEnd(); counter.ReadField()) ++position;
    if (position <= 0) return Text();
  }
  FieldReader reader(text, delimiter);
  for (; position > 1 && !reader.IsAtEnd(); --position) reader.ReadField();
  return reader.ReadField();
}

Result<std::string> ReplaceText(Text text, Text from, Text to) {
  FieldReader reader(text, from);
  std::string replaced(reader.ReadField());
  while (!reader.IsAtEnd()) {
    RETURN_IF_ERROR(CheckValueSize(replaced.append(to).append(reader.ReadField()).size()));
  }
  return replaced;
}

// Returns the encoded elements of string_to_array. A NULL delimiter separates every character.
Result<std::string> SplitIntoElements(Text text, const Value& delimiter, const Value& null_text) {
  std::string bytes;
  for (FieldReader reader(text, delimiter.GetBytes()); !text.empty() && !reader.IsAtEnd();) {
    const Text field = delimiter.IsNull() ? ConsumeFirstCharacter(text) : reader.ReadField();
    const bool is_null = !null_text.IsNull() && field == null_text.GetBytes();
    AppendRowValue(bytes, is_null ? Value() : Value::MakeText(field));
    RETURN_IF_ERROR(CheckValueSize(bytes.size()));
  }
  return bytes;
}

void RegisterSplitting(FunctionRegistry& registry) {
  registry.Add<kText>("split_part", {kText, kText, kInt4},
                      [](Text text, Text delimiter, int64_t position) {
                        return GetField(text, delimiter, position);
                      });
  registry.Add<kText>("replace", {kText, kText, kText},
                      [](Text text, Text from, Text to) { return ReplaceText(text, from, to); });
  constexpr TypeId kTextArray = MakeArrayType(kText);
  const auto split = [](const Value& text, const Value& delimiter,
                        Arguments null_text) -> std::optional<Result<std::string>> {
    if (text.IsNull()) return std::nullopt;
    return SplitIntoElements(text.GetBytes(), delimiter,
                             null_text.empty() ? Value() : null_text[0]);
  };
  registry.Add<kTextArray>("string_to_array", {kText, kText}, split).AcceptNulls();
  registry.Add<kTextArray>("string_to_array", {kText, kText, kText}, split).AcceptNulls();
  const auto create_rows = [](EvaluationContext& context, Arguments arguments) -> GeneratorResult {
    Value array;
    RETURN_IF_ERROR(GetFunctionRegistry().FindOverloads("string_to_array")[0].function.scalar(
        context, arguments, array));
    return std::make_unique<RowList>(std::string(array.GetBytes()));
  };
  registry.AddSetReturning("string_to_table", {kText, kText}, kText, create_rows).AcceptNulls();
  registry.AddSetReturning("string_to_table", {kText, kText, kText}, kText, create_rows)
      .AcceptNulls();
}

void RegisterCharacterFunctions(FunctionRegistry& registry) {
  registry.Add<kText>("lower", {kText}, [](EvaluationContext& context, Text text) {
    return ConvertLetterCase(text, LetterCase::kLower, context.collation);
  });
  registry.Add<kText>("upper", {kText}, [](EvaluationContext& context, Text text) {
    return ConvertLetterCase(text, LetterCase::kUpper, context.collation);
  });
  registry.Add<kText>("initcap", {kText}, [](EvaluationContext& context, Text text) {
    return ConvertLetterCase(text, LetterCase::kInitialUpper, context.collation);
  });
  registry.Add<kInt4>("ascii", {kText}, [](Text text) {
    return text.empty() ? 0 : uint32_t{GetFirstCodePoint(text)};
  });
  registry.Add<kText>("chr", {kInt4}, [](int code_point) -> Result<std::string> {
    if (code_point <= 0 || code_point > 0x10FFFF ||
        (code_point >= 0xD800 && code_point <= 0xDFFF)) {
      return MakeError(
          code_point < 0 ? StatusCode::kInvalidParameterValue : StatusCode::kProgramLimitExceeded,
          "requested character not valid for encoding: {}", code_point);
    }
    std::string character;
    utf8::unchecked::append(code_point, std::back_inserter(character));
    return character;
  });
  registry.Add<kText>("reverse", {kText}, [](Text text) {
    std::string reversed(text.size(), '\0');
    while (!text.empty()) {
      const Text character = ConsumeFirstCharacter(text);
      character.copy(&reversed[text.size()], character.size());
    }
    return reversed;
  });
  registry.Add<kText>("translate", {kText, kText, kText}, [](Text text, Text from, Text to) {
    std::unordered_map<Text, Text> replacements;
    while (!from.empty()) {
      replacements.emplace(ConsumeFirstCharacter(from),
                           to.empty() ? Text() : ConsumeFirstCharacter(to));
    }
    std::string translated;
    while (!text.empty()) {
      const Text character = ConsumeFirstCharacter(text);
      const auto entry = replacements.find(character);
      translated += entry == replacements.end() ? character : entry->second;
    }
    return translated;
  });
}

}  // namespace

void RegisterStringFunctions(FunctionRegistry& registry) {
  RegisterSubstringFunctions<kText>(registry);
  registry.AddAlias("strpos", "position");
  RegisterSubstringFunctions<kBytea>(registry);
  registry.AddAlias("substring", "substr");
  RegisterConcatenation(registry);
  RegisterSplitting(registry);
  RegisterCharacterFunctions(registry);
  for (const TypeId type : {kText, kBpchar, kBytea}) {
    const auto get_length = [](const Value& value) {
      return GetLength(value.GetType(), GetSignificantBytes(value));
    };
    registry.Add<kInt4>("length", {type}, get_length);
    if (type != kBytea) registry.Add<kInt4>("char_length", {type}, get_length);
    registry.Add<kInt4>("octet_length", {type}, [](Text text) { return text.size(); });
  }
  registry.AddAlias("character_length", "char_length");
  AddTrim<true, true>(registry, "btrim");
  AddTrim<true, false>(registry, "ltrim");
  AddTrim<false, true>(registry, "rtrim");
  AddPad<true>(registry, "lpad");
  AddPad<false>(registry, "rpad");
  registry.Add<kText>("left", {kText, kInt4}, [](Text text, int64_t count) {
    return GetPrefix(kText, text, count < 0 ? GetLength(kText, text) + count : count);
  });
  registry.Add<kText>("right", {kText, kInt4}, [](Text text, int64_t count) -> Result<Text> {
    if (count == INT32_MIN)  // PostgreSQL's negation overflows.
      return MakeError(StatusCode::kFeatureNotSupported, "right with count {} is not supported",
                       count);
    return text.substr(
        GetPrefix(kText, text, count < 0 ? -count : GetLength(kText, text) - count).size());
  });
  registry.Add<kText>("repeat", {kText, kInt4},
                      [](EvaluationContext& context, Text text, int64_t count) {
                        return RepeatText(*context.arena, text, count);
                      });
  registry.Add<kBool>("starts_with", {kText, kText},
                      [](Text text, Text prefix) { return text.starts_with(prefix); });
  registry.AddAlias("^@", "starts_with");
  registry.Add<kText>("to_hex", {kInt4}, [](uint32_t value) { return fmt::format("{:x}", value); });
  registry.Add<kText>("to_hex", {kInt8}, [](uint64_t value) { return fmt::format("{:x}", value); });
  registry.Add<kText>("quote_ident", {kText}, [](Text text) { return QuoteIdentifier(text); });
  const auto quote_value = [](EvaluationContext& context,
                              const Value& value) -> Result<std::string> {
    ASSIGN_OR_RETURN(const Text text, CastToText(context, value));
    return value.IsNull() ? "NULL" : QuoteLiteral(text);
  };
  for (const TypeId type : {kText, kAny}) {
    registry.Add<kText>("quote_literal", {type}, quote_value).MarkStable();
    registry.Add<kText>("quote_nullable", {type}, quote_value).MarkStable().AcceptNulls();
  }
}

}  // namespace tallydb::sql
