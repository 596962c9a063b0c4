#pragma once

// The rules of hba_file, in the format of PostgreSQL's pg_hba.conf.

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/client_transport.h"
#include "base/status.h"

namespace tallydb::pgwire {

enum class AuthenticationMethod : uint8_t { kScram, kTrust, kReject };
enum class CertificateCheck : uint8_t { kNone, kIssuer, kIssuerAndName };

// A word of the file. A quoted one is never a keyword.
struct AccessToken {
  std::string text;
  bool is_quoted = false;

  bool IsKeyword(std::string_view keyword) const { return !is_quoted && text == keyword; }
};

struct IpAddress {
  bool is_version6 = false;
  std::array<uint8_t, 16> bytes{};  // IPv4 uses the first four.

  static std::optional<IpAddress> Parse(const std::string& text);
};

struct AccessRule {
  struct Network {
    IpAddress address;
    IpAddress mask;
  };

  bool matches_tls = false;
  bool matches_plaintext = false;
  std::vector<AccessToken> databases;
  std::vector<AccessToken> users;
  std::optional<Network> network;  // Missing for "all".
  AuthenticationMethod method = AuthenticationMethod::kReject;
  CertificateCheck certificate_check = CertificateCheck::kNone;
};

struct LoginRequest {
  const ClientTransport& transport;
  std::string_view user_name;
  std::string_view database_name;
  // Returns whether the user is a member of the role with this name.
  absl::FunctionRef<Result<bool>(std::string_view)> is_member_of_role;
};

// Fails with kConfigFileError, and names `path` and the line. `can_verify_certificates` says
// whether the server has root certificates for its clients.
Result<std::vector<AccessRule>> ParseAccessRules(std::string_view text, std::string_view path,
                                                 bool can_verify_certificates);

// Applies the first matching rule, including its certificate check. Never returns kReject.
Result<AuthenticationMethod> SelectAuthenticationMethod(const std::vector<AccessRule>& rules,
                                                        const LoginRequest& request);

}  // namespace tallydb::pgwire
