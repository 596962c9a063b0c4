#include "base/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <unicode/usprep.h>
#include <unicode/ustring.h>

#include <algorithm>
#include <tuple>
#include <vector>

namespace tallydb {
namespace {

constexpr size_t kKeySizeBytes = SHA256_DIGEST_LENGTH;
constexpr size_t kSaltSizeBytes = 16;
constexpr size_t kNonceSizeBytes = 18;

const uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}
uint8_t* GetMutableBytes(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }

std::string EncodeBase64(const std::string& bytes) { return absl::Base64Escape(bytes); }

std::string ComputeHmac(std::string_view key, std::string_view message) {
  std::string digest(kKeySizeBytes, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), GetBytes(message),
             message.size(), GetMutableBytes(digest), nullptr) != nullptr,
        "HMAC failed");
  return digest;
}

std::string ComputeXor(std::string left, std::string_view right) {
  for (size_t index = 0; index < left.size(); ++index) left[index] ^= right[index];
  return left;
}

// Applies SASLprep. Like libpq, uses the bytes as they are if SASLprep rejects them.
std::string NormalizePassword(std::string_view password) {
  if (std::ranges::all_of(password, [](uint8_t byte) { return byte < 0x80; })) {
    return std::string(password);
  }
  constexpr int32_t kMaximumExpansionFactor = 18;  // Of NFKC.
  const auto capacity = static_cast<int32_t>(password.size()) * kMaximumExpansionFactor;
  std::u16string decoded(capacity, u'\0');
  std::u16string prepared(capacity, u'\0');
  std::string encoded(capacity * 3, '\0');
  int32_t length = 0;
  UErrorCode error = U_ZERO_ERROR;  // Each ICU call does nothing after an error.
  UStringPrepProfile* profile = usprep_openByType(USPREP_RFC4013_SASLPREP, &error);
  u_strFromUTF8(decoded.data(), capacity, &length, password.data(),
                static_cast<int32_t>(password.size()), &error);
  length = usprep_prepare(profile, decoded.data(), length, prepared.data(), capacity,
                          USPREP_DEFAULT, nullptr, &error);
  u_strToUTF8(encoded.data(), capacity * 3, &length, prepared.data(), length, &error);
  usprep_close(profile);
  return U_FAILURE(error) || length == 0 ? std::string(password) : encoded.substr(0, length);
}

struct DerivedKeys {
  std::string client_key;
  std::string server_key;
};

DerivedKeys DeriveKeys(std::string_view password, std::string_view salt, int iteration_count) {
  const std::string normalized = NormalizePassword(password);
  std::string salted_password(kKeySizeBytes, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(normalized.data(), static_cast<int>(normalized.size()), GetBytes(salt),
                          static_cast<int>(salt.size()), iteration_count, EVP_sha256(),
                          kKeySizeBytes, GetMutableBytes(salted_password)) == 1,
        "PBKDF2 failed: iteration_count={}", iteration_count);
  return {ComputeHmac(salted_password, "Client Key"), ComputeHmac(salted_password, "Server Key")};
}

// Returns the value of "<name>=<value>" at `index` of the comma-separated `message`, or "".
std::string GetAttribute(std::string_view message, size_t index, char name) {
  const std::vector<std::string> attributes = absl::StrSplit(std::string(message), ',');
  if (index >= attributes.size() || !attributes[index].starts_with(std::string{name, '='})) {
    return "";
  }
  return attributes[index].substr(2);
}

Status MakeMalformedError(std::string_view reason) {
  return MakeError(StatusCode::kProtocolViolation, "malformed SCRAM message: {}", reason);
}

}  // namespace

std::string ComputeSha256(std::string_view bytes) {
  std::string digest(kKeySizeBytes, '\0');
  SHA256(GetBytes(bytes), bytes.size(), GetMutableBytes(digest));
  return digest;
}

std::string GenerateRandomBytes(size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  CHECK(RAND_bytes(GetMutableBytes(bytes), static_cast<int>(size_bytes)) == 1, "RAND_bytes failed");
  return bytes;
}

std::string MakeScramVerifier(std::string_view password, int iteration_count) {
  const std::string salt = GenerateRandomBytes(kSaltSizeBytes);
  const DerivedKeys keys = DeriveKeys(password, salt, iteration_count);
  return fmt::format("{}${}:{}${}:{}", kScramMechanism, iteration_count, EncodeBase64(salt),
                     EncodeBase64(ComputeSha256(keys.client_key)), EncodeBase64(keys.server_key));
}

std::optional<ScramVerifier> ParseScramVerifier(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  if (parts.size() != 5 || parts[0] != kScramMechanism ||
      !absl::SimpleAtoi(parts[1], &verifier.iteration_count) || verifier.iteration_count < 1 ||
      !absl::Base64Unescape(parts[2], &verifier.salt) ||
      !absl::Base64Unescape(parts[3], &verifier.stored_key) ||
      !absl::Base64Unescape(parts[4], &verifier.server_key) ||
      verifier.stored_key.size() != kKeySizeBytes || verifier.server_key.size() != kKeySizeBytes) {
    return std::nullopt;
  }
  return verifier;
}

std::string MakeRandomPasswordVerifiers(std::string_view password) {
  return MakeScramVerifier(password) + " " + MakeScramVerifier(password, /*iteration_count=*/1);
}

std::string_view GetStandardVerifier(std::string_view text) {
  return text.substr(0, text.find(' '));
}

std::optional<ScramVerifier> SelectScramVerifier(std::string_view text,
                                                 std::string_view client_first) {
  const size_t separator_index = text.find(' ');
  if (separator_index == std::string_view::npos) return ParseScramVerifier(text);
  // libpq sends an empty user name and accepts any iteration count. pgJDBC sends a name, and
  // refuses fewer than 4,096 iterations.
  const bool has_empty_user_name = client_first.find(",,n=,") != std::string_view::npos;
  return ParseScramVerifier(has_empty_user_name ? text.substr(separator_index + 1)
                                                : text.substr(0, separator_index));
}

ScramVerifier MakeMockScramVerifier(std::string_view secret, std::string_view user_name) {
  return {kDefaultScramIterationCount, ComputeHmac(secret, user_name).substr(0, kSaltSizeBytes),
          GenerateRandomBytes(kKeySizeBytes), GenerateRandomBytes(kKeySizeBytes)};
}

Result<std::string> ScramServer::HandleClientFirst(std::string_view mechanism,
                                                   std::string_view message) {
  const bool is_binding_offered = !certificate_hash_.empty();
  const bool uses_binding = mechanism == kScramPlusMechanism && is_binding_offered;
  if (!uses_binding && mechanism != kScramMechanism) {
    return MakeMalformedError("the client selected a SASL mechanism that was not offered");
  }
  // "y" states that the server offered no binding, which reveals a downgrade if it did.
  const std::string_view header = uses_binding ? "p=tls-server-end-point,,"
                                  : message.starts_with('y') && !is_binding_offered ? "y,,"
                                                                                    : "n,,";
  if (!message.starts_with(header)) {
    return MakeMalformedError(fmt::format("expected the channel binding header \"{}\"", header));
  }
  const std::string_view bare_message = message.substr(header.size());
  const std::string client_nonce = GetAttribute(bare_message, 1, 'r');
  if (!bare_message.starts_with("n=") || client_nonce.empty()) {
    return MakeMalformedError(R"(expected the attributes "n" and "r")");
  }
  const std::string nonce = client_nonce + EncodeBase64(GenerateRandomBytes(kNonceSizeBytes));
  const std::string binding = std::string(header) + (uses_binding ? certificate_hash_ : "");
  expected_final_prefix_ = fmt::format("c={},r={},", EncodeBase64(binding), nonce);
  std::string reply =
      fmt::format("r={},s={},i={}", nonce, EncodeBase64(verifier_.salt), verifier_.iteration_count);
  transcript_ = fmt::format("{},{},", bare_message, reply);
  return reply;
}

Result<std::string> ScramServer::HandleClientFinal(std::string_view message) {
  if (transcript_.empty() || !message.starts_with(expected_final_prefix_)) {
    return MakeMalformedError("the channel binding or the nonce does not match");
  }
  const size_t proof_index = message.rfind(",p=");
  std::string proof;
  if (proof_index == std::string_view::npos ||
      !absl::Base64Unescape(std::string(message.substr(proof_index + 3)), &proof) ||
      proof.size() != kKeySizeBytes) {
    return MakeMalformedError("expected a proof of 32 bytes");
  }
  const std::string transcript = transcript_ + std::string(message.substr(0, proof_index));
  const auto matches_proof = [&](const ScramVerifier& verifier) {
    const std::string stored_key =
        ComputeSha256(ComputeXor(proof, ComputeHmac(verifier.stored_key, transcript)));
    return CRYPTO_memcmp(stored_key.data(), verifier.stored_key.data(), kKeySizeBytes) == 0;
  };
  for (const ScramVerifier* verifier :
       {&verifier_, standard_verifier_ ? &*standard_verifier_ : &verifier_}) {
    if (matches_proof(*verifier))
      return "v=" + EncodeBase64(ComputeHmac(verifier->server_key, transcript));
  }
  return MakeError(StatusCode::kInvalidPassword, "the SCRAM proof does not match");
}

ScramClient::ScramClient(std::string password)
    : password_(std::move(password)), nonce_(EncodeBase64(GenerateRandomBytes(kNonceSizeBytes))) {}

std::string ScramClient::MakeClientFirst() const { return "n,,n=,r=" + nonce_; }

Result<std::string> ScramClient::HandleServerFirst(std::string_view message) {
  const std::string nonce = GetAttribute(message, 0, 'r');
  std::string salt;
  int iteration_count = 0;
  if (!nonce.starts_with(nonce_) || !absl::Base64Unescape(GetAttribute(message, 1, 's'), &salt) ||
      !absl::SimpleAtoi(GetAttribute(message, 2, 'i'), &iteration_count) || iteration_count < 1) {
    return MakeMalformedError("expected the client's nonce, a salt and an iteration count");
  }
  // The derivation cannot be interrupted, and takes about a second with this count.
  constexpr int kMaximumIterationCount = 2'000'000;
  if (iteration_count > kMaximumIterationCount) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "the server asks for {} SCRAM iterations: expected at most {}",
                     iteration_count, kMaximumIterationCount);
  }
  thread_local std::tuple<std::string, std::string, int> cached_inputs;
  thread_local DerivedKeys keys;
  if (cached_inputs != std::tie(password_, salt, iteration_count)) {
    keys = DeriveKeys(password_, salt, iteration_count);
    cached_inputs = {password_, salt, iteration_count};
  }
  const std::string reply = fmt::format("c={},r={}", EncodeBase64("n,,"), nonce);
  const std::string transcript = fmt::format("n=,r={},{},{}", nonce_, message, reply);
  expected_server_final_ = "v=" + EncodeBase64(ComputeHmac(keys.server_key, transcript));
  const std::string signature = ComputeHmac(ComputeSha256(keys.client_key), transcript);
  return reply + ",p=" + EncodeBase64(ComputeXor(keys.client_key, signature));
}

Status ScramClient::HandleServerFinal(std::string_view message) const {
  if (!expected_server_final_.empty() && message == expected_server_final_) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidPassword, "the server's SCRAM signature does not match");
}

}  // namespace tallydb
