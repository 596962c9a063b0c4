#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <deque>
#include <span>

#include "pgwire/access_rules.h"

namespace tallydb::pgwire {
namespace {

// The fields of a line. Each is a list with commas between its tokens.
using AccessFields = std::deque<std::vector<AccessToken>>;

template <typename... Arguments>
Status MakeRuleError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {StatusCode::kConfigFileError, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

Result<AccessToken> ConsumeAccessToken(std::string_view& line) {
  AccessToken token{.is_quoted = line.starts_with('"')};
  bool is_in_quotes = false;
  for (; !line.empty(); line.remove_prefix(1)) {
    const char character = line.front();
    if (!is_in_quotes && (absl::ascii_isspace(character) || character == ',' || character == '#'))
      break;
    if (character == '\0') return MakeRuleError("the line has a NUL byte; save the file as UTF-8");
    if (character != '"') {
      token.text.push_back(character);
    } else if (is_in_quotes && line.starts_with("\"\"")) {
      token.text.push_back(character);
      line.remove_prefix(1);
    } else {
      is_in_quotes = !is_in_quotes;
    }
  }
  if (is_in_quotes) return MakeRuleError("a quotation mark is not closed");
  return token;
}

Result<AccessFields> SplitAccessFields(std::string_view line) {
  AccessFields fields;
  bool continues_list = false;
  while (true) {
    line.remove_prefix(std::min(line.find_first_not_of(" \t\v\f,"), line.size()));
    if (line.empty() || line.starts_with('#')) return fields;
    ASSIGN_OR_RETURN(AccessToken token, ConsumeAccessToken(line));
    if (!continues_list) fields.emplace_back();
    fields.back().push_back(std::move(token));
    continues_list = line.starts_with(',');
  }
}

Result<std::vector<AccessToken>> TakeTokenList(AccessFields& fields, std::string_view name) {
  if (fields.empty()) return MakeRuleError("the line ends before the {}", name);
  std::vector<AccessToken> tokens = std::move(fields.front());
  fields.pop_front();
  return tokens;
}

Result<AccessToken> TakeSingleToken(AccessFields& fields, std::string_view name) {
  ASSIGN_OR_RETURN(std::vector<AccessToken> tokens, TakeTokenList(fields, name));
  if (tokens.size() > 1) return MakeRuleError("the {} has several values", name);
  return std::move(tokens.front());
}

Result<std::vector<AccessToken>> TakeNameList(AccessFields& fields, std::string_view name) {
  ASSIGN_OR_RETURN(std::vector<AccessToken> tokens, TakeTokenList(fields, name));
  for (const AccessToken& token : tokens) {
    if (token.text.starts_with('/'))
      return MakeRuleError("the regular expression \"{}\" is not supported", token.text);
    if (!token.is_quoted && token.text.starts_with('@'))
      return MakeRuleError("the file reference \"{}\" is not supported", token.text);
  }
  return tokens;
}

Result<IpAddress> ParsePrefixMask(const std::string& text, bool is_version6) {
  const int maximum_bit_count = is_version6 ? 128 : 32;
  int bit_count = 0;
  if (!absl::SimpleAtoi(text, &bit_count) || bit_count < 0 || bit_count > maximum_bit_count)
    return MakeRuleError("invalid CIDR mask \"{}\": expected 0 to {}", text, maximum_bit_count);
  IpAddress mask{.is_version6 = is_version6};
  for (int bit = 0; bit < bit_count; ++bit) mask.bytes[bit / 8] |= 0x80 >> bit % 8;
  return mask;
}

Status ParseRuleNetwork(AccessFields& fields, AccessRule& rule) {
  ASSIGN_OR_RETURN(const AccessToken token, TakeSingleToken(fields, "address"));
  if (token.IsKeyword("all")) return MakeOkStatus();
  const size_t slash_offset = token.text.find('/');
  const std::optional<IpAddress> address = IpAddress::Parse(token.text.substr(0, slash_offset));
  if (!address) {
    return MakeRuleError("unsupported address \"{}\": expected all, or an IP address with a mask",
                         token.text);
  }
  constexpr std::array<uint8_t, 12> kMappedPrefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF};
  if (address->is_version6 &&
      std::ranges::equal(std::span(address->bytes).first(kMappedPrefix.size()), kMappedPrefix))
    return MakeRuleError("the address \"{}\" matches no client: write it as IPv4", token.text);
  if (slash_offset != std::string::npos) {
    ASSIGN_OR_RETURN(const IpAddress mask,
                     ParsePrefixMask(token.text.substr(slash_offset + 1), address->is_version6));
    rule.network = {*address, mask};
    return MakeOkStatus();
  }
  ASSIGN_OR_RETURN(const AccessToken mask_token, TakeSingleToken(fields, "mask"));
  const std::optional<IpAddress> mask = IpAddress::Parse(mask_token.text);
  if (!mask || mask->is_version6 != address->is_version6)
    return MakeRuleError(R"(invalid mask "{}" for the address "{}")", mask_token.text, token.text);
  rule.network = {*address, *mask};
  return MakeOkStatus();
}

Status ParseRuleMethod(AccessFields& fields, AccessRule& rule) {
  ASSIGN_OR_RETURN(const AccessToken method, TakeSingleToken(fields, "authentication method"));
  const bool is_certificate_method = method.text == "cert";
  // PostgreSQL, too, uses SCRAM for md5 if the stored password is a SCRAM verifier.
  if (method.text == "scram-sha-256" || method.text == "md5") {
    rule.method = AuthenticationMethod::kScram;
  } else if (method.text == "trust" || is_certificate_method) {
    rule.method = AuthenticationMethod::kTrust;
  } else if (method.text != "reject") {
    return MakeRuleError(
        "unsupported authentication method \"{}\": expected scram-sha-256, md5, cert, trust or "
        "reject",
        method.text);
  }
  if (is_certificate_method) rule.certificate_check = CertificateCheck::kIssuerAndName;
  for (const std::vector<AccessToken>& options : fields) {
    for (const AccessToken& option : options) {
      if (option.text == "clientcert=verify-full") {
        rule.certificate_check = CertificateCheck::kIssuerAndName;
      } else if (option.text == "clientcert=verify-ca" && !is_certificate_method) {
        rule.certificate_check = CertificateCheck::kIssuer;
      } else if (option.text != "clientname=CN") {
        return MakeRuleError("unsupported option \"{}\" of the method {}", option.text,
                             method.text);
      }
    }
  }
  return MakeOkStatus();
}

Result<AccessRule> ParseAccessRule(AccessFields fields, bool can_verify_certificates) {
  ASSIGN_OR_RETURN(const AccessToken type, TakeSingleToken(fields, "connection type"));
  // The server has neither a Unix socket nor GSSAPI, so these rules match no connection.
  if (type.text == "local" || type.text == "hostgssenc") return AccessRule();
  const bool matches_both = type.text == "host" || type.text == "hostnogssenc";
  AccessRule rule{.matches_tls = matches_both || type.text == "hostssl",
                  .matches_plaintext = matches_both || type.text == "hostnossl"};
  if (!rule.matches_tls && !rule.matches_plaintext) {
    return MakeRuleError("unsupported connection type \"{}\": expected host, hostssl or hostnossl",
                         type.text);
  }
  ASSIGN_OR_RETURN(rule.databases, TakeNameList(fields, "database"));
  ASSIGN_OR_RETURN(rule.users, TakeNameList(fields, "role"));
  RETURN_IF_ERROR(ParseRuleNetwork(fields, rule));
  RETURN_IF_ERROR(ParseRuleMethod(fields, rule));
  if (rule.certificate_check == CertificateCheck::kNone) return rule;
  if (rule.matches_plaintext) return MakeRuleError("a client certificate needs the type hostssl");
  if (!can_verify_certificates)
    return MakeRuleError("a client certificate needs TLS and the setting tls_client_ca_file");
  return rule;
}

}  // namespace

Result<std::vector<AccessRule>> ParseAccessRules(std::string_view text, std::string_view path,
                                                 bool can_verify_certificates) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const std::vector<std::string> lines =
      absl::StrSplit(absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}, {"\r", "\n"}}), '\n');
  std::vector<AccessRule> rules;
  for (size_t index = 0; index < lines.size(); ++index) {
    const size_t line_number = index + 1;
    std::string line = lines[index];
    while (lines[index].ends_with('\\') && index + 1 < lines.size()) {
      line.pop_back();
      line += lines[++index];
    }
    Result<AccessFields> fields = SplitAccessFields(line);
    if (fields.IsOk() && fields->empty()) continue;
    Result<AccessRule> rule = fields.IsOk()
                                  ? ParseAccessRule(*std::move(fields), can_verify_certificates)
                                  : fields.GetStatus();
    if (!rule.IsOk()) {
      return MakeRuleError("hba_file \"{}\", line {}: {}", path, line_number,
                           rule.GetStatus().GetMessage());
    }
    rules.push_back(*std::move(rule));
  }
  if (rules.empty()) return MakeRuleError("hba_file \"{}\" has no rule", path);
  return rules;
}

}  // namespace tallydb::pgwire
