#pragma once

#include <string>

#include "base/clock.h"
#include "base/status.h"

namespace tallydb {

// The secret of one replica group: a private key and its self-signed certificate, as PEM text.
// Every node and administrator of the group holds the same one, and trusts only that certificate.
// Store it in a file with mode 0600.
struct GroupCredentials {
  std::string pem_text;
};

// `log dump --follow --from-index` of release 0.2.0 reads it from the certificate.
enum class GroupOrigin : uint8_t {
  kEmpty,
  kFork,  // The log continues a prefix of another group's log, and reuses its later indexes.
};

Result<GroupCredentials> GenerateGroupCredentials(GroupOrigin origin = GroupOrigin::kEmpty);
// Returns credentials that can only call the methods which a node's CallAuthorizer permits.
Result<GroupCredentials> IssueReaderCredentials(const GroupCredentials& credentials,
                                                const std::string& name, WallTime expiry);

// Returns a public fingerprint of the group (16 hexadecimal digits), or kConfigFileError if
// `credentials` is malformed.
Result<std::string> GetGroupId(const GroupCredentials& credentials);

}  // namespace tallydb
