#include "sql/types/character_encoding.h"

#include <absl/strings/ascii.h>
#include <iconv.h>

#include <map>
#include <memory>

#include "sql/types/array.h"
#include "sql/types/errors.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr StatusCode kUntranslatableCharacterCode{PackSqlState("22P05")};

constexpr CharacterEncoding kEncodings[] = {
    {"LATIN1", "ISO-8859-1"},    {"LATIN2", "ISO-8859-2"},    {"LATIN5", "ISO-8859-9"},
    {"LATIN9", "ISO-8859-15"},   {"WIN1250", "WINDOWS-1250"}, {"WIN1251", "WINDOWS-1251"},
    {"WIN1252", "WINDOWS-1252"}, {"WIN1253", "WINDOWS-1253"}, {"WIN1254", "WINDOWS-1254"},
    {"WIN1257", "WINDOWS-1257"}};

constexpr std::string_view kOtherEncodingPrefixes[] = {"alt",   "big5", "euc",   "gb",   "iso8859",
                                                       "johab", "koi8", "latin", "mule", "shiftjis",
                                                       "sjis",  "uhc",  "win"};

std::string NormalizeEncodingName(std::string_view name) {
  std::string normalized = ConvertToLowercase(name);
  std::erase_if(normalized, [](char character) { return !absl::ascii_isalnum(character); });
  return normalized;
}

// Converts the start of `input` up to the first invalid character, and removes it.
Status AppendConverted(const CharacterEncoding& encoding, bool is_decoding, std::string_view& input,
                       std::string& output) {
  thread_local std::map<std::pair<const CharacterEncoding*, bool>, std::shared_ptr<void>>
      converters;
  std::shared_ptr<void>& converter = converters[{&encoding, is_decoding}];
  if (!converter) {
    iconv_t handle = is_decoding ? iconv_open("UTF-8", encoding.iconv_name)
                                 : iconv_open(encoding.iconv_name, "UTF-8");
    if (reinterpret_cast<intptr_t>(handle) == -1)
      return MakeError(StatusCode::kFeatureNotSupported,
                       "the C library cannot load its converter for {}", encoding.name);
    converter.reset(handle, iconv_close);
  }
  for (bool is_buffer_full = true; is_buffer_full && !input.empty();) {
    char buffer[4096];
    char* source = const_cast<char*>(input.data());
    char* target = buffer;
    size_t source_size_bytes = input.size();
    size_t target_size_bytes = sizeof(buffer);
    is_buffer_full = iconv(converter.get(), &source, &source_size_bytes, &target,
                           &target_size_bytes) == SIZE_MAX &&
                     errno == E2BIG;
    output.append(buffer, target);
    input = {source, source_size_bytes};
  }
  return MakeOkStatus();
}

Status MakeUntranslatableError(std::string_view bytes, std::string_view source_name,
                               std::string_view target_name) {
  const std::vector<uint8_t> values(bytes.begin(), bytes.end());
  return MakeError(
      kUntranslatableCharacterCode,
      R"(character with byte sequence {:#04x} in encoding "{}" has no equivalent in encoding "{}")",
      fmt::join(values, " "), source_name, target_name);
}

}  // namespace

Result<const CharacterEncoding*> ResolveEncoding(std::string_view name) {
  const std::string normalized = NormalizeEncodingName(name);
  if (normalized == "utf8" || normalized == "unicode" || normalized == "sqlascii") return nullptr;
  for (const CharacterEncoding& encoding : kEncodings) {
    if (normalized == NormalizeEncodingName(encoding.name) ||
        normalized == NormalizeEncodingName(encoding.iconv_name))
      return &encoding;
  }
  const bool is_known = std::ranges::any_of(kOtherEncodingPrefixes, [&](std::string_view prefix) {
    return normalized.starts_with(prefix);
  });
  std::string hint = "Use UTF8";
  for (const CharacterEncoding& encoding : kEncodings) hint += fmt::format(", {}", encoding.name);
  return MakeError(is_known ? StatusCode::kFeatureNotSupported : StatusCode::kInvalidParameterValue,
                   "encoding \"{}\" is not {}", name, is_known ? "supported" : "recognized")
      .WithHint(hint + ".");
}

Result<std::string> DecodeText(const CharacterEncoding& encoding, std::string_view bytes) {
  // A character takes at most three bytes in UTF-8.
  RETURN_IF_ERROR(
      CheckValueSize(3 * bytes.size() - 2 * std::ranges::count_if(bytes, absl::ascii_isascii)));
  std::string text;
  RETURN_IF_ERROR(AppendConverted(encoding, /*is_decoding=*/true, bytes, text));
  if (!bytes.empty()) return MakeUntranslatableError(bytes.substr(0, 1), encoding.name, "UTF8");
  RETURN_IF_ERROR(ValidateUtf8(text));
  return text;
}

Status EncodeTextSuffix(const CharacterEncoding& encoding, std::string& text, size_t offset) {
  if (std::all_of(text.begin() + offset, text.end(), absl::ascii_isascii)) return MakeOkStatus();
  const std::string suffix = text.substr(offset);
  text.resize(offset);
  Status status;
  for (std::string_view input = suffix;;) {
    RETURN_IF_ERROR(AppendConverted(encoding, /*is_decoding=*/false, input, text));
    if (input.empty()) return status;
    const std::string_view character =
        input.substr(0, std::max(1, std::countl_one(static_cast<uint8_t>(input[0]))));
    if (status.IsOk()) status = MakeUntranslatableError(character, "UTF8", encoding.name);
    text += '?';
    input.remove_prefix(ValidateUtf8(character).IsOk() ? character.size() : 1);
  }
}

Result<Value> EncodeValueStrings(const CharacterEncoding& encoding, const Value& value,
                                 Arena& arena) {
  const TypeId type = value.GetType();
  if (IsArrayType(type) || type == TypeId::kRecord) {
    ASSIGN_OR_RETURN(std::vector<Value> elements, TryGetElements(value));
    for (Value& element : elements) {
      ASSIGN_OR_RETURN(element, EncodeValueStrings(encoding, element, arena));
    }
    return MakeArray(type, elements, arena);
  }
  if (!IsStringType(type) && !IsJsonType(type) && type != TypeId::kEnum) return value;
  std::string bytes(value.GetBytes());
  RETURN_IF_ERROR(EncodeTextSuffix(encoding, bytes));
  return Value::MakeBytes(type, arena.CopyBytes(bytes));
}

}  // namespace tallydb::sql
