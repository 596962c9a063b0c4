#pragma once

#include <thread>

#include "backup/archive_registry.h"
#include "replication/transport/transport.h"

namespace tallydb {

// Calls backup::RegisterArchive on the primary, from any member. Blocks.
Result<backup::ArchiveRegistrationResult> RegisterArchiveOnPrimary(
    CommitNode& node, Transport& transport, const std::string& group_id,
    const backup::ArchiveRegistration& request);

// For a node without log_archive_directory. The thread ends once the node's row has no archive.
std::jthread StartArchiveUnregistration(CommitNode& node, Transport& transport,
                                        const std::string& group_id);

}  // namespace tallydb
