#include "backup/encryption.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <array>

#include "base/certificate.h"
#include "base/coding.h"
#include "base/scram.h"

namespace tallydb::backup {
namespace {

constexpr size_t kKeySizeBytes = 32;
constexpr size_t kFileSaltSizeBytes = 32;
constexpr size_t kCipherBlockSizeBytes = 16;

std::string DeriveKey(std::string_view key, std::string_view context) {
  std::array<unsigned char, kKeySizeBytes> result{};
  const bool has_succeeded = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                                  reinterpret_cast<const unsigned char*>(context.data()),
                                  context.size(), result.data(), nullptr) != nullptr;
  CHECK(has_succeeded, "HMAC-SHA-256 is not available");
  return {result.begin(), result.end()};
}

// A random salt, then the content in AES-256-CTR under a key that is derived from that salt.
class EncryptedFile final : public File {
 public:
  EncryptedFile(std::unique_ptr<File> file, std::string key)
      : file_(std::move(file)), key_(std::move(key)) {}

  Result<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    ASSIGN_OR_RETURN(const size_t size_bytes, file_->Read(kFileSaltSizeBytes + offset, buffer));
    RETURN_IF_ERROR(ApplyKeyStream(offset, buffer.first(size_bytes)));
    return size_bytes;
  }
  Status Write(uint64_t offset, std::string_view bytes) override {
    std::string ciphertext(bytes);
    RETURN_IF_ERROR(ApplyKeyStream(offset, ciphertext));
    return file_->Write(kFileSaltSizeBytes + offset, ciphertext);
  }
  Status Truncate(uint64_t /*size_bytes*/) override {
    return {StatusCode::kFeatureNotSupported, "an encrypted file cannot be truncated"};
  }
  Status Sync() override { return file_->Sync(); }
  Result<uint64_t> GetSizeBytes() override {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file_->GetSizeBytes());
    return size_bytes - std::min(size_bytes, kFileSaltSizeBytes);
  }

 private:
  Status ApplyKeyStream(uint64_t offset, std::span<char> bytes) const {
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    const auto transform = [&](std::span<char> part) {
      auto* const data = reinterpret_cast<unsigned char*>(part.data());
      int size_bytes = 0;
      return EVP_EncryptUpdate(cipher.get(), data, &size_bytes, data,
                               static_cast<int>(part.size())) == 1 &&
             static_cast<size_t>(size_bytes) == part.size();
    };
    std::array<char, kCipherBlockSizeBytes> counter{};
    std::array<char, kCipherBlockSizeBytes> skipped{};
    StoreBigEndian<uint64_t>(&counter[sizeof(uint64_t)], offset / kCipherBlockSizeBytes);
    if (cipher &&
        EVP_EncryptInit(cipher.get(), EVP_aes_256_ctr(),
                        reinterpret_cast<const unsigned char*>(key_.data()),
                        reinterpret_cast<const unsigned char*>(counter.data())) == 1 &&
        transform(std::span(skipped).first(offset % kCipherBlockSizeBytes)) && transform(bytes)) {
      return MakeOkStatus();
    }
    return MakeOpenSslError(StatusCode::kInternalError, "apply AES-256-CTR");
  }

  const std::unique_ptr<File> file_;
  const std::string key_;
};

class EncryptedFileSystem final : public FileSystem {
 public:
  explicit EncryptedFileSystem(std::string key) : key_(std::move(key)) {}

  Result<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    const bool is_new = mode == OpenMode::kCreate;
    ASSIGN_OR_RETURN(auto file, base_.OpenFile(path, is_new ? mode : OpenMode::kReadOnly));
    std::string salt = GenerateRandomBytes(kFileSaltSizeBytes);
    RETURN_IF_ERROR(is_new ? file->Write(0, salt) : file->Read(0, salt).GetStatus());
    return std::unique_ptr<File>(
        std::make_unique<EncryptedFile>(std::move(file), DeriveKey(key_, salt)));
  }
  Result<bool> HasPath(const std::string& path) override { return base_.HasPath(path); }
  Result<std::vector<std::string>> ListDirectory(const std::string& path) override {
    return base_.ListDirectory(path);
  }
  Status CreateDirectory(const std::string& path) override { return base_.CreateDirectory(path); }
  Status Rename(const std::string& from, const std::string& to) override {
    return base_.Rename(from, to);
  }
  Status Remove(const std::string& path) override { return base_.Remove(path); }
  Status SyncDirectory(const std::string& path) override { return base_.SyncDirectory(path); }
  Result<DiskSpace> GetDiskSpace(const std::string& path) override {
    return base_.GetDiskSpace(path);
  }

 private:
  FileSystem& base_ = GetPosixFileSystem();
  const std::string key_;
};

}  // namespace

Result<RepositoryKey> RepositoryKey::Load(const std::string& path) {
  RepositoryKey result;
  if (path.empty()) return result;
  ASSIGN_OR_RETURN(std::string text, ReadWholeFile(GetPosixFileSystem(), path));
  absl::StripAsciiWhitespace(&text);
  if (text.size() != 2 * kKeySizeBytes || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return MakeError(StatusCode::kConfigFileError,
                     "key file \"{}\" must hold 64 hexadecimal digits", path)
        .WithHint("`openssl rand -hex 32` generates a key.");
  }
  std::string key = absl::HexStringToBytes(text);
  result.fingerprint_ = DeriveKey(key, "fingerprint");
  result.file_system_ = std::make_shared<EncryptedFileSystem>(std::move(key));
  return result;
}

}  // namespace tallydb::backup
