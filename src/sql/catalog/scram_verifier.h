#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tallydb::sql {

// The server's secrets of SCRAM-SHA-256 (RFC 5802), as raw bytes.
struct ScramVerifier {
  int iteration_count = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

// Returns SCRAM-SHA-256$<iterations>:<salt>$<StoredKey>:<ServerKey> with a random salt. The
// password is not normalized with SASLprep, which leaves ASCII unchanged.
std::string MakeScramVerifier(std::string_view password, int iteration_count = 4096);

std::optional<ScramVerifier> ParseScramVerifier(std::string_view text);

}  // namespace tallydb::sql
