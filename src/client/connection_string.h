#pragma once

#include <map>
#include <memory>

#include "client/connection.h"

namespace tallydb::client {

using ConnectionKeywords = std::map<std::string, std::string>;

// Parses libpq's "keyword=value" pairs or its URI. No error quotes the password.
Result<ConnectionKeywords> ParseConnectionString(std::string_view text);
std::string FormatConnectionString(const ConnectionKeywords& keywords);

// The servers that a connection string selects.
struct ConnectionTarget {
  // Requires `host` and `user`: no default comes from the environment.
  static Result<ConnectionTarget> Parse(std::string_view text);

  std::vector<HostAndPort> endpoints;
  ConnectionOptions options;
  std::string session_attributes = "any";  // target_session_attrs
  Duration connect_timeout = std::chrono::seconds(5);
};

// A connection that owns its options.
class TargetConnection : private ConnectionOptions, public Connection {
 public:
  // Connects to the first endpoint of `target` that has its session attributes.
  static Result<std::unique_ptr<TargetConnection>> Connect(const ConnectionTarget& target);

  TargetConnection(const HostAndPort& endpoint, const ConnectionOptions& options)
      : ConnectionOptions(options), Connection(endpoint, *this), endpoint_(endpoint) {}

  const HostAndPort& GetEndpoint() const { return endpoint_; }
  // Runs `sql`, which must return a row, and returns its first value. NULL is an empty string.
  Result<std::string> QueryValue(std::string_view sql);

 private:
  Status CheckSessionAttributes(std::string_view attributes);

  const HostAndPort endpoint_;
};

}  // namespace tallydb::client
