#pragma once

// SCRAM-SHA-256 (RFC 5802 and RFC 7677), as PostgreSQL uses it.

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
inline constexpr std::string_view kScramPlusMechanism = "SCRAM-SHA-256-PLUS";
inline constexpr int kDefaultScramIterationCount = 4096;

// Returns bytes from the cryptographic random number generator.
std::string GenerateRandomBytes(size_t size_bytes);

// What a server stores instead of a password.
struct ScramVerifier {
  int iteration_count = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

// Returns "SCRAM-SHA-256$<iteration count>:<salt>$<stored key>:<server key>" with a random salt.
// Computes for about 2 ms.
std::string MakeScramVerifier(std::string_view password,
                              int iteration_count = kDefaultScramIterationCount);
std::optional<ScramVerifier> ParseScramVerifier(std::string_view text);

std::string ComputeSha256(std::string_view bytes);

// For a password of at least 128 random bits, which gains nothing from iterations. Returns two
// verifiers, separated by a space: the usual one, and one with a single iteration.
std::string MakeRandomPasswordVerifiers(std::string_view password);
// Returns the usual verifier in `text`, a result of either Make function.
std::string_view GetStandardVerifier(std::string_view text);
// Returns the verifier in `text`, a result of either Make function, for the client that sent the
// message `client_first`.
std::optional<ScramVerifier> SelectScramVerifier(std::string_view text,
                                                 std::string_view client_first);

// Returns a verifier that no password matches, with a salt that depends only on the arguments. An
// exchange with it does not reveal that `user_name` has no password.
ScramVerifier MakeMockScramVerifier(std::string_view secret, std::string_view user_name);

// The server side of one exchange; costs two HMACs and one hash. A malformed message is
// kProtocolViolation, and a wrong proof is kInvalidPassword.
class ScramServer {
 public:
  // `certificate_hash` is the tls-server-end-point binding data; empty if the server did not offer
  // kScramPlusMechanism.
  // A proof for `standard_verifier` passes too: a pooler reuses the key that it has verified with
  // that one, whichever salt it gets.
  ScramServer(ScramVerifier verifier, std::string certificate_hash,
              std::optional<ScramVerifier> standard_verifier = std::nullopt)
      : verifier_(std::move(verifier)),
        standard_verifier_(std::move(standard_verifier)),
        certificate_hash_(std::move(certificate_hash)) {}

  // Returns the server-first message.
  Result<std::string> HandleClientFirst(std::string_view mechanism, std::string_view message);
  // Returns the server-final message.
  Result<std::string> HandleClientFinal(std::string_view message);

 private:
  const ScramVerifier verifier_;
  const std::optional<ScramVerifier> standard_verifier_;
  const std::string certificate_hash_;
  std::string expected_final_prefix_;  // "c=<channel binding>,r=<nonce>"
  std::string transcript_;             // "<client-first-bare>,<server-first>,"
};

// The client side of one exchange, without channel binding. Each thread caches its last derived
// key, so that many connections to one role pay for one key derivation.
class ScramClient {
 public:
  explicit ScramClient(std::string password);

  std::string MakeClientFirst() const;
  // Returns the client-final message.
  Result<std::string> HandleServerFirst(std::string_view message);
  Status HandleServerFinal(std::string_view message) const;

 private:
  const std::string password_;
  const std::string nonce_;
  std::string expected_server_final_;
};

}  // namespace tallydb
