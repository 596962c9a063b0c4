// Digests, encodings and identifiers.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/clock.h"
#include "base/coding.h"
#include "base/scram.h"
#include "sql/functions/registry.h"
#include "sql/types/binary_format.h"
#include "sql/types/bytea.h"
#include "sql/types/character_encoding.h"
#include "sql/types/session_services.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"
#include "sql/types/text_hash.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

constexpr size_t kBase64LineSizeBytes = 57;  // Gives lines of 76 characters.

std::string ComputeDigest(const EVP_MD* algorithm, Text bytes) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size_bytes = 0;
  CHECK(EVP_Digest(bytes.data(), bytes.size(), digest, &size_bytes, algorithm, nullptr) == 1,
        "cannot compute the digest {}", EVP_MD_get0_name(algorithm));
  return {reinterpret_cast<const char*>(digest), size_bytes};
}

Status MakeUnknownFormatError(Text format) {
  return MakeError(StatusCode::kInvalidParameterValue, "unrecognized encoding: \"{}\"", format);
}

Result<std::string> EncodeBytes(Text bytes, Text format_name) {
  const std::string format = ConvertToLowercase(format_name);
  std::string text;
  if (format == "hex") {
    AppendHex(bytes, text);
  } else if (format == "base64") {
    for (size_t offset = 0; offset < bytes.size(); offset += kBase64LineSizeBytes) {
      const Text line = bytes.substr(offset, kBase64LineSizeBytes);
      text += absl::Base64Escape({line.data(), line.size()});
      if (line.size() == kBase64LineSizeBytes) text += '\n';
    }
  } else if (format == "escape") {
    for (const char byte : bytes) {
      if (static_cast<signed char>(byte) <= 0) {
        text += fmt::format("\\{:03o}", static_cast<uint8_t>(byte));
      } else {
        text.append(byte == '\\' ? 2 : 1, byte);
      }
    }
  } else {
    return MakeUnknownFormatError(format_name);
  }
  return text;
}

Result<std::string> DecodeBytes(Text text, Text format_name) {
  const std::string format = ConvertToLowercase(format_name);
  if (format == "hex") return DecodeHex(text);
  if (format == "escape") return DecodeEscapedBytes(text);
  if (format != "base64") return MakeUnknownFormatError(format_name);
  // The library also accepts a missing padding, and a period as padding.
  const bool is_padded =
      std::ranges::count_if(text, absl::ascii_isgraph) % 4 == 0 && text.find('.') == Text::npos;
  if (std::string bytes; is_padded && absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    return bytes;
  }
  return Status(StatusCode::kInvalidParameterValue, "invalid base64 sequence");
}

void SetUuidVersion(char* bytes, int version) {
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | version << 4);
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);  // The variant of RFC 4122.
}

Text GenerateUuid(EvaluationContext& context) {
  // One call of the random generator costs about as much for 32 identifiers as for one.
  constexpr size_t kBatchCount = 32;
  thread_local std::string random_bytes;
  const size_t size_bytes = GetTypeSizeBytes(kUuid);
  if (random_bytes.empty()) random_bytes = GenerateRandomBytes(kBatchCount * size_bytes);
  char* bytes = context.arena->AllocateBytes(size_bytes);
  random_bytes.copy(bytes, size_bytes, random_bytes.size() - size_bytes);
  random_bytes.resize(random_bytes.size() - size_bytes);
  SetUuidVersion(bytes, 4);
  if (context.session != nullptr)
    context.session->RegisterRandomUuid(std::span<char, 16>(bytes, size_bytes));
  return {bytes, size_bytes};
}

// Version 1, with a random clock sequence and a random multicast node address.
std::string GenerateTimeUuid() {
  constexpr uint64_t kTickCountAtUnixEpoch = 0x01B21DD213814000;
  const uint64_t tick_count = kTickCountAtUnixEpoch + GetSystemWallTime().time_since_epoch() /
                                                          std::chrono::nanoseconds(100);
  std::string bytes;
  AppendBigEndian(bytes, static_cast<uint32_t>(tick_count));
  AppendBigEndian(bytes, static_cast<uint16_t>(tick_count >> 32));
  AppendBigEndian(bytes, static_cast<uint16_t>(tick_count >> 48));
  bytes += GenerateRandomBytes(8);
  bytes[10] |= 1;
  SetUuidVersion(bytes.data(), 1);
  return bytes;
}

std::string ComputeNameUuid(int version, Text namespace_uuid, Text name) {
  std::string bytes = ComputeDigest(version == 3 ? EVP_md5() : EVP_sha1(),
                                    std::string(namespace_uuid).append(name));
  bytes.resize(GetTypeSizeBytes(kUuid));
  SetUuidVersion(bytes.data(), version);
  return bytes;
}

Result<const EVP_MD*> FindDigestAlgorithm(Text name) {
  constexpr std::pair<Text, const EVP_MD* (*)()> kAlgorithms[] = {{"md5", EVP_md5},
                                                                  {"sha1", EVP_sha1},
                                                                  {"sha224", EVP_sha224},
                                                                  {"sha256", EVP_sha256},
                                                                  {"sha384", EVP_sha384},
                                                                  {"sha512", EVP_sha512},
                                                                  {"sha3-256", EVP_sha3_256},
                                                                  {"sha3-224", EVP_sha3_224},
                                                                  {"sha3-384", EVP_sha3_384},
                                                                  {"sha3-512", EVP_sha3_512},
                                                                  {"sha512-224", EVP_sha512_224},
                                                                  {"sha512-256", EVP_sha512_256},
                                                                  {"ripemd160", EVP_ripemd160},
                                                                  {"blake2b512", EVP_blake2b512},
                                                                  {"blake2s256", EVP_blake2s256}};
  const std::string lowercase_name = ConvertToLowercase(name);
  for (const auto& [algorithm_name, get_algorithm] : kAlgorithms) {
    if (algorithm_name == lowercase_name) return get_algorithm();
  }
  return MakeError(StatusCode::kInvalidParameterValue, "Cannot use \"{}\": No such hash algorithm",
                   name);
}

Result<std::string> ComputeHmac(Text bytes, Text key, Text algorithm_name) {
  ASSIGN_OR_RETURN(const EVP_MD* algorithm, FindDigestAlgorithm(algorithm_name));
  std::string code(EVP_MD_get_size(algorithm), '\0');
  CHECK(HMAC(algorithm, key.empty() ? "" : key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
             reinterpret_cast<unsigned char*>(code.data()), nullptr) != nullptr,
        "cannot compute the HMAC with {}", algorithm_name);
  return code;
}

// The functions that those of pgcrypto and uuid-ossp call.
void RegisterExtensionFunctions(FunctionRegistry& registry) {
  for (const TypeId type : {kText, kBytea}) {
    registry.Add<kBytea>("tallydb_digest", {type, kText},
                         [](Text bytes, Text name) -> Result<std::string> {
                           ASSIGN_OR_RETURN(const EVP_MD* algorithm, FindDigestAlgorithm(name));
                           return ComputeDigest(algorithm, bytes);
                         });
    registry.Add<kBytea>("tallydb_hmac", {type, type, kText}, [](Text bytes, Text key, Text name) {
      return ComputeHmac(bytes, key, name);
    });
  }
  registry
      .Add<kBytea>("tallydb_random_bytes", {kInt4},
                   [](int64_t count) -> Result<std::string> {
                     constexpr int64_t kMaximumCount = 1024;
                     if (count >= 1 && count <= kMaximumCount) return GenerateRandomBytes(count);
                     return MakeError(StatusCode::kExternalRoutineInvocationException,
                                      "byte count {} is not in the range 1..{}", count,
                                      kMaximumCount);
                   })
      .MarkVolatile();
  registry.Add<kUuid>("tallydb_time_uuid", {}, [] { return GenerateTimeUuid(); }).MarkVolatile();
  registry.Add<kUuid>("tallydb_md5_uuid", {kUuid, kText},
                      [](Text prefix, Text name) { return ComputeNameUuid(3, prefix, name); });
  registry.Add<kUuid>("tallydb_sha1_uuid", {kUuid, kText},
                      [](Text prefix, Text name) { return ComputeNameUuid(5, prefix, name); });
}

void RegisterSendFunctions(FunctionRegistry& registry) {
  constexpr std::pair<Text, TypeId> kFunctions[] = {{"boolsend", kBool},
                                                    {"int2send", kInt2},
                                                    {"int4send", kInt4},
                                                    {"int8send", kInt8},
                                                    {"float4send", kFloat4},
                                                    {"float8send", kFloat8},
                                                    {"numeric_send", kNumeric},
                                                    {"textsend", kText},
                                                    {"byteasend", kBytea},
                                                    {"uuid_send", kUuid},
                                                    {"varcharsend", kVarchar},
                                                    {"bpcharsend", kBpchar},
                                                    {"namesend", kName},
                                                    {"oidsend", kOid},
                                                    {"time_send", kTime},
                                                    {"json_send", kJson},
                                                    {"jsonb_send", kJsonb},
                                                    {"inet_send", kInet},
                                                    {"cidr_send", kCidr},
                                                    {"bit_send", kBit},
                                                    {"varbit_send", kVarbit},
                                                    {"date_send", kDate},
                                                    {"timestamp_send", kTimestamp},
                                                    {"timestamptz_send", kTimestampTz},
                                                    {"interval_send", kInterval}};
  for (const auto& [name, type] : kFunctions) {
    registry.Add<kBytea>(name, {type}, [](const Value& value) {
      std::string bytes;
      AppendBinary({value.GetType()}, value, bytes);
      return bytes;
    });
  }
}

}  // namespace

void RegisterBinaryFunctions(FunctionRegistry& registry) {
  RegisterSendFunctions(registry);

  RegisterExtensionFunctions(registry);
  for (const TypeId type : {kText, kBytea}) {
    registry.Add<kText>("md5", {type}, [](Text bytes) {
      // EVP_md5() would look the algorithm up in every call.
      static const EVP_MD* const kMd5 = EVP_MD_fetch(nullptr, "MD5", nullptr);
      return EncodeBytes(ComputeDigest(kMd5, bytes), "hex");
    });
  }
  registry.Add<kBytea>("sha256", {kBytea},
                       [](Text bytes) { return ComputeDigest(EVP_sha256(), bytes); });
  registry.Add<kBytea>("sha512", {kBytea},
                       [](Text bytes) { return ComputeDigest(EVP_sha512(), bytes); });
  registry.Add<kText>("encode", {kBytea, kText},
                      [](Text bytes, Text format) { return EncodeBytes(bytes, format); });
  registry.Add<kBytea>("decode", {kText, kText},
                       [](Text text, Text format) { return DecodeBytes(text, format); });
  registry.Add<kBytea>("sha224", {kBytea},
                       [](Text bytes) { return ComputeDigest(EVP_sha224(), bytes); });
  registry.Add<kBytea>("sha384", {kBytea},
                       [](Text bytes) { return ComputeDigest(EVP_sha384(), bytes); });
  registry.Add<kBytea>("convert_to", {kText, kName},
                       [](Text text, Text name) -> Result<std::string> {
                         ASSIGN_OR_RETURN(const CharacterEncoding* encoding, ResolveEncoding(name));
                         std::string bytes(text);
                         if (encoding != nullptr)
                           RETURN_IF_ERROR(EncodeTextSuffix(*encoding, bytes));
                         return bytes;
                       });
  registry.Add<kText>("convert_from", {kBytea, kName},
                      [](Text bytes, Text name) -> Result<std::string> {
                        ASSIGN_OR_RETURN(const CharacterEncoding* encoding, ResolveEncoding(name));
                        if (encoding != nullptr) return DecodeText(*encoding, bytes);
                        RETURN_IF_ERROR(ValidateUtf8(bytes));
                        return std::string(bytes);
                      });
  registry.Add<kInt4>("hashtext", {kText},
                      [](Text text) { return static_cast<int32_t>(ComputeTextHash(text, 0)); });
  registry.Add<kInt8>("hashtextextended", {kText, kInt8}, [](Text text, uint64_t seed) {
    return static_cast<int64_t>(ComputeTextHash(text, seed));
  });
  registry
      .Add<kUuid>("gen_random_uuid", {},
                  [](EvaluationContext& context) { return GenerateUuid(context); })
      .MarkVolatile();
}

}  // namespace tallydb::sql
