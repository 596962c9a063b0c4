#include "server/key_rotation.h"

#include "base/file_system.h"
#include "server/node_directory.h"

namespace tallydb {

Status RotateNodeKey(const std::string& data_directory, Transport& transport,
                     const KeyRotationRequest& request) {
  if (request.step > ToInteger(RotationStep::kDistrustOldKeys))
    return MakeError(StatusCode::kProtocolViolation, "unknown rotation step {}", request.step);
  const std::string path = JoinPath(data_directory, kCredentialsFileName);
  ASSIGN_OR_RETURN(const GroupCredentials old_credentials, LoadGroupCredentials(path));
  ASSIGN_OR_RETURN(const GroupCredentials credentials,
                   ApplyRotationStep(old_credentials, {request.new_key},
                                     static_cast<RotationStep>(request.step)));
  RETURN_IF_ERROR(ReplaceFileAtomically(GetPosixFileSystem(), path, credentials.pem_text));
  return transport.ReplaceCredentials(credentials);
}

}  // namespace tallydb
