// The password hashes and ciphers behind the routines of the extension pgcrypto.

#include <crypt.h>
#include <openssl/evp.h>
#include <re2/re2.h>

#include "sql/functions/registry.h"
#include "sql/parser/offloading.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

using Text = std::string_view;

constexpr StatusCode kExternalRoutineError{PackSqlState("39000")};

Result<std::string> GenerateSalt(Text algorithm, int64_t cost) {
  const std::string name = ConvertToLowercase(algorithm);
  if (name != "bf" && name != "md5") {
    return MakeError(name.ends_with("des") ? StatusCode::kFeatureNotSupported
                                           : StatusCode::kInvalidParameterValue,
                     "salt algorithm \"{}\" is not supported; use bf or md5", algorithm);
  }
  constexpr int kDefaultCost = 6;
  char salt[CRYPT_GENSALT_OUTPUT_SIZE];
  const bool is_bcrypt = name == "bf";
  if (crypt_gensalt_rn(is_bcrypt ? "$2a$" : "$1$",
                       !is_bcrypt  ? 0
                       : cost == 0 ? kDefaultCost
                                   : cost,
                       nullptr, 0, salt, sizeof(salt)) == nullptr)
    return MakeError(StatusCode::kInvalidParameterValue, "cannot generate a salt with {} rounds",
                     cost);
  return std::string(salt);
}

Result<std::string> HashPassword(Text password, Text salt) {
  // A call cannot be canceled, and takes about a second at this cost.
  constexpr int kMaximumCost = 14;
  static const RE2 kBcryptSalt(R"(^\$2a\$(\d\d)\$)");
  const std::string setting(salt);
  if (int cost = 0; !salt.starts_with("$1$") &&
                    !(RE2::PartialMatch(setting, kBcryptSalt, &cost) && cost <= kMaximumCost))
    return MakeError(StatusCode::kFeatureNotSupported,
                     "crypt supports only md5 salts, and bf salts of up to {} rounds",
                     kMaximumCost);
  const auto state = std::make_unique<crypt_data>();
  const char* hash = RunInlineIf(/*is_inline=*/false, [&] {
    return crypt_rn(std::string(password).c_str(), setting.c_str(), state.get(), sizeof(*state));
  });
  if (hash == nullptr)
    return Status(StatusCode::kInvalidParameterValue,
                  "invalid salt, or password of 512 bytes or more");
  return std::string(hash);
}

// The arguments are the data, the key, an optional initialization vector and the algorithm.
template <bool kIsEncrypting>
Status ApplyCipher(EvaluationContext& context, Arguments arguments, Value& result) {
  static const RE2 kAlgorithm("aes(?:-(cbc|ecb))?(?:/pad:(pkcs|none))?");
  constexpr size_t kBlockSizeBytes = 16;
  std::string mode;
  std::string padding;
  if (!RE2::FullMatch(ConvertToLowercase(arguments.back().GetBytes()), kAlgorithm, &mode, &padding))
    return MakeError(StatusCode::kFeatureNotSupported, "cipher \"{}\" is not supported; use aes",
                     arguments.back().GetBytes());
  const auto resize_bytes = [](Text text, size_t size_bytes) {
    std::vector<unsigned char> bytes(size_bytes);
    std::ranges::copy(text.substr(0, size_bytes), bytes.begin());
    return bytes;
  };
  const Text input = arguments[0].GetBytes();
  const auto key =
      resize_bytes(arguments[1].GetBytes(),
                   std::clamp<size_t>((arguments[1].GetBytes().size() + 7) / 8 * 8, 16, 32));
  const auto vector =
      resize_bytes(arguments.size() == 4 ? arguments[2].GetBytes() : "", kBlockSizeBytes);
  const EVP_CIPHER* cipher = EVP_get_cipherbyname(
      fmt::format("aes-{}-{}", 8 * key.size(), mode.empty() ? "cbc" : mode).c_str());
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> state(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  RETURN_IF_ERROR(CheckValueSize(input.size() + kBlockSizeBytes));
  char* output = context.arena->AllocateBytes(input.size() + kBlockSizeBytes);
  auto* const target = reinterpret_cast<unsigned char*>(output);
  int size_bytes = 0;
  int final_size_bytes = 0;
  if (EVP_CipherInit_ex(state.get(), cipher, nullptr, key.data(), vector.data(), kIsEncrypting) !=
          1 ||
      EVP_CIPHER_CTX_set_padding(state.get(), padding != "none") != 1 ||
      EVP_CipherUpdate(state.get(), target, &size_bytes,
                       reinterpret_cast<const unsigned char*>(input.data()),
                       static_cast<int>(input.size())) != 1 ||
      EVP_CipherFinal_ex(state.get(), target + size_bytes, &final_size_bytes) != 1) {
    return MakeError(kExternalRoutineError, "{} failed: wrong key or data size",
                     kIsEncrypting ? "encryption" : "decryption");
  }
  result = Value::MakeBytes(TypeId::kBytea, Text(output, size_bytes + final_size_bytes));
  return MakeOkStatus();
}

}  // namespace

void RegisterPgcryptoFunctions(FunctionRegistry& registry) {
  using enum TypeId;
  registry
      .Add<kText>("tallydb_generate_salt", {kText, kInt4},
                  [](Text algorithm, int64_t cost) { return GenerateSalt(algorithm, cost); })
      .MarkVolatile();
  registry
      .Add<kText>("tallydb_hash_password", {kText, kText},
                  [](Text password, Text salt) { return HashPassword(password, salt); })
      .MarkStable();
  for (const FunctionRegistry::Types& types :
       {FunctionRegistry::Types{kBytea, kBytea, kText}, {kBytea, kBytea, kBytea, kText}}) {
    registry.AddScalar("tallydb_encrypt", types, kBytea, ApplyCipher<true>);
    registry.AddScalar("tallydb_decrypt", types, kBytea, ApplyCipher<false>);
  }
}

}  // namespace tallydb::sql
