#include "sql/types/text_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>
#include <utf8cpp/utf8/core.h>

#include <charconv>

#include "base/coding.h"
#include "sql/types/array.h"
#include "sql/types/array_text.h"
#include "sql/types/bit_string.h"
#include "sql/types/bytea.h"
#include "sql/types/datetime.h"
#include "sql/types/errors.h"
#include "sql/types/float.h"
#include "sql/types/integer.h"
#include "sql/types/json.h"
#include "sql/types/lsn.h"
#include "sql/types/modifier.h"
#include "sql/types/network_address.h"
#include "sql/types/numeric.h"
#include "sql/types/session_services.h"
#include "sql/types/strings.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

// Reads a backslash and three octal digits as one byte, and any other text as its first byte.
uint8_t ParseInternalChar(std::string_view text) {
  if (text.size() != 4 || text[0] != '\\' ||
      text.find_first_not_of("01234567", 1) != std::string_view::npos) {
    return text.empty() ? 0 : static_cast<uint8_t>(text.front());
  }
  return static_cast<uint8_t>((text[1] - '0') * 64 + (text[2] - '0') * 8 + text[3] - '0');
}

// Counts only the parts of the text that can be much larger than their bytes. Each of the `depth`
// enclosing containers doubles the quotes and backslashes.
size_t EstimateTextSize(const Value& value, int depth) {
  if (value.GetType() == TypeId::kNumeric) return GetNumericScale(value);
  if (!value.HasBytes()) return 0;
  if (value.GetType() != TypeId::kRecord && !IsArrayType(value.GetType())) {
    const std::string_view bytes = value.GetBytes();
    const size_t escaped_count =
        std::ranges::count_if(bytes, [](char byte) { return byte == '"' || byte == '\\'; });
    return bytes.size() - escaped_count + (escaped_count << depth);
  }
  size_t size_bytes = 0;
  Value element;
  for (ElementReader reader(value); reader.ReadNext(element);)
    size_bytes += EstimateTextSize(element, depth + 1) + 1;
  return size_bytes;
}

constexpr size_t kUuidSizeBytes = 16;

// Parses int2, int4, int8 and the unsigned 32-bit types.
Status ParseInteger(TypeId type, std::string_view text, Value& result) {
  int64_t integer = 0;
  std::from_chars_result parsed = std::from_chars(text.begin(), text.end(), integer);
  std::string_view number = text;
  if (parsed.ptr != text.end()) [[unlikely]] {
    number = TrimWhitespace(text);
    if (!number.starts_with("+-")) ConsumeCharacter(number, '+');
    parsed = std::from_chars(number.begin(), number.end(), integer);
  }
  const bool is_in_range = parsed.ec != std::errc::result_out_of_range &&
                           (IsIntegerType(type) ? StoreInteger(type, integer, result).IsOk()
                                                : integer >= INT32_MIN && integer <= UINT32_MAX);
  if (!is_in_range) {
    return MakeError(StatusCode::kNumericValueOutOfRange,
                     "value \"{}\" is out of range for type {}", text, FormatType(type));
  }
  if (parsed.ec != std::errc() || parsed.ptr != number.end()) {
    return MakeInputSyntaxError(type, text);
  }
  if (!IsIntegerType(type)) result = Value::MakeInteger(type, static_cast<uint32_t>(integer));
  return MakeOkStatus();
}

Status ParseBool(std::string_view text, Value& result) {
  const std::string word = ConvertToLowercase(TrimWhitespace(text));
  const auto is_prefix_of = [&word](std::string_view name) { return name.starts_with(word); };
  const bool is_true = std::ranges::any_of(std::array{"true", "yes", "on", "1"}, is_prefix_of);
  const bool is_false = std::ranges::any_of(std::array{"false", "no", "off", "0"}, is_prefix_of);
  if (is_true == is_false) return MakeInputSyntaxError(TypeId::kBool, text);
  result = Value::MakeBool(is_true);
  return MakeOkStatus();
}

// Accepts braces, and a hyphen after any group of four digits.
Status ParseUuid(std::string_view text, Arena& arena, Value& result) {
  std::string_view remaining = text;
  if (remaining.ends_with('}') && ConsumeCharacter(remaining, '{')) remaining.remove_suffix(1);
  char* bytes = arena.AllocateBytes(kUuidSizeBytes);
  for (size_t offset = 0; offset < kUuidSizeBytes; offset += 2) {
    if (offset > 0) ConsumeCharacter(remaining, '-');
    const std::string_view digits = remaining.substr(0, 4);
    uint16_t group = 0;
    if (std::from_chars(digits.begin(), digits.end(), group, 16).ptr - digits.begin() != 4) {
      return MakeInputSyntaxError(TypeId::kUuid, text);
    }
    bytes[offset] = static_cast<char>(group >> 8);
    bytes[offset + 1] = static_cast<char>(group);
    remaining.remove_prefix(4);
  }
  if (!remaining.empty()) return MakeInputSyntaxError(TypeId::kUuid, text);
  result = Value::MakeBytes(TypeId::kUuid, {bytes, kUuidSizeBytes});
  return MakeOkStatus();
}

void AppendUuid(std::string_view bytes, std::string& output) {
  const size_t offset = output.size();
  AppendHex(bytes, output);
  for (const size_t position : {8, 13, 18, 23}) {
    if (offset + position < output.size()) output.insert(offset + position, 1, '-');
  }
}

Status ParseOidAlias(EvaluationContext& context, TypeId type, std::string_view text,
                     Value& result) {
  if (text == "-") text = "0";
  if (!text.empty() && text.find_first_not_of(kDigitCharacters) == std::string_view::npos) {
    return ParseInteger(type, text, result);
  }
  if (context.session == nullptr) {
    return MakeError(StatusCode::kFeatureNotSupported, "a {} name is not supported here: \"{}\"",
                     FormatType(type), text);
  }
  ASSIGN_OR_RETURN(const Oid oid, context.session->ResolveObjectName(type, text));
  result = Value::MakeInteger(type, oid);
  return MakeOkStatus();
}

Status ParseScalar(EvaluationContext& context, const Type& type, std::string_view text,
                   Value& result) {
  switch (type.id) {
    case TypeId::kBool:
      return ParseBool(text, result);
    case TypeId::kInt2:
    case TypeId::kInt4:
    case TypeId::kInt8:
    case TypeId::kOid:
    case TypeId::kXid:
      return ParseInteger(type.id, text, result);
    case TypeId::kFloat4:
    case TypeId::kFloat8:
      return ParseFloat(type.id, text, result);
    case TypeId::kNumeric:
      return ParseNumeric(text, *context.arena, result);
    case TypeId::kBit:
    case TypeId::kVarbit:
      return ParseBitString(type.id, text, *context.arena, result);
    case TypeId::kLsn: {
      ASSIGN_OR_RETURN(const Lsn lsn, ParseLsn(text));
      result = MakeLsnValue(lsn, *context.arena);
      return MakeOkStatus();
    }
    case TypeId::kUuid:
      return ParseUuid(text, *context.arena, result);
    case TypeId::kDate:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
    case TypeId::kTime:
      return ParseDateTime(context, type.id, text, result);
    case TypeId::kInet:
    case TypeId::kCidr:
      return ParseNetworkText(type.id, text, *context.arena, result);
    case TypeId::kInterval: {
      ASSIGN_OR_RETURN(const Interval interval, ParseInterval(text, type.modifier));
      result = MakeInterval(interval, *context.arena);
      return MakeOkStatus();
    }
    case TypeId::kInternalChar:
      result = Value::MakeInteger(type.id, ParseInternalChar(text));
      return MakeOkStatus();
    case TypeId::kVoid:
      result = Value::MakeVoid();
      return MakeOkStatus();
    case TypeId::kRecord:
      return ParseRecordText(context, type, text, result);
    case TypeId::kEnum:
      return ParseEnum(type, text, *context.arena, result);
    case TypeId::kBytea: {
      ASSIGN_OR_RETURN(const std::string bytes, text.starts_with("\\x") ? DecodeHex(text.substr(2))
                                                                        : DecodeEscapedBytes(text));
      text = context.arena->CopyBytes(bytes);
      break;
    }
    case TypeId::kJson:
      RETURN_IF_ERROR(ValidateJson(text));
      break;
    case TypeId::kJsonb: {
      RETURN_IF_ERROR(ValidateJson(text));
      std::string canonical_text;
      RETURN_IF_ERROR(AppendCanonicalJson(context, TrimWhitespace(text), canonical_text));
      text = context.arena->CopyBytes(canonical_text);
      break;
    }
    case TypeId::kName:
      text = TruncateName(text);
      break;
    default:
      if (IsOidAliasType(type.id)) return ParseOidAlias(context, type.id, text, result);
  }
  result = Value::MakeBytes(type.id, text);
  return MakeOkStatus();
}

// Returns true if the parser does not accept the lower-case `word` as a column name.
PgQuery__KeywordKind GetKeywordKind(const std::string& word) {
  const PgQueryScanResult scanned = pg_query_scan(word.c_str());
  PgQuery__ScanResult* tokens = pg_query__scan_result__unpack(
      nullptr, scanned.pbuf.len, reinterpret_cast<const uint8_t*>(scanned.pbuf.data));
  const bool is_one_token = tokens != nullptr && tokens->n_tokens == 1;
  const PgQuery__KeywordKind kind =
      is_one_token ? tokens->tokens[0]->keyword_kind : PG_QUERY__KEYWORD_KIND__RESERVED_KEYWORD;
  pg_query__scan_result__free_unpacked(tokens, nullptr);
  pg_query_free_scan_result(scanned);
  return kind;
}

}  // namespace

Status ParseText(EvaluationContext& context, const Type& type, std::string_view text,
                 Value& result) {
  const bool is_hex = type.id == TypeId::kBytea && text.starts_with("\\x");
  RETURN_IF_ERROR(CheckValueSize(is_hex ? text.size() / 2 : text.size()));
  if (IsArrayType(type.id)) return ParseArrayText(context, type, text, result);
  RETURN_IF_ERROR(ParseScalar(context, type, text, result));
  if (type.modifier < 0) return MakeOkStatus();
  return ApplyTypeModifier(type.modifier, /*is_explicit_cast=*/false, *context.arena, result);
}

void AppendText(const EvaluationContext& context, const Value& value, std::string& output) {
  const TypeId type = value.GetType();
  switch (type) {
    case TypeId::kBool:
      output += value.GetBool() ? 't' : 'f';
      return;
    case TypeId::kFloat4:
    case TypeId::kFloat8:
      return AppendFloatText(value, context.extra_float_digits, output);
    case TypeId::kNumeric:
      return AppendNumericText(value, output);
    case TypeId::kBytea:
      return AppendHex(value.GetBytes(), output += "\\x");
    case TypeId::kLsn:
      output += FormatLsn(GetLsn(value));
      return;
    case TypeId::kUuid:
      return AppendUuid(value.GetBytes(), output);
    case TypeId::kDate:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return AppendDateTimeText(value, context.time_zone, DateTimeStyle::kSql, output);
    case TypeId::kTime:
      return AppendClockTime(value.GetInteger(), output);
    case TypeId::kInet:
    case TypeId::kCidr:
      output += FormatNetworkText(value);
      return;

    case TypeId::kInterval:
      if (context.styles.has_iso_8601_intervals)
        return AppendIso8601Interval(GetInterval(value), output);
      return AppendIntervalText(GetInterval(value), output);
    case TypeId::kInternalChar:
      if (value.GetInteger() >= 0x80) {
        output += fmt::format("\\{:03o}", value.GetInteger());
      } else if (value.GetInteger() != 0) {
        output += static_cast<char>(value.GetInteger());
      }
      return;
    case TypeId::kVoid:
      return;
    case TypeId::kRecord:
      return AppendRecordText(context, value, output);
    case TypeId::kEnum:
      output += GetEnumLabel(value);
      return;
    default:
      break;
  }
  if (IsArrayType(type)) {
    AppendArrayText(context, value, output);
  } else if (value.HasBytes()) {
    output += value.GetBytes();
  } else if (IsOidAliasType(type) && context.session != nullptr) {
    output += context.session->FormatObjectName(type, value.GetInteger(), context.stream_catalog);
  } else {
    const fmt::format_int digits(value.GetInteger());
    output.append(digits.data(), digits.size());
  }
}

Status CheckTextSize(const Value& value) {
  constexpr size_t kUncheckedSizeBytes = 256;
  const bool is_container = value.GetType() == TypeId::kRecord || IsArrayType(value.GetType());
  if (!is_container || value.GetBytes().size() <= kUncheckedSizeBytes) return MakeOkStatus();
  return CheckValueSize(EstimateTextSize(value, /*depth=*/0));
}

std::string FormatValue(const Value& value, const EvaluationContext& context) {
  if (value.IsNull()) return "null";
  std::string text;
  AppendText(context, value, text);
  return text;
}

Status ValidateUtf8(std::string_view text) {
  for (; text.size() >= sizeof(uint64_t); text.remove_prefix(sizeof(uint64_t))) {
    const auto word = LoadBigEndian<uint64_t>(text.data());
    // The subtraction sets the high bit of a zero byte.
    if (((word | (word - 0x0101010101010101)) & 0x8080808080808080) != 0) break;
  }
  const char* invalid = std::ranges::find_if(
      text, [](char byte) { return static_cast<signed char>(byte) <= 0; });  // NUL or not ASCII.
  if (invalid == text.end()) [[likely]] {
    return MakeOkStatus();
  }
  invalid = std::find(invalid, utf8::find_invalid(invalid, text.end()), '\0');
  if (invalid == text.end()) return MakeOkStatus();
  return MakeError(StatusCode::kCharacterNotInRepertoire,
                   "invalid byte sequence for encoding \"UTF8\": 0x{:02x}",
                   static_cast<uint8_t>(*invalid));
}

std::string QuoteIdentifier(std::string_view identifier) {
  std::string text(identifier);
  const bool is_plain_word =
      !text.empty() && !absl::ascii_isdigit(text.front()) &&
      text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string::npos;
  if (is_plain_word && GetKeywordKind(text) <= PG_QUERY__KEYWORD_KIND__UNRESERVED_KEYWORD)
    return text;
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::vector<std::string> ListKeywords() {
  std::vector<std::string> keywords;
  for (const auto& token :
       std::span(pg_query__token__descriptor.values, pg_query__token__descriptor.n_values)) {
    // The grammar names the token of ABORT "ABORT_P".
    std::string word = absl::AsciiStrToLower(token.name);
    if (word.ends_with("_p")) word.resize(word.size() - 2);
    if (GetKeywordKind(word) != PG_QUERY__KEYWORD_KIND__NO_KEYWORD) keywords.push_back(word);
  }
  return keywords;
}

std::string QuoteLiteral(std::string_view text) {
  return (text.find('\\') == std::string_view::npos ? "'" : "E'") +
         absl::StrReplaceAll({text.data(), text.size()}, {{"'", "''"}, {"\\", "\\\\"}}) + "'";
}

}  // namespace tallydb::sql
