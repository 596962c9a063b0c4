#include "replication/transport/group_credentials.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/certificate.h"
#include "base/scram.h"

namespace tallydb {
namespace {

constexpr const char* kGroupCommonName = "TallyDB replica group";
constexpr const char* kForkCommonName = "TallyDB forked replica group";
// The name of a later key continues with the group id, a space and the generation.
constexpr std::string_view kRotatedNamePrefix = "TallyDB group key ";
constexpr size_t kGroupIdLength = 16;
// Starts a line after the PEM blocks, which their readers ignore.
constexpr std::string_view kSaltSecretPrefix = "Salt secret: ";
constexpr size_t kSaltSecretLength = 64;
// Starts another such line.
constexpr std::string_view kOriginIdPrefix = "Forced from group: ";

struct GroupKeyName {
  std::string group_id;
  uint32_t generation = 1;
};

GroupKeyName ReadGroupKeyName(const std::string& certificate_der) {
  const std::string name = SummarizeCertificate(certificate_der).common_name;
  if (name.starts_with(kRotatedNamePrefix)) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(name.substr(kRotatedNamePrefix.size()), ' ');
    GroupKeyName key_name{parts.first};
    if (absl::SimpleAtoi(parts.second, &key_name.generation)) return key_name;
  }
  return {ComputePublicKeyFingerprint(certificate_der).substr(0, kGroupIdLength)};
}

Result<PemIdentity> ParseCredentials(const GroupCredentials& credentials) {
  return ParsePemIdentity(credentials.pem_text, "the group credentials");
}

Result<PemIdentity> ParseFullCredentials(const GroupCredentials& credentials) {
  ASSIGN_OR_RETURN(PemIdentity identity, ParseCredentials(credentials));
  if (identity.root_certificates.front() == identity.certificate) return identity;
  return Status(StatusCode::kInsufficientPrivilege, "reader credentials cannot rotate the key");
}

GroupCredentials EncodeCredentials(const PemIdentity& identity) {
  std::string text = identity.key_pem + EncodePemCertificate(identity.certificate);
  for (const std::string& root : identity.root_certificates) {
    if (root != identity.certificate) text += EncodePemCertificate(root);
  }
  return {text};
}

Result<GroupCredentials> GenerateNamedKey(const std::string& common_name) {
  ASSIGN_OR_RETURN(const GeneratedCertificate generated,
                   GenerateSelfSignedCertificate(common_name, /*alternative_names=*/""));
  return GroupCredentials{generated.key_pem + generated.certificate_pem};
}

}  // namespace

Result<GroupCredentials> GenerateGroupCredentials(GroupOrigin origin) {
  return GenerateNamedKey(origin == GroupOrigin::kFork ? kForkCommonName : kGroupCommonName);
}

Result<GroupCredentials> GenerateForcedGroupCredentials(const std::string& origin_id) {
  ASSIGN_OR_RETURN(GroupCredentials credentials, GenerateGroupCredentials(GroupOrigin::kFork));
  credentials.pem_text += fmt::format("{}{}\n", kOriginIdPrefix, origin_id);
  return credentials;
}

std::string GetForcedGroupOriginId(const GroupCredentials& credentials) {
  const size_t offset = credentials.pem_text.find(kOriginIdPrefix);
  if (offset == std::string::npos) return "";
  return credentials.pem_text.substr(offset + kOriginIdPrefix.size(), kGroupIdLength);
}

Result<GroupCredentials> IssueReaderCredentials(const GroupCredentials& credentials,
                                                const std::string& name, WallTime expiry) {
  ASSIGN_OR_RETURN(const PemIdentity issuer, ParseCredentials(credentials));
  ASSIGN_OR_RETURN(const GeneratedCertificate issued,
                   IssueCertificate(name, expiry, credentials.pem_text));
  return GroupCredentials{issued.key_pem + issued.certificate_pem +
                          EncodePemCertificate(issuer.certificate)};
}

Result<std::string> GetGroupId(const GroupCredentials& credentials) {
  ASSIGN_OR_RETURN(const PemIdentity identity, ParseCredentials(credentials));
  return ReadGroupKeyName(identity.root_certificates.front()).group_id;
}

std::string GetMockSaltSecret(const GroupCredentials& credentials) {
  const std::string& text = credentials.pem_text;
  const size_t offset = text.find(kSaltSecretPrefix);
  // HMAC replaces a long key by its hash, so this gives the salts of the whole text.
  if (offset == std::string::npos) return ComputeSha256(text);
  return absl::HexStringToBytes(text.substr(offset + kSaltSecretPrefix.size(), kSaltSecretLength));
}

Result<GroupCredentials> GenerateNextGroupKey(const GroupCredentials& credentials) {
  ASSIGN_OR_RETURN(const PemIdentity identity, ParseFullCredentials(credentials));
  GroupKeyName name = ReadGroupKeyName(identity.certificate);
  for (const std::string& root : identity.root_certificates)
    name.generation = std::max(name.generation, ReadGroupKeyName(root).generation);
  return GenerateNamedKey(
      fmt::format("{}{} {}", kRotatedNamePrefix, name.group_id, name.generation + 1));
}

Result<GroupCredentials> ApplyRotationStep(const GroupCredentials& credentials,
                                           const GroupCredentials& new_key, RotationStep step) {
  ASSIGN_OR_RETURN(PemIdentity identity, ParseFullCredentials(credentials));
  ASSIGN_OR_RETURN(const PemIdentity new_identity, ParseFullCredentials(new_key));
  const GroupKeyName name = ReadGroupKeyName(identity.certificate);
  const GroupKeyName new_name = ReadGroupKeyName(new_identity.certificate);
  if (new_name.group_id != name.group_id) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "the new key belongs to group {}, not to group {}", new_name.group_id,
                     name.group_id);
  }
  const bool presents_new_key = identity.certificate == new_identity.certificate;
  if (!presents_new_key && new_name.generation <= name.generation) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "another rotation has installed generation {} of the key; the new key has "
                     "generation {}",
                     name.generation, new_name.generation);
  }
  std::vector<std::string>& roots = identity.root_certificates;
  // That key must not stay trusted, but a concurrent rotation can already present it elsewhere.
  for (const std::string& root : roots) {
    if (const uint32_t generation = ReadGroupKeyName(root).generation;
        generation > new_name.generation) {
      return MakeError(
          StatusCode::kSerializationFailure,
          "another rotation has added generation {} of the key; the new key has generation {}",
          generation, new_name.generation);
    }
  }
  if (std::ranges::count(roots, new_identity.certificate) == 0)
    roots.push_back(new_identity.certificate);
  if (step >= RotationStep::kPresentNewKey) {
    identity.key_pem = new_identity.key_pem;
    identity.certificate = new_identity.certificate;
  }
  if (step == RotationStep::kDistrustOldKeys) roots = {identity.certificate};
  GroupCredentials result = EncodeCredentials(identity);
  result.pem_text += fmt::format("{}{}\n", kSaltSecretPrefix,
                                 absl::BytesToHexString(GetMockSaltSecret(credentials)));
  if (const std::string origin_id = GetForcedGroupOriginId(credentials); !origin_id.empty())
    result.pem_text += fmt::format("{}{}\n", kOriginIdPrefix, origin_id);
  return result;
}

}  // namespace tallydb
