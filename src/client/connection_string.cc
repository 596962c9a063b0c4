#include "client/connection_string.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <charconv>

namespace tallydb::client {
namespace {

constexpr char kDefaultPort[] = "5432";

Status MakeConnectionSyntaxError(std::string_view cause) {
  return MakeError(StatusCode::kSyntaxError, "invalid connection string syntax: {}", cause);
}

// Removes and returns the text before the first of `delimiters`, or all of it.
std::string_view ConsumeUntil(std::string_view& text, std::string_view delimiters) {
  const std::string_view prefix = text.substr(0, text.find_first_of(delimiters));
  text.remove_prefix(prefix.size());
  return prefix;
}

bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

Result<std::string> DecodePercentEscapes(std::string_view text) {
  std::string output(ConsumeUntil(text, "%"));
  while (ConsumePrefix(text, "%")) {
    uint8_t byte = 0;
    if (text.size() < 2 ||
        std::from_chars(text.data(), text.data() + 2, byte, 16).ptr != text.data() + 2 || byte == 0)
      return MakeConnectionSyntaxError("invalid percent-encoded token");
    output += static_cast<char>(byte);
    text.remove_prefix(2);
    output += ConsumeUntil(text, "%");
  }
  return output;
}

// `text` follows the scheme.
Result<ConnectionKeywords> ParseUri(std::string_view text) {
  ConnectionKeywords keywords;
  if (text.find('@') < text.find('/')) {
    keywords["user"] = ConsumeUntil(text, ":@");
    if (ConsumePrefix(text, ":")) keywords["password"] = ConsumeUntil(text, "@");
    text.remove_prefix(1);
  }
  std::vector<std::string> hosts;
  std::vector<std::string> ports;
  do {
    const bool is_ipv6 = ConsumePrefix(text, "[");
    hosts.emplace_back(ConsumeUntil(text, is_ipv6 ? "]" : ":,/?"));
    if (is_ipv6 && !ConsumePrefix(text, "]")) return MakeConnectionSyntaxError("missing \"]\"");
    ports.emplace_back(ConsumePrefix(text, ":") ? ConsumeUntil(text, ",/?") : kDefaultPort);
  } while (ConsumePrefix(text, ","));
  keywords["host"] = absl::StrJoin(hosts, ",");
  keywords["port"] = absl::StrJoin(ports, ",");
  if (ConsumePrefix(text, "/")) keywords["dbname"] = ConsumeUntil(text, "?");
  while ((ConsumePrefix(text, "?") || ConsumePrefix(text, "&")) && !text.empty()) {
    const std::string name(ConsumeUntil(text, "=&"));
    if (!ConsumePrefix(text, "="))
      return MakeConnectionSyntaxError("missing \"=\" after a keyword");
    keywords[name] = ConsumeUntil(text, "&");
  }
  if (!text.empty()) return MakeConnectionSyntaxError("unexpected text after the host");
  for (auto& [name, value] : keywords) {
    ASSIGN_OR_RETURN(value, DecodePercentEscapes(value));
  }
  return keywords;
}

Status ApplyKeyword(const std::string& name, const std::string& value, ConnectionTarget& target) {
  bool is_valid = true;
  if (name == "user") {
    target.options.user = value;
  } else if (name == "password") {
    target.options.password = value;
  } else if (name == "dbname") {
    target.options.database = value;
  } else if (name == "sslrootcert") {
    if (value == "system") {  // For libpq it is no path, and implies verify-full.
      return Status(StatusCode::kFeatureNotSupported, "sslrootcert=system is not supported")
          .WithHint("Give the path of the system's root certificates, and sslmode=verify-full.");
    }
    target.options.root_certificate_path = value;
  } else if (name == "sslmode") {
    ASSIGN_OR_RETURN(target.options.tls_mode, ParseTlsMode(value));
  } else if (name == "application_name" || name == "options") {
    target.options.startup_parameters.emplace_back(name, value);
  } else if (name == "connect_timeout") {
    int seconds = 0;
    is_valid = absl::SimpleAtoi(value, &seconds);
    target.connect_timeout = std::chrono::seconds(seconds > 0 && seconds < 3600 ? seconds : 3600);
  } else if (name == "target_session_attrs") {
    constexpr std::string_view kValues[] = {"any",     "read-write", "read-only",
                                            "primary", "standby",    "prefer-standby"};
    is_valid = std::ranges::count(kValues, value) > 0;
    target.session_attributes = value;
  } else if (name != "host" && name != "port") {
    return MakeError(StatusCode::kFeatureNotSupported, "connection option \"{}\" is not supported",
                     name);
  }
  if (is_valid) return {};
  return MakeError(StatusCode::kInvalidParameterValue, "invalid {} \"{}\"", name, value);
}

}  // namespace

Result<ConnectionKeywords> ParseConnectionString(std::string_view text) {
  if (ConsumePrefix(text, "postgresql://") || ConsumePrefix(text, "postgres://"))
    return ParseUri(text);
  const auto skip_whitespace = [&] {
    while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  };
  ConnectionKeywords keywords;
  for (skip_whitespace(); !text.empty(); skip_whitespace()) {
    const std::string name(ConsumeUntil(text, "= \t\r\n"));
    skip_whitespace();
    if (!ConsumePrefix(text, "="))
      return MakeConnectionSyntaxError("missing \"=\" after a keyword");
    skip_whitespace();
    const bool is_quoted = ConsumePrefix(text, "'");
    std::string value;
    for (; !text.empty() && (is_quoted ? text.front() != '\'' : !absl::ascii_isspace(text.front()));
         text.remove_prefix(1)) {
      if (text.size() > 1) ConsumePrefix(text, "\\");
      value += text.front();
    }
    if (is_quoted && !ConsumePrefix(text, "'"))
      return MakeConnectionSyntaxError("unterminated quoted string");
    keywords[name] = std::move(value);
  }
  return keywords;
}

std::string FormatConnectionString(const ConnectionKeywords& keywords) {
  return absl::StrJoin(keywords, " ", [](std::string* output, const auto& entry) {
    *output += fmt::format("{}='{}'", entry.first,
                           absl::StrReplaceAll(entry.second, {{"\\", "\\\\"}, {"'", "\\'"}}));
  });
}

Result<ConnectionTarget> ConnectionTarget::Parse(std::string_view text) {
  ASSIGN_OR_RETURN(ConnectionKeywords keywords, ParseConnectionString(text));
  std::erase_if(keywords, [](const auto& entry) { return entry.second.empty(); });
  for (const char* name : {"host", "user"}) {
    if (!keywords.contains(name))
      return MakeError(StatusCode::kInvalidParameterValue, "the connection string has no {}", name);
  }
  if (keywords["host"].find('/') != std::string::npos)
    return Status(StatusCode::kFeatureNotSupported, "a Unix-domain socket is not supported");
  keywords.try_emplace("port", kDefaultPort);
  keywords.try_emplace("dbname", keywords["user"]);
  ConnectionTarget target;
  for (const auto& [name, value] : keywords) RETURN_IF_ERROR(ApplyKeyword(name, value, target));
  ASSIGN_OR_RETURN(target.endpoints, ParseEndpoints(keywords["host"], keywords["port"]));
  return target;
}

Result<std::unique_ptr<TargetConnection>> TargetConnection::Connect(
    const ConnectionTarget& target) {
  std::vector<std::string_view> passes = {target.session_attributes};
  if (target.session_attributes == "prefer-standby") passes = {"standby", "any"};
  Status error;
  for (const std::string_view attributes : passes) {
    for (const HostAndPort& endpoint : target.endpoints) {
      auto connection = std::make_unique<TargetConnection>(endpoint, target.options);
      connection->SetResponseTimeout(target.connect_timeout);
      Status status = connection->Open();
      if (status.IsOk()) status = connection->CheckSessionAttributes(attributes);
      connection->SetResponseTimeout(target.options.response_timeout);
      if (status.IsOk()) return connection;
      // The refusal of a server says more than the absence of another.
      if (error.IsOk() || status.GetCode() != StatusCode::kConnectionFailure)
        error = std::move(status);
    }
  }
  return error;
}

Result<std::string> TargetConnection::QueryValue(std::string_view sql) {
  ASSIGN_OR_RETURN(const Row row, QueryRow(sql));
  return row.empty() ? "" : row.front().value_or("");
}

Status TargetConnection::CheckSessionAttributes(std::string_view attributes) {
  if (attributes == "any") return {};
  ASSIGN_OR_RETURN(
      const std::string value,
      QueryValue(attributes.starts_with("read") ? "SHOW transaction_read_only"
                                                : "SELECT pg_catalog.pg_is_in_recovery()"));
  if ((value == "on" || value == "t") == (attributes == "read-only" || attributes == "standby"))
    return {};
  return MakeError(StatusCode::kConnectionFailure,
                   "server {} does not match target_session_attrs={}", endpoint_.ToString(),
                   attributes);
}

}  // namespace tallydb::client
