#pragma once

// The protocol before the first ReadyForQuery: encryption, version negotiation and authentication.

#include <cstdint>
#include <variant>

#include "pgwire/message_stream.h"
#include "pgwire/wire_options.h"
#include "sql/session/database.h"

namespace tallydb::pgwire {

inline constexpr uint32_t kCancelRequestCode = 1234 << 16 | 5678;
inline constexpr uint32_t kSslRequestCode = 1234 << 16 | 5679;
inline constexpr uint32_t kGssEncryptionRequestCode = 1234 << 16 | 5680;

struct CancelRequest {
  int32_t process_id = 0;
  uint32_t cancel_key = 0;
};

// Accepted: all further bytes on the socket are frames of a Multiplexer.
struct MultiplexRequest {};

// The last alternative holds the parameters of a StartupMessage.
using StartupRequest = std::variant<CancelRequest, MultiplexRequest, sql::SettingList>;

Status CheckTlsRequirement(const MessageStream& stream, TlsRequirement requirement,
                           bool is_loopback);

// Answers the encryption requests that precede the request. Enforces options.tls_requirement for a
// MultiplexRequest; the caller must do so for a StartupMessage.
Result<StartupRequest> ReadStartupRequest(MessageStream& stream, const WireOptions& options,
                                          bool is_loopback);

// Removes AuthenticationOk from the end of `output`, if it is there.
void WithdrawAuthenticationOk(std::string& output);
// Applies the access rules and their method to the parameter "user", and buffers AuthenticationOk.
Status AuthenticateClient(MessageStream& stream, const WireOptions& options,
                          const sql::SessionOptions& session_options, sql::Database& database);

}  // namespace tallydb::pgwire
