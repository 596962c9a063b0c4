#include "sql/catalog/scram_verifier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>
#include <vector>

#include "base/check.h"

namespace tallydb::sql {
namespace {

constexpr char kMechanism[] = "SCRAM-SHA-256";

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

Digest ComputeHmac(const Digest& key, std::string_view message) {
  Digest digest;
  CHECK(HMAC(EVP_sha256(), key.data(), key.size(),
             reinterpret_cast<const unsigned char*>(message.data()), message.size(), digest.data(),
             nullptr) != nullptr,
        "HMAC failed");
  return digest;
}

template <size_t kSize>
std::string EncodeBase64(const std::array<unsigned char, kSize>& bytes) {
  return absl::Base64Escape({reinterpret_cast<const char*>(bytes.data()), kSize});
}

}  // namespace

std::string MakeScramVerifier(std::string_view password, int iteration_count) {
  std::array<unsigned char, 16> salt;
  CHECK(RAND_bytes(salt.data(), salt.size()) == 1, "RAND_bytes failed");
  Digest salted_password;
  CHECK(
      PKCS5_PBKDF2_HMAC(password.data(), password.size(), salt.data(), salt.size(), iteration_count,
                        EVP_sha256(), salted_password.size(), salted_password.data()) == 1,
      "PBKDF2 failed: iteration_count={}", iteration_count);
  const Digest client_key = ComputeHmac(salted_password, "Client Key");
  Digest stored_key;
  SHA256(client_key.data(), client_key.size(), stored_key.data());
  return fmt::format("{}${}:{}${}:{}", kMechanism, iteration_count, EncodeBase64(salt),
                     EncodeBase64(stored_key),
                     EncodeBase64(ComputeHmac(salted_password, "Server Key")));
}

std::optional<ScramVerifier> ParseScramVerifier(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  const bool is_valid =
      fields.size() == 5 && fields[0] == kMechanism &&
      absl::SimpleAtoi(fields[1], &verifier.iteration_count) && verifier.iteration_count > 0 &&
      absl::Base64Unescape(fields[2], &verifier.salt) &&
      absl::Base64Unescape(fields[3], &verifier.stored_key) &&
      absl::Base64Unescape(fields[4], &verifier.server_key) &&
      verifier.stored_key.size() == sizeof(Digest) && verifier.server_key.size() == sizeof(Digest);
  return is_valid ? std::optional(verifier) : std::nullopt;
}

}  // namespace tallydb::sql
