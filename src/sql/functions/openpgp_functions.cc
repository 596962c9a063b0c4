// pgp_sym_encrypt and pgp_sym_decrypt: the messages of RFC 4880 that pgcrypto writes by default,
// with AES, an iterated SHA-1 key derivation and a modification detection code.

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <re2/re2.h>
#include <zlib.h>

#include "base/coding.h"
#include "base/scram.h"
#include "sql/functions/registry.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"
#include "sql/types/work_meter.h"

namespace tallydb::sql {
namespace {

using Text = std::string_view;

// The first byte of a packet in the new format.
enum class PacketTag : uint8_t {
  kPasswordKey = 0xC3,
  kCompressed = 0xC8,
  kUnprotected = 0xC9,
  kLiteral = 0xCB,
  kProtected = 0xD2
};

constexpr char kKeyPacketVersion = 4;
constexpr char kAes128Id = 7;  // Followed by those of AES-192 and AES-256.
constexpr Text kIteratedSha1 = "\3\2";
constexpr Text kDetectionCodeHeader = "\xD3\x14";
constexpr size_t kSaltSizeBytes = 8;
constexpr size_t kSha1SizeBytes = 20;
constexpr size_t kRandomPrefixSizeBytes = 18;

Status MakeDecryptionError() {
  return {StatusCode{PackSqlState("39000")}, "Wrong key or corrupt data"};
}

Status MakeUnsupportedMessageError() {
  return {StatusCode::kFeatureNotSupported,
          "a PGP option other than compress-algo and an AES cipher-algo is not supported"};
}

// Hashes `zero_count` zeros and then `size_bytes` bytes of repetitions of `bytes`.
Result<std::string> HashRepeatedBytes(const EvaluationContext& context, Text bytes,
                                      size_t size_bytes, size_t zero_count = 0) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> state(EVP_MD_CTX_new(),
                                                                      EVP_MD_CTX_free);
  CHECK(EVP_DigestInit(state.get(), EVP_sha1()) == 1, "cannot start SHA-1");
  EVP_DigestUpdate(state.get(), std::string(zero_count, '\0').data(), zero_count);
  WorkMeter meter(context);
  for (size_t offset = 0; offset < size_bytes; offset += bytes.size()) {
    EVP_DigestUpdate(state.get(), bytes.data(), std::min(bytes.size(), size_bytes - offset));
    RETURN_IF_ERROR(meter.AddSteps(bytes.size()));
  }
  std::string digest(kSha1SizeBytes, '\0');
  EVP_DigestFinal(state.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

// Encrypts or decrypts `data` in place, with the key that `key_packet` derives from `password`.
Status ApplyPasswordCipher(const EvaluationContext& context, Text key_packet, Text password,
                           bool is_encrypting, std::string& data) {
  ByteReader reader(key_packet);
  if (reader.ReadBigEndian<uint8_t>() != kKeyPacketVersion) return MakeDecryptionError();
  const size_t cipher_index = reader.ReadBigEndian<uint8_t>() - kAes128Id;
  if (cipher_index > 2 || reader.ReadBytes(kIteratedSha1.size()) != kIteratedSha1)
    return MakeUnsupportedMessageError();
  const std::string salted = std::string(reader.ReadBytes(kSaltSizeBytes)).append(password);
  const size_t coded_count = reader.ReadBigEndian<uint8_t>();
  if (reader.HasFailed() || !reader.IsAtEnd()) return MakeUnsupportedMessageError();
  const size_t hashed_size_bytes =
      std::max((16 + coded_count % 16) << (coded_count / 16 + 6), salted.size());
  const EVP_CIPHER* cipher =
      std::array{EVP_aes_128_cfb128(), EVP_aes_192_cfb128(), EVP_aes_256_cfb128()}[cipher_index];
  std::string key;
  while (std::ssize(key) < EVP_CIPHER_get_key_length(cipher)) {
    ASSIGN_OR_RETURN(const std::string part, HashRepeatedBytes(context, salted, hashed_size_bytes,
                                                               key.size() / kSha1SizeBytes));
    key += part;
  }
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> state(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  const unsigned char zero_vector[EVP_MAX_IV_LENGTH] = {};
  auto* bytes = reinterpret_cast<unsigned char*>(data.data());
  auto size_bytes = static_cast<int>(data.size());
  CHECK(EVP_CipherInit(state.get(), cipher, reinterpret_cast<unsigned char*>(key.data()),
                       zero_vector, is_encrypting) == 1 &&
            EVP_CipherUpdate(state.get(), bytes, &size_bytes, bytes, size_bytes) == 1,
        "AES failed: size_bytes={}", data.size());
  return MakeOkStatus();
}

std::string MakePacket(PacketTag tag, Text body) {
  std::string packet(1, static_cast<char>(tag));
  if (body.size() < 192) {
    packet += static_cast<char>(body.size());
  } else if (body.size() < 8384) {
    AppendBigEndian(packet, static_cast<uint16_t>(body.size() - 192 + (192 << 8)));
  } else {
    AppendBigEndian(packet += '\xFF', static_cast<uint32_t>(body.size()));
  }
  return packet.append(body);
}

Result<std::string> ReadPacket(ByteReader& reader, PacketTag expected_tag) {
  const PacketTag tag{reader.ReadBigEndian<uint8_t>()};
  const bool has_old_format = static_cast<uint8_t>(tag) >> 6 == 2;
  if (has_old_format || tag == PacketTag::kUnprotected) return MakeUnsupportedMessageError();
  std::string body;
  for (bool is_partial = true; is_partial && !reader.HasFailed();) {
    size_t length = reader.ReadBigEndian<uint8_t>();
    is_partial = length >= 224 && length < 255;
    if (is_partial) {
      length = size_t{1} << (length - 224);
    } else if (length >= 192) {
      length = length == 255 ? reader.ReadBigEndian<uint32_t>()
                             : ((length - 192) << 8) + reader.ReadBigEndian<uint8_t>() + 192;
    }
    body += reader.ReadBytes(length);
  }
  if (tag != expected_tag || reader.HasFailed()) return MakeDecryptionError();
  return body;
}

Result<std::string> ApplyCompression(const EvaluationContext& context, char compression_id,
                                     bool is_compressing, Text input) {
  constexpr char kRawDeflateId = 1;
  constexpr char kZlibId = 2;
  if (compression_id != kRawDeflateId && compression_id != kZlibId)
    return MakeUnsupportedMessageError();
  const int window_bits = compression_id == kRawDeflateId ? -MAX_WBITS : MAX_WBITS;
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(input.data())),
                  .avail_in = static_cast<uInt>(input.size())};
  int code = is_compressing ? deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, window_bits,
                                           MAX_MEM_LEVEL, Z_DEFAULT_STRATEGY)
                            : inflateInit2(&stream, window_bits);
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> cleanup(
      &stream, is_compressing ? deflateEnd : inflateEnd);
  WorkMeter meter(context);
  std::string output;
  while (code == Z_OK) {
    Bytef buffer[4096];
    stream.next_out = buffer;
    stream.avail_out = sizeof(buffer);
    code = is_compressing ? deflate(&stream, Z_FINISH) : inflate(&stream, Z_NO_FLUSH);
    output.append(buffer, stream.next_out);
    RETURN_IF_ERROR(CheckValueSize(output.size()));
    RETURN_IF_ERROR(meter.AddSteps(sizeof(buffer)));
  }
  if (code != Z_STREAM_END) return MakeDecryptionError();
  return output;
}

Result<std::string> ReadLiteralPacket(const EvaluationContext& context, ByteReader& reader) {
  if (!reader.GetRemaining().starts_with(static_cast<char>(PacketTag::kCompressed)))
    return ReadPacket(reader, PacketTag::kLiteral);
  ASSIGN_OR_RETURN(const std::string body, ReadPacket(reader, PacketTag::kCompressed));
  if (body.empty()) return MakeDecryptionError();
  ASSIGN_OR_RETURN(
      const std::string packet,
      ApplyCompression(context, body[0], /*is_compressing=*/false, Text(body).substr(1)));
  ByteReader packet_reader(packet);
  return ReadPacket(packet_reader, PacketTag::kLiteral);
}

struct PgpOptions {
  char cipher_id = kAes128Id;
  char compression_id = 0;
};

Result<PgpOptions> ParsePgpOptions(Text options) {
  static const RE2 kOption(
      R"(\s*(?:cipher-algo\s*=\s*aes(128|192|256)?|compress-algo\s*=\s*([012]))\s*(?:,|$))");
  const std::string text = ConvertToLowercase(options);
  PgpOptions parsed;
  std::string key_bits;
  std::string compression;
  for (re2::StringPiece remaining(text); !remaining.empty();) {
    if (!RE2::Consume(&remaining, kOption, &key_bits, &compression))
      return MakeUnsupportedMessageError();
    if (!key_bits.empty())
      parsed.cipher_id = static_cast<char>(kAes128Id + (std::stoi(key_bits) - 128) / 64);
    if (!compression.empty()) parsed.compression_id = static_cast<char>(std::stoi(compression));
  }
  return parsed;
}

Result<std::string> EncryptMessage(const EvaluationContext& context, const Value& plaintext,
                                   Text password, Text options) {
  constexpr char kCodedCount = 0x70;  // 128 KiB, in the range from which pgcrypto draws it.
  if (password.empty()) return Status(MakeDecryptionError().GetCode(), "the password is empty");
  ASSIGN_OR_RETURN(const PgpOptions parsed, ParsePgpOptions(options));
  const std::string key_packet =
      std::string{kKeyPacketVersion, parsed.cipher_id}.append(kIteratedSha1) +
      GenerateRandomBytes(kSaltSizeBytes) + kCodedCount;
  std::string data = GenerateRandomBytes(kRandomPrefixSizeBytes - 2);
  data += data.substr(data.size() - 2);
  // The literal has neither a file name nor a time.
  std::string literal = {plaintext.GetType() == TypeId::kText ? 't' : 'b', 0, 0, 0, 0, 0};
  std::string content = MakePacket(PacketTag::kLiteral, literal.append(plaintext.GetBytes()));
  if (parsed.compression_id != 0) {
    ASSIGN_OR_RETURN(content, ApplyCompression(context, parsed.compression_id,
                                               /*is_compressing=*/true, content));
    content = MakePacket(PacketTag::kCompressed, parsed.compression_id + content);
  }
  data += content.append(kDetectionCodeHeader);
  ASSIGN_OR_RETURN(const std::string digest, HashRepeatedBytes(context, data, data.size()));
  RETURN_IF_ERROR(
      ApplyPasswordCipher(context, key_packet, password, /*is_encrypting=*/true, data += digest));
  return MakePacket(PacketTag::kPasswordKey, key_packet) +
         MakePacket(PacketTag::kProtected, '\1' + data);
}

Result<std::string> DecryptMessage(const EvaluationContext& context, Arguments arguments,
                                   bool is_text) {
  RETURN_IF_ERROR(ParsePgpOptions(arguments[2].GetBytes()).GetStatus());
  ByteReader reader(arguments[0].GetBytes());
  ASSIGN_OR_RETURN(const std::string key_packet, ReadPacket(reader, PacketTag::kPasswordKey));
  ASSIGN_OR_RETURN(std::string data, ReadPacket(reader, PacketTag::kProtected));
  if (!reader.IsAtEnd() || data.size() <= kRandomPrefixSizeBytes + kSha1SizeBytes ||
      data[0] != '\1')
    return MakeDecryptionError();
  RETURN_IF_ERROR(ApplyPasswordCipher(context, key_packet, arguments[1].GetBytes(),
                                      /*is_encrypting=*/false, data.erase(0, 1)));
  const Text covered = Text(data).substr(0, data.size() - kSha1SizeBytes);
  ASSIGN_OR_RETURN(const std::string digest, HashRepeatedBytes(context, covered, covered.size()));
  if (CRYPTO_memcmp(digest.data(), covered.end(), kSha1SizeBytes) != 0)
    return MakeDecryptionError();
  ByteReader content_reader(covered.substr(kRandomPrefixSizeBytes));
  ASSIGN_OR_RETURN(const std::string literal, ReadLiteralPacket(context, content_reader));
  ByteReader literal_reader(literal);
  const bool is_binary = literal_reader.ReadBytes(1) == "b";
  literal_reader.ReadBytes(literal_reader.ReadBigEndian<uint8_t>() + sizeof(uint32_t));
  if (literal_reader.HasFailed() || content_reader.GetRemaining() != kDetectionCodeHeader)
    return MakeDecryptionError();
  if (is_text && is_binary) return Status(MakeDecryptionError().GetCode(), "Not text data");
  if (is_text) RETURN_IF_ERROR(ValidateUtf8(literal_reader.GetRemaining()));
  return std::string(literal_reader.GetRemaining());
}

}  // namespace

void RegisterOpenPgpFunctions(FunctionRegistry& registry) {
  using enum TypeId;
  for (const TypeId type : {kText, kBytea}) {
    registry
        .Add<kBytea>(
            "tallydb_pgp_encrypt", {type, kText, kText},
            [](EvaluationContext& context, const Value& plaintext, Text password, Text options) {
              return EncryptMessage(context, plaintext, password, options);
            })
        .MarkVolatile();
  }
  registry.Add<kText>("tallydb_pgp_decrypt_text", {kBytea, kText, kText},
                      [](EvaluationContext& context, Arguments arguments) {
                        return DecryptMessage(context, arguments, /*is_text=*/true);
                      });
  registry.Add<kBytea>("tallydb_pgp_decrypt_bytes", {kBytea, kText, kText},
                       [](EvaluationContext& context, Arguments arguments) {
                         return DecryptMessage(context, arguments, /*is_text=*/false);
                       });
}

}  // namespace tallydb::sql
