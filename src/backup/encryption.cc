#include "backup/encryption.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/certificate.h"
#include "base/coding.h"
#include "base/scram.h"

namespace tallydb::backup {
namespace {

constexpr size_t kKeySizeBytes = 32;
constexpr size_t kFileSaltSizeBytes = 32;
constexpr size_t kTagSizeBytes = 16;
constexpr size_t kSegmentSizeBytes = 64 << 10;
constexpr size_t kStoredSegmentSizeBytes = kSegmentSizeBytes + kTagSizeBytes;

std::string DeriveKey(std::string_view key, std::string_view context) {
  std::array<unsigned char, kKeySizeBytes> result{};
  const bool has_succeeded = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                                  reinterpret_cast<const unsigned char*>(context.data()),
                                  context.size(), result.data(), nullptr) != nullptr;
  CHECK(has_succeeded, "HMAC-SHA-256 is not available");
  return {result.begin(), result.end()};
}

// AES-256-GCM for the segments of one file. The nonce is a segment's index and size. Those identify
// its plaintext, because a file only grows.
class SegmentCipher {
 public:
  explicit SegmentCipher(std::string key) : key_(std::move(key)) {}

  // Appends the ciphertext and the tag to `output`.
  Status EncryptSegment(uint64_t index, std::string_view plaintext, std::string& output) const {
    output.append(plaintext).append(kTagSizeBytes, '\0');
    if (TransformSegment(index, std::span(output).last(plaintext.size() + kTagSizeBytes),
                         /*is_encrypting=*/true)) {
      return MakeOkStatus();
    }
    return MakeOpenSslError(StatusCode::kInternalError, "encrypt with AES-256-GCM");
  }

  // Replaces the ciphertext and the tag with the plaintext. Returns false unless they match.
  bool DecryptSegment(uint64_t index, std::string& segment) const {
    if (segment.size() < kTagSizeBytes ||
        !TransformSegment(index, segment, /*is_encrypting=*/false)) {
      return false;
    }
    segment.resize(segment.size() - kTagSizeBytes);
    return true;
  }

 private:
  bool TransformSegment(uint64_t index, std::span<char> segment, bool is_encrypting) const {
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    auto* const text = reinterpret_cast<unsigned char*>(segment.data());
    const auto size_bytes = static_cast<int>(segment.size() - kTagSizeBytes);
    unsigned char* const tag = text + size_bytes;
    std::string nonce;
    AppendBigEndian<uint64_t>(nonce, index);
    AppendBigEndian<uint32_t>(nonce, size_bytes);
    const auto transfer_tag = [&](int command) {
      return EVP_CIPHER_CTX_ctrl(cipher.get(), command, kTagSizeBytes, tag) == 1;
    };
    int output_size_bytes = 0;
    return cipher &&
           EVP_CipherInit(
               cipher.get(), EVP_aes_256_gcm(), reinterpret_cast<const unsigned char*>(key_.data()),
               reinterpret_cast<const unsigned char*>(nonce.data()), is_encrypting ? 1 : 0) == 1 &&
           EVP_CipherUpdate(cipher.get(), text, &output_size_bytes, text, size_bytes) == 1 &&
           (is_encrypting || transfer_tag(EVP_CTRL_AEAD_SET_TAG)) &&
           EVP_CipherFinal(cipher.get(), tag, &output_size_bytes) == 1 &&
           (!is_encrypting || transfer_tag(EVP_CTRL_AEAD_GET_TAG));
  }

  const std::string key_;
};

// A salt, then the encrypted segments. Exactly the last one is shorter than kSegmentSizeBytes,
// which authenticates the end of the file. Writes must append, and must not run concurrently.
class EncryptedFile final : public File {
 public:
  EncryptedFile(std::unique_ptr<File> file, std::string path, std::string key)
      : file_(std::move(file)), path_(std::move(path)), cipher_(std::move(key)) {}

  Status LoadLastSegment() {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file_->GetSizeBytes());
    last_index_ = (size_bytes - std::min(size_bytes, kFileSaltSizeBytes)) / kStoredSegmentSizeBytes;
    return ReadSegment(last_index_, last_segment_);
  }

  Result<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    const uint64_t end_offset = std::min(offset + buffer.size(), GetEndOffset());
    std::string segment;
    uint64_t position = offset;
    while (position < end_offset) {
      const uint64_t index = position / kSegmentSizeBytes;
      if (index < last_index_) RETURN_IF_ERROR(ReadSegment(index, segment));
      const std::string& plaintext = index < last_index_ ? segment : last_segment_;
      position += plaintext.copy(&buffer[position - offset], end_offset - position,
                                 position % kSegmentSizeBytes);
    }
    return position - offset;
  }
  Status Write(uint64_t offset, std::string_view bytes) override {
    if (offset != GetEndOffset()) return MakeAppendOnlyError();
    const uint64_t stored_offset = GetStoredOffset(last_index_);
    std::string ciphertext;
    for (;; ++last_index_, last_segment_.clear()) {
      const std::string_view part = bytes.substr(0, kSegmentSizeBytes - last_segment_.size());
      bytes.remove_prefix(part.size());
      RETURN_IF_ERROR(cipher_.EncryptSegment(last_index_, last_segment_.append(part), ciphertext));
      if (last_segment_.size() < kSegmentSizeBytes) return file_->Write(stored_offset, ciphertext);
    }
  }
  Status Truncate(uint64_t /*size_bytes*/) override { return MakeAppendOnlyError(); }
  Status Sync() override { return file_->Sync(); }
  Status WriteBack() override { return file_->WriteBack(); }
  Result<uint64_t> GetSizeBytes() override { return GetEndOffset(); }

 private:
  static uint64_t GetStoredOffset(uint64_t index) {
    return kFileSaltSizeBytes + index * kStoredSegmentSizeBytes;
  }
  uint64_t GetEndOffset() const { return last_index_ * kSegmentSizeBytes + last_segment_.size(); }

  Status MakeAppendOnlyError() const {
    return MakeError(StatusCode::kFeatureNotSupported, "encrypted file {} is append-only", path_);
  }

  Status ReadSegment(uint64_t index, std::string& segment) const {
    segment.resize(kStoredSegmentSizeBytes);
    ASSIGN_OR_RETURN(const size_t size_bytes, file_->Read(GetStoredOffset(index), segment));
    segment.resize(size_bytes);
    const bool is_last = size_bytes < kStoredSegmentSizeBytes;
    if (is_last == (index == last_index_) && cipher_.DecryptSegment(index, segment))
      return MakeOkStatus();
    return MakeError(
        StatusCode::kDataCorrupted,
        "authentication of {} failed at offset {}: it was damaged, modified or renamed", path_,
        GetStoredOffset(index));
  }

  const std::unique_ptr<File> file_;
  const std::string path_;
  const SegmentCipher cipher_;
  uint64_t last_index_ = 0;
  std::string last_segment_;  // Plaintext.
};

// Returns the name that the file at `path` has once it is complete.
std::string GetFinalFileName(const std::filesystem::path& path) {
  const bool is_temporary = path.extension() == ".tmp" || path.extension() == ".partial";
  return is_temporary ? path.stem() : path.filename();
}

// The key of a file is derived from its salt and its name.
class EncryptedFileSystem final : public FileSystem {
 public:
  explicit EncryptedFileSystem(std::string key) : key_(std::move(key)) {}

  Result<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    const bool is_new = mode == OpenMode::kCreate;
    ASSIGN_OR_RETURN(auto file, base_.OpenFile(path, is_new ? mode : OpenMode::kReadOnly));
    std::string salt = GenerateRandomBytes(kFileSaltSizeBytes);
    RETURN_IF_ERROR(is_new ? file->Write(0, salt) : file->Read(0, salt).GetStatus());
    auto encrypted = std::make_unique<EncryptedFile>(
        std::move(file), path, DeriveKey(key_, salt + GetFinalFileName(path)));
    if (!is_new) RETURN_IF_ERROR(encrypted->LoadLastSegment());
    return std::unique_ptr<File>(std::move(encrypted));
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
  result.secret_ = absl::HexStringToBytes(text);
  result.fingerprint_ = DeriveKey(result.secret_, "fingerprint");
  return result.BindToGroup("");
}

std::string RepositoryKey::FormatFingerprint() const {
  return absl::BytesToHexString(fingerprint_);
}

RepositoryKey RepositoryKey::BindToGroup(const std::string& group_id) const {
  RepositoryKey result = *this;
  if (!IsEmpty())
    result.file_system_ =
        std::make_shared<EncryptedFileSystem>(DeriveKey(secret_, "group" + group_id));
  return result;
}

}  // namespace tallydb::backup
