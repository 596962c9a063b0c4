#pragma once

#include <memory>
#include <string>

#include "base/status.h"

namespace tallydb {

// A running server: one data directory, and every layer from the engine to the listeners.
class Node {
 public:
  // Locks `data_directory`, binds the ports, recovers and starts to serve. A directory without data
  // joins the group of its join_addresses under a new identity.
  static Result<std::unique_ptr<Node>> Start(const std::string& data_directory);
  virtual ~Node() = default;

  // Reads tallydb.toml and the certificates again, and logs the outcome.
  virtual void ReloadConfiguration() = 0;
  // If this node is the primary and another voter can take over, transfers the role to it.
  virtual void SwitchOver() = 0;
  // Ends the client connections, syncs the engine and releases the directory.
  virtual Status Shutdown() = 0;
};

}  // namespace tallydb
