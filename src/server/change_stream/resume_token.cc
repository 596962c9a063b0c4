#include "server/change_stream/resume_token.h"

#include <absl/strings/escaping.h>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb {
namespace {

constexpr uint32_t kResumeTokenFormatVersion = 1;
// Precedes the optional second part, which has the definition_state.
constexpr char kPartSeparator = ':';

std::string EncodeTokenPart(const std::string& payload) {
  return absl::WebSafeBase64Escape(EncodeState(kResumeTokenFormatVersion, payload));
}

Result<std::string> DecodeTokenPart(const std::string& text) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(text, &bytes))
    return MakeError(StatusCode::kInvalidParameterValue, "\"{}\" is not a resume token", text);
  ASSIGN_OR_RETURN(const auto payload,
                   DecodeState("the resume token", kResumeTokenFormatVersion, bytes));
  return std::string(payload);
}

}  // namespace

std::string FormatResumeToken(const ResumeToken& token) {
  std::string payload;
  AppendVarint(payload, ToInteger(token.index));
  AppendBigEndian(payload, token.entry_checksum);
  std::string text = EncodeTokenPart(payload + token.formatter_state);
  if (!token.definition_state.empty())
    text += kPartSeparator + EncodeTokenPart(token.definition_state);
  return text;
}

Result<ResumeToken> ParseResumeToken(const std::string& text) {
  const size_t separator_offset = text.find(kPartSeparator);
  ASSIGN_OR_RETURN(const std::string payload, DecodeTokenPart(text.substr(0, separator_offset)));
  ByteReader reader(payload);
  ResumeToken token{LogIndex{reader.ReadVarint()}, reader.ReadBigEndian<uint64_t>(),
                    std::string(reader.GetRemaining())};
  if (separator_offset != std::string::npos) {
    ASSIGN_OR_RETURN(token.definition_state, DecodeTokenPart(text.substr(separator_offset + 1)));
  }
  return token;
}

}  // namespace tallydb
