#pragma once

// Encoders of server-to-client messages. Each appends to `output`.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/status.h"
#include "sql/session/client_connection.h"
#include "sql/types/character_encoding.h"

namespace tallydb::pgwire {

// A type byte, then a length that counts itself and the body.
inline constexpr size_t kMessageHeaderSizeBytes = 5;

enum class BackendType : char {
  kAuthentication = 'R',
  kBackendKeyData = 'K',
  kBindComplete = '2',
  kCloseComplete = '3',
  kCommandComplete = 'C',
  kCopyBothResponse = 'W',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyInResponse = 'G',
  kCopyOutResponse = 'H',
  kDataRow = 'D',
  kEmptyQueryResponse = 'I',
  kErrorResponse = 'E',
  kNegotiateProtocolVersion = 'v',
  kNoData = 'n',
  kNoticeResponse = 'N',
  kNotificationResponse = 'A',
  kParameterDescription = 't',
  kParameterStatus = 'S',
  kParseComplete = '1',
  kPortalSuspended = 's',
  kReadyForQuery = 'Z',
  kRowDescription = 'T',
};

inline void AppendMessageHeader(std::string& output, BackendType type, size_t body_size_bytes) {
  char header[kMessageHeaderSizeBytes] = {static_cast<char>(type)};
  StoreBigEndian(header + 1, static_cast<uint32_t>(body_size_bytes + sizeof(uint32_t)));
  output.append(header, sizeof(header));
}

inline void AppendMessage(std::string& output, BackendType type, std::string_view body = {}) {
  AppendMessageHeader(output, type, body.size());
  if (!body.empty()) output.append(body);
}

// Starts a message of unknown length, and returns its offset for EndMessage.
inline size_t BeginMessage(std::string& output, BackendType type) {
  AppendMessageHeader(output, type, 0);
  return output.size() - kMessageHeaderSizeBytes;
}

inline void EndMessage(std::string& output, size_t offset) {
  StoreBigEndian(&output[offset + 1], static_cast<uint32_t>(output.size() - offset - 1));
}

// Appends `text` up to its first NUL byte, and a terminator.
inline void AppendString(std::string& output, std::string_view text) {
  output.append(text.substr(0, text.find('\0'))).push_back('\0');
}

// `type` is kErrorResponse or kNoticeResponse; `severity` is "ERROR", "FATAL", "NOTICE" and so on.
void AppendReport(std::string& output, BackendType type, std::string_view severity,
                  const ErrorFields& fields);
void AppendFatalError(std::string& output, const Status& status);
void AppendRowDescription(std::string& output, std::span<const sql::FieldDescription> fields,
                          const sql::CharacterEncoding* encoding);
void AppendParameterDescription(std::string& output, std::span<const uint32_t> type_oids);
// `type` is kCopyInResponse or kCopyOutResponse. The format is textual.
void AppendCopyResponse(std::string& output, BackendType type, int column_count, bool is_binary);

}  // namespace tallydb::pgwire
