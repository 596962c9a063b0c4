#pragma once

#include <rocksdb/options.h>

namespace tallydb::rocks {

// Makes bulk deletions and dropped keyspaces start the compactions that free their space. Without
// this, a key range that receives no further writes would keep its deleted rows.
void EnableSpaceReclamation(rocksdb::Options& options);
// Extends that to files with any deletion, at the cost of more compactions. Thread-safe.
void SetReclaimsEveryDeletion(const rocksdb::Options& options, bool is_enabled);

}  // namespace tallydb::rocks
