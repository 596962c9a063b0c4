#include "server/change_stream/resume_token.h"

#include <absl/strings/escaping.h>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb {
namespace {

constexpr uint32_t kResumeTokenFormatVersion = 1;

}  // namespace

std::string FormatResumeToken(const ResumeToken& token) {
  std::string payload;
  AppendVarint(payload, ToInteger(token.index));
  AppendBigEndian(payload, token.entry_checksum);
  return absl::WebSafeBase64Escape(
      EncodeState(kResumeTokenFormatVersion, payload + token.formatter_state));
}

Result<ResumeToken> ParseResumeToken(const std::string& text) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(text, &bytes))
    return MakeError(StatusCode::kInvalidParameterValue, "\"{}\" is not a resume token", text);
  ASSIGN_OR_RETURN(const auto payload,
                   DecodeState("the resume token", kResumeTokenFormatVersion, bytes));
  ByteReader reader(payload);
  return ResumeToken{LogIndex{reader.ReadVarint()}, reader.ReadBigEndian<uint64_t>(),
                     std::string(reader.GetRemaining())};
}

}  // namespace tallydb
