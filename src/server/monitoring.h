#pragma once

#include <string_view>

#include "server/http_server.h"
#include "server/node_components.h"

namespace tallydb {

// Serves /metrics, /health, /primary and /replica; docs/monitoring.md describes them.
HttpResponse HandleMonitoringRequest(const NodeComponents& node, std::string_view path);
// The same for a server that waits for its group's settings.
HttpResponse HandleRequestBeforeStart(std::string_view path);

}  // namespace tallydb
