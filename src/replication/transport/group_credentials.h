#pragma once

#include <string>

#include "base/clock.h"
#include "base/status.h"

namespace tallydb {

// The secret of one replica group: a private key and its self-signed certificate, as PEM text.
// Every node and administrator of the group holds the same one, and trusts only the self-signed
// certificates of this text. There are several only during a rotation. Store it in a file with
// mode 0600.
struct GroupCredentials {
  std::string pem_text;
};

// `log dump --follow --from-index` of release 0.2.0 reads it from the certificate.
enum class GroupOrigin : uint8_t {
  kEmpty,
  kFork,  // The log continues a prefix of another group's log, and reuses its later indexes.
};

Result<GroupCredentials> GenerateGroupCredentials(GroupOrigin origin = GroupOrigin::kEmpty);
// Returns credentials with GroupOrigin::kFork, for which GetForcedGroupOriginId returns
// `origin_id`.
Result<GroupCredentials> GenerateForcedGroupCredentials(const std::string& origin_id);
// Returns the id of the group that `force-new-group` has continued. It is empty for another group,
// for a group that release 0.4.0 or an earlier one has forced, and after a rotation.
std::string GetForcedGroupOriginId(const GroupCredentials& credentials);
// Returns credentials that can only call the methods which a node's CallAuthorizer permits.
Result<GroupCredentials> IssueReaderCredentials(const GroupCredentials& credentials,
                                                const std::string& name, WallTime expiry);

// Returns a public fingerprint of the group's first key (16 hexadecimal digits), or
// kConfigFileError if `credentials` is malformed.
Result<std::string> GetGroupId(const GroupCredentials& credentials);

// Returns the secret for the salts of unknown roles, which a rotation keeps.
std::string GetMockSaltSecret(const GroupCredentials& credentials);

// Every holder of the credentials completes a step before any begins the next one. So any two of
// them can connect at all times; see journal/decisions/key-rotation.md.
enum class RotationStep : uint8_t { kTrustNewKey, kPresentNewKey, kDistrustOldKeys };

// Returns a key for the same group, with a higher generation than any in `credentials`.
Result<GroupCredentials> GenerateNextGroupKey(const GroupCredentials& credentials);
// Returns `credentials` after `step`, or unchanged if they have passed it. Fails if they present a
// different key of the same or a higher generation. Fails with kSerializationFailure if they
// only trust one of a higher generation, which a later key can replace.
Result<GroupCredentials> ApplyRotationStep(const GroupCredentials& credentials,
                                           const GroupCredentials& new_key, RotationStep step);

}  // namespace tallydb
