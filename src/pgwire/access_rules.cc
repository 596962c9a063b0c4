#include "pgwire/access_rules.h"

#include <arpa/inet.h>

#include <algorithm>

namespace tallydb::pgwire {
namespace {

// A socket that listens on an IPv6 wildcard reports an IPv4 client in the mapped form.
std::optional<IpAddress> ParseClientHost(std::string_view host) {
  return IpAddress::Parse(std::string(host.substr(0, host.find('%'))));
}

bool ContainsAddress(const AccessRule::Network& network, const IpAddress& address) {
  if (network.address.is_version6 != address.is_version6) return false;
  for (size_t i = 0; i < address.bytes.size(); ++i) {
    if (((address.bytes[i] ^ network.address.bytes[i]) & network.mask.bytes[i]) != 0) return false;
  }
  return true;
}

Result<bool> MatchesDatabase(const AccessToken& token, const LoginRequest& request) {
  if (token.IsKeyword("all")) return true;
  // As in PostgreSQL, this keyword selects physical replication, not logical.
  if (token.IsKeyword("replication")) return false;
  if (token.IsKeyword("sameuser")) return request.database_name == request.user_name;
  if (token.IsKeyword("samerole") || token.IsKeyword("samegroup"))
    return request.is_member_of_role(request.database_name);
  return token.text == request.database_name;
}

Result<bool> MatchesUser(const AccessToken& token, const LoginRequest& request) {
  if (!token.is_quoted && token.text.starts_with('+'))
    return request.is_member_of_role(token.text.substr(1));
  return token.IsKeyword("all") || token.text == request.user_name;
}

template <auto kMatchesToken>
Result<bool> MatchesAnyToken(const std::vector<AccessToken>& tokens, const LoginRequest& request) {
  for (const AccessToken& token : tokens) {
    ASSIGN_OR_RETURN(const bool matches, kMatchesToken(token, request));
    if (matches) return true;
  }
  return false;
}

Result<bool> MatchesRule(const AccessRule& rule, const LoginRequest& request,
                         const IpAddress& address) {
  if (!(request.transport.tls ? rule.matches_tls : rule.matches_plaintext)) return false;
  if (rule.network && !ContainsAddress(*rule.network, address)) return false;
  ASSIGN_OR_RETURN(const bool matches_database,
                   MatchesAnyToken<MatchesDatabase>(rule.databases, request));
  if (!matches_database) return false;
  return MatchesAnyToken<MatchesUser>(rule.users, request);
}

Status CheckClientCertificate(CertificateCheck check, const LoginRequest& request) {
  if (check == CertificateCheck::kNone) return MakeOkStatus();
  const std::optional<TlsDetails>& tls = request.transport.tls;
  if (!tls || !tls->client_certificate) {
    return {StatusCode::kInvalidAuthorizationSpecification,
            "connection requires a valid client certificate"};
  }
  if (check == CertificateCheck::kIssuer ||
      tls->client_certificate->common_name == request.user_name) {
    return MakeOkStatus();
  }
  return MakeError(StatusCode::kInvalidAuthorizationSpecification,
                   "certificate authentication failed for user \"{}\": the common name differs",
                   request.user_name);
}

Status MakeAccessRefusal(std::string_view cause, const LoginRequest& request) {
  return MakeError(StatusCode::kInvalidAuthorizationSpecification,
                   R"({} for host "{}", user "{}", database "{}", {})", cause,
                   request.transport.client_address.host, request.user_name, request.database_name,
                   request.transport.tls ? "SSL encryption" : "no encryption");
}

}  // namespace

std::optional<IpAddress> IpAddress::Parse(const std::string& text) {
  IpAddress address{.is_version6 = text.find(':') != std::string::npos};
  if (inet_pton(address.is_version6 ? AF_INET6 : AF_INET, text.c_str(), address.bytes.data()) != 1)
    return std::nullopt;
  return address;
}

Result<AuthenticationMethod> SelectAuthenticationMethod(const std::vector<AccessRule>& rules,
                                                        const LoginRequest& request) {
  const std::optional<IpAddress> address = ParseClientHost(request.transport.client_address.host);
  if (!address) return MakeAccessRefusal("no IP address", request);
  for (const AccessRule& rule : rules) {
    ASSIGN_OR_RETURN(const bool matches, MatchesRule(rule, request, *address));
    if (!matches) continue;
    if (rule.method == AuthenticationMethod::kReject)
      return MakeAccessRefusal("pg_hba.conf rejects connection", request);
    RETURN_IF_ERROR(CheckClientCertificate(rule.certificate_check, request));
    return rule.method;
  }
  return MakeAccessRefusal("no pg_hba.conf entry", request);
}

}  // namespace tallydb::pgwire
