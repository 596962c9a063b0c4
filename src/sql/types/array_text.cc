#include "sql/types/array_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "sql/types/array.h"
#include "sql/types/errors.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

struct ElementText {
  std::string text;
  bool is_null = false;
};

// Consumes one element of an array literal, up to its delimiter. Returns false if it is malformed.
bool ConsumeElement(std::string_view& remaining, ElementText& element) {
  ConsumeWhile(remaining, kWhitespaceCharacters);
  const bool is_quoted = ConsumeCharacter(remaining, '"');
  const std::string_view terminators = is_quoted ? "\"" : ",}{\"";
  bool has_escape = false;
  size_t significant_size = 0;
  element.text.clear();
  while (!remaining.empty() && terminators.find(remaining.front()) == std::string_view::npos) {
    const bool is_escaped = ConsumeCharacter(remaining, '\\');
    if (remaining.empty()) return false;
    has_escape |= is_escaped;
    element.text += remaining.front();
    remaining.remove_prefix(1);
    if (is_quoted || is_escaped || !absl::ascii_isspace(element.text.back())) {
      significant_size = element.text.size();
    }
  }
  element.text.resize(significant_size);
  element.is_null = !is_quoted && !has_escape && absl::EqualsIgnoreCase(element.text, "null");
  if (is_quoted ? !ConsumeCharacter(remaining, '"') : element.text.empty()) return false;
  ConsumeWhile(remaining, kWhitespaceCharacters);
  return true;
}

// Consumes one field of a record literal, up to its delimiter. Returns false if it is malformed.
bool ConsumeField(std::string_view& remaining, ElementText& field) {
  field = {.is_null = true};
  for (bool is_quoted = false; !remaining.empty(); field.is_null = false) {
    if (!is_quoted && (remaining.front() == ',' || remaining.front() == ')')) return true;
    if (!ConsumeCharacter(remaining, '\\') && ConsumeCharacter(remaining, '"') &&
        !(is_quoted && remaining.starts_with('"'))) {
      is_quoted = !is_quoted;
    } else if (!remaining.empty()) {
      field.text += remaining.front();
      remaining.remove_prefix(1);
    }
  }
  return false;
}

Status ParseVectorText(EvaluationContext& context, TypeId type, std::string_view text,
                       Value& result) {
  std::vector<Value> elements;
  for (const absl::string_view word :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ' ', absl::SkipEmpty())) {
    RETURN_IF_ERROR(ParseText(context, {GetElementType(type)}, {word.data(), word.size()},
                              elements.emplace_back()));
    RETURN_IF_ERROR(CheckValueSize(elements.size() * sizeof(Value)));
  }
  result = MakeArray(type, elements, *context.arena);
  return MakeOkStatus();
}

// A record doubles quotes and backslashes; an array puts a backslash before them.
void AppendQuoted(std::string_view text, bool is_record, std::string& output) {
  output += '"';
  for (const char character : text) {
    if (character == '"' || character == '\\') output += is_record ? character : '\\';
    output += character;
  }
  output += '"';
}

void AppendElements(const EvaluationContext& context, const Value& container, bool is_record,
                    std::string& output) {
  const std::string_view special_characters =
      is_record ? "\"\\(), \t\n\r\f\v" : "\"\\{}, \t\n\r\f\v";
  output += is_record ? '(' : '{';
  bool is_first = true;
  std::string text;
  Value element;
  for (ElementReader reader(container); reader.ReadNext(element);) {
    if (!std::exchange(is_first, false)) output += ',';
    if (element.IsNull()) {
      if (!is_record) output += "NULL";
      continue;
    }
    text.clear();
    AppendText(context, element, text);
    if (text.empty() || text.find_first_of(special_characters) != std::string::npos ||
        (!is_record && absl::EqualsIgnoreCase(text, "null"))) {
      AppendQuoted(text, is_record, output);
    } else {
      output += text;
    }
  }
  output += is_record ? ')' : '}';
}

}  // namespace

Status ParseArrayText(EvaluationContext& context, const Type& type, std::string_view text,
                      Value& result) {
  if (GetLowerBound(type.id) == 0) return ParseVectorText(context, type.id, text, result);
  const auto make_error = [text] {
    return MakeError(StatusCode::kInvalidTextRepresentation, "malformed array literal: \"{}\"",
                     text);
  };
  std::string_view remaining = TrimWhitespace(text);
  if (remaining.starts_with('[') && remaining.find("]=") != std::string_view::npos) {
    return {StatusCode::kFeatureNotSupported, "explicit array bounds are not supported"};
  }
  if (!ConsumeCharacter(remaining, '{')) return make_error();
  ConsumeWhile(remaining, kWhitespaceCharacters);
  if (remaining.starts_with('{')) {
    return {StatusCode::kFeatureNotSupported, "multidimensional arrays are not supported"};
  }
  const Type element_type = GetElementType(type);
  std::string bytes;
  ElementText element;
  for (bool has_element = remaining != "}"; has_element;
       has_element = ConsumeCharacter(remaining, ',')) {
    if (!ConsumeElement(remaining, element)) return make_error();
    Value value;
    if (!element.is_null) {
      RETURN_IF_ERROR(ParseText(context, element_type, element.text, value));
    }
    AppendRowValue(bytes, value);
    RETURN_IF_ERROR(CheckConvertedElements(context, bytes.size()));
  }
  if (remaining != "}") return make_error();
  result = Value::MakeBytes(type.id, context.arena->CopyBytes(bytes));
  return MakeOkStatus();
}

Status ParseRecordText(EvaluationContext& context, const Type& type, std::string_view text,
                       Value& result) {
  const std::vector<Field>* fields = FindFields(type);
  if (fields == nullptr) return MakeAnonymousRecordInputError();
  const auto make_error = [text](const char* detail) {
    return MakeError(StatusCode::kInvalidTextRepresentation, "malformed record literal: \"{}\"",
                     text)
        .WithDetail(detail);
  };
  std::string_view remaining = TrimWhitespace(text);
  if (!ConsumeCharacter(remaining, '(')) return make_error("Missing left parenthesis.");
  std::string bytes;
  ElementText field_text;
  for (const Field& field : *fields) {
    if (!bytes.empty() && !ConsumeCharacter(remaining, ',')) return make_error("Too few columns.");
    if (!ConsumeField(remaining, field_text)) return make_error("Unexpected end of input.");
    Value value;
    if (!field_text.is_null)
      RETURN_IF_ERROR(ParseText(context, field.type, field_text.text, value));
    AppendRowValue(bytes, value);
    RETURN_IF_ERROR(CheckConvertedElements(context, bytes.size()));
  }
  if (!ConsumeCharacter(remaining, ')')) return make_error("Too many columns.");
  if (!remaining.empty()) return make_error("Junk after right parenthesis.");
  result = Value::MakeBytes(TypeId::kRecord, context.arena->CopyBytes(bytes));
  return MakeOkStatus();
}

void AppendArrayText(const EvaluationContext& context, const Value& array, std::string& output) {
  if (GetLowerBound(array.GetType()) != 0) {
    if (HasZeroLowerBoundTag(array))
      output += fmt::format("[0:{}]=", CountArrayElements(array) - 1);
    return AppendElements(context, array, /*is_record=*/false, output);
  }
  const size_t offset = output.size();
  for (const Value& element : ElementRange(array)) {
    if (output.size() > offset) output += ' ';
    AppendText(context, element, output);
  }
}

void AppendRecordText(const EvaluationContext& context, const Value& record, std::string& output) {
  AppendElements(context, record, /*is_record=*/true, output);
}

}  // namespace tallydb::sql
