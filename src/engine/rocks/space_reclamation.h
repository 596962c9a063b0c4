#pragma once

#include <rocksdb/options.h>

namespace tallydb::rocks {

// Makes bulk deletions and dropped keyspaces start the compactions that free their space. Without
// this, a key range that receives no further writes would keep its deleted rows.
void EnableSpaceReclamation(rocksdb::Options& options);

}  // namespace tallydb::rocks
