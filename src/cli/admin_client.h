#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "replication/transport/tcp_transport.h"
#include "server/admin_protocol.h"

namespace tallydb::cli {

inline constexpr auto kStatusTimeout = std::chrono::seconds(2);
inline constexpr auto kPollInterval = std::chrono::milliseconds(20);

// Calls the administrative RPCs of one replica group. Methods block. Thread-safe.
class AdminClient {
 public:
  static Result<AdminClient> Create(const GroupCredentials& credentials);

  template <typename Request, typename Response>
  Result<Response> Call(const std::string& peer_address, AdminMethod<Request, Response> method,
                        const Request& request, Duration timeout) const {
    ASSIGN_OR_RETURN(const std::string response, CallAndWait(*transport_, peer_address, method.name,
                                                             EncodeAdminMessage(request), timeout));
    return DecodeAdminMessage<Response>(response);
  }

  // For a call of unbounded duration: fails only if the node answers no status request within
  // `timeout` meanwhile.
  template <typename Request, typename Response>
  Result<Response> CallWhileResponsive(const std::string& peer_address,
                                       AdminMethod<Request, Response> method,
                                       const Request& request, Duration timeout) const {
    ASSIGN_OR_RETURN(
        const std::string response,
        CallWhileResponsive(peer_address, method.name, EncodeAdminMessage(request), timeout));
    return DecodeAdminMessage<Response>(response);
  }

  Result<NodeReport> GetReport(const std::string& peer_address,
                               Duration timeout = kStatusTimeout) const;
  // Repeats GetReport until it succeeds, for a node that is starting.
  Result<NodeReport> WaitForReport(const std::string& peer_address, Duration timeout) const;
  // Asks the nodes in parallel.
  std::vector<Result<NodeReport>> GetReports(const std::vector<std::string>& peer_addresses,
                                             Duration timeout = kStatusTimeout) const;

  // Returns the report of the primary, which is at one of `peer_addresses` or at a member address
  // that they know. Its peer_address is the address that answered.
  Result<NodeReport> WaitForPrimary(std::vector<std::string> peer_addresses,
                                    Duration timeout) const;

  const std::string& GetGroupId() const { return group_id_; }
  const GroupCredentials& GetCredentials() const { return credentials_; }
  Transport& GetTransport() const { return *transport_; }

 private:
  AdminClient(std::unique_ptr<Transport> transport, std::string group_id,
              GroupCredentials credentials)
      : transport_(std::move(transport)),
        group_id_(std::move(group_id)),
        credentials_(std::move(credentials)) {}

  Result<std::string> CallWhileResponsive(const std::string& peer_address, std::string_view method,
                                          std::string request, Duration timeout) const;

  std::unique_ptr<Transport> transport_;
  std::string group_id_;
  GroupCredentials credentials_;
};

// Returns the report with the role "primary" and the highest epoch, or nullptr.
const NodeReport* FindPrimary(const std::vector<Result<NodeReport>>& reports);
// Returns the report with the highest commit index, or nullptr if no node answered.
const NodeReport* FindNewestReport(const std::vector<Result<NodeReport>>& reports);

}  // namespace tallydb::cli
