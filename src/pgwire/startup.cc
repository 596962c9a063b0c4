#include "pgwire/startup.h"

#include <algorithm>

#include "base/coding.h"
#include "base/scram.h"
#include "pgwire/backend_messages.h"

namespace tallydb::pgwire {
namespace {

constexpr size_t kMaximumLoginMessageSizeBytes = 10'000;
constexpr uint32_t kProtocolVersion = 3 << 16;

enum class AuthenticationStep : uint32_t {
  kOk = 0,
  kSasl = 10,
  kSaslContinue = 11,
  kSaslFinal = 12
};

void AppendAuthenticationStep(std::string& output, AuthenticationStep step, std::string_view data) {
  AppendMessageHeader(output, BackendType::kAuthentication, sizeof(step) + data.size());
  AppendBigEndian(output, static_cast<uint32_t>(step));
  output.append(data);
}

// Sends one step and returns the body of the client's answer.
Result<std::string_view> ExchangeSaslStep(MessageStream& stream, AuthenticationStep step,
                                          std::string_view data) {
  AppendAuthenticationStep(stream.GetOutput(), step, data);
  RETURN_IF_ERROR(stream.Flush());
  ASSIGN_OR_RETURN(const FrontendMessage reply, stream.ReadMessage(kMaximumLoginMessageSizeBytes));
  RETURN_IF_ERROR(reply.size_status);
  if (reply.type != FrontendType::kSaslResponse) {
    return MakeError(StatusCode::kProtocolViolation,
                     "expected a SASL response, got message type 0x{:02X}",
                     static_cast<uint8_t>(reply.type));
  }
  return reply.body;
}

// Decodes the parameters, and buffers NegotiateProtocolVersion if the client asks for more
// than 3.0.
Result<sql::SettingList> ParseStartupMessage(uint32_t version, ByteReader& reader,
                                             std::string& output) {
  if (version >> 16 != kProtocolVersion >> 16) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "unsupported frontend protocol {}.{}: the server supports 3.0", version >> 16,
                     version & 0xFFFF);
  }
  sql::SettingList parameters;
  std::string extension_names;
  uint32_t extension_count = 0;
  for (std::string_view name; !(name = reader.ReadNulTerminated()).empty();) {
    const std::string_view value = reader.ReadNulTerminated();
    if (name.starts_with("_pq_.")) {
      AppendString(extension_names, name);
      ++extension_count;
    } else if (std::ranges::count(parameters, name, &sql::SettingList::value_type::first) > 0) {
      // With two values of "user", authentication and the session could select different ones.
      return MakeError(StatusCode::kProtocolViolation, "duplicate startup parameter \"{}\"", name);
    } else {
      parameters.emplace_back(name, value);
    }
  }
  if (reader.HasFailed() || !reader.IsAtEnd()) {
    return MakeError(StatusCode::kProtocolViolation, "invalid format of the startup packet");
  }
  if (version != kProtocolVersion || extension_count > 0) {
    std::string body;
    AppendBigEndian(body, kProtocolVersion);
    AppendBigEndian(body, extension_count);
    AppendMessage(output, BackendType::kNegotiateProtocolVersion, body + extension_names);
  }
  return parameters;
}

Status RunScramExchange(MessageStream& stream, const WireOptions& options,
                        std::string_view user_name, sql::Database& database) {
  ASSIGN_OR_RETURN(const std::string verifier_text, database.FindPasswordVerifier(user_name));
  const std::string certificate_hash =
      stream.IsEncrypted() ? options.tls_context->GetCertificateHash() : "";

  std::string mechanisms;
  if (!certificate_hash.empty()) AppendString(mechanisms, kScramPlusMechanism);
  AppendString(mechanisms, kScramMechanism);
  mechanisms.push_back('\0');
  ASSIGN_OR_RETURN(const std::string_view initial_response,
                   ExchangeSaslStep(stream, AuthenticationStep::kSasl, mechanisms));
  ByteReader reader(initial_response);
  const std::string_view mechanism = reader.ReadNulTerminated();
  const std::string_view client_first = reader.ReadBytes(reader.ReadBigEndian<uint32_t>());
  std::optional<ScramVerifier> verifier = SelectScramVerifier(verifier_text, client_first);
  if (!verifier) verifier = MakeMockScramVerifier(options.mock_salt_secret, user_name);
  ScramServer scram(*std::move(verifier), certificate_hash,
                    ParseScramVerifier(GetStandardVerifier(verifier_text)));
  ASSIGN_OR_RETURN(const auto server_first, scram.HandleClientFirst(mechanism, client_first));
  ASSIGN_OR_RETURN(const std::string_view client_final,
                   ExchangeSaslStep(stream, AuthenticationStep::kSaslContinue, server_first));
  const Result<std::string> server_final = scram.HandleClientFinal(client_final);
  if (server_final.GetStatus().GetCode() == StatusCode::kInvalidPassword) {
    return MakeError(StatusCode::kInvalidPassword, "password authentication failed for user \"{}\"",
                     user_name);
  }
  RETURN_IF_ERROR(server_final.GetStatus());
  AppendAuthenticationStep(stream.GetOutput(), AuthenticationStep::kSaslFinal, *server_final);
  return MakeOkStatus();
}

}  // namespace

Status CheckTlsRequirement(const MessageStream& stream, TlsRequirement requirement,
                           bool is_loopback) {
  if (stream.IsEncrypted() || stream.IsProxyEncrypted() || requirement == TlsRequirement::kNever ||
      (requirement == TlsRequirement::kOffLoopback && is_loopback)) {
    return MakeOkStatus();
  }
  return MakeError(StatusCode::kInvalidAuthorizationSpecification,
                   "the server requires TLS for this connection")
      .WithHint("Connect with sslmode=verify-full or sslmode=require.");
}

Result<StartupRequest> ReadStartupRequest(MessageStream& stream, const WireOptions& options,
                                          bool is_loopback) {
  if (options.tls_context != nullptr && !stream.IsChannel())
    RETURN_IF_ERROR(stream.AcceptDirectTls(*options.tls_context));
  bool has_requested_ssl = stream.IsEncrypted();
  bool has_requested_gss = false;
  while (true) {
    ASSIGN_OR_RETURN(const std::string_view packet,
                     stream.ReadStartupPacket(kMaximumLoginMessageSizeBytes));
    ByteReader reader(packet);
    const auto code = reader.ReadBigEndian<uint32_t>();
    if (code == kCancelRequestCode) {
      const CancelRequest request{reader.ReadBigEndian<int32_t>(),
                                  reader.ReadBigEndian<uint32_t>()};
      // A key of another length matches no session, and a cancel request gets no answer.
      if (reader.HasFailed() || !reader.IsAtEnd()) return MakeNormalClosure();
      return request;
    }
    if ((code == kSslRequestCode && !std::exchange(has_requested_ssl, true)) ||
        (code == kGssEncryptionRequestCode && !std::exchange(has_requested_gss, true))) {
      const bool accepts_tls =
          code == kSslRequestCode && options.tls_context != nullptr && !stream.IsChannel();
      stream.GetOutput().push_back(accepts_tls ? 'S' : 'N');
      RETURN_IF_ERROR(stream.Flush());
      if (accepts_tls) RETURN_IF_ERROR(stream.AcceptTls(*options.tls_context));
      continue;
    }
    if (code == kMultiplexRequestCode && !stream.IsChannel()) {
      RETURN_IF_ERROR(CheckTlsRequirement(stream, options.tls_requirement, is_loopback));
      if (stream.HasBufferedInput()) {
        return MakeError(StatusCode::kProtocolViolation, "received data after MultiplexRequest");
      }
      stream.GetOutput().push_back(kMultiplexAcceptance);
      RETURN_IF_ERROR(stream.Flush());
      return MultiplexRequest{};
    }
    ASSIGN_OR_RETURN(auto parameters, ParseStartupMessage(code, reader, stream.GetOutput()));
    return StartupRequest(std::move(parameters));
  }
}

void WithdrawAuthenticationOk(std::string& output) {
  std::string message;
  AppendAuthenticationStep(message, AuthenticationStep::kOk, "");
  if (output.ends_with(message)) output.resize(output.size() - message.size());
}

Status AuthenticateClient(MessageStream& stream, const WireOptions& options,
                          const sql::SessionOptions& session_options, sql::Database& database) {
  const std::string_view user_name = session_options.GetUserName();
  if (user_name.empty()) {
    return MakeError(StatusCode::kInvalidAuthorizationSpecification,
                     "no user name specified in the startup packet");
  }
  AuthenticationMethod method = AuthenticationMethod::kScram;
  if (!options.access_rules.empty()) {
    const auto is_member_of_role = [&](std::string_view role_name) {
      return database.IsMemberOfRole(user_name, role_name);
    };
    ASSIGN_OR_RETURN(
        method, SelectAuthenticationMethod(options.access_rules,
                                           {session_options.transport, user_name,
                                            session_options.GetDatabaseName(), is_member_of_role}));
  }
  if (method != AuthenticationMethod::kTrust)
    RETURN_IF_ERROR(RunScramExchange(stream, options, user_name, database));
  AppendAuthenticationStep(stream.GetOutput(), AuthenticationStep::kOk, "");
  return MakeOkStatus();
}

}  // namespace tallydb::pgwire
