#include "cli/admin_client.h"

#include <algorithm>
#include <future>

#include "base/fiber.h"

namespace tallydb::cli {
namespace {

// Short, so that one paused node does not delay the search for the primary.
constexpr auto kInitialProbeTimeout = std::chrono::milliseconds(250);

}  // namespace

Result<AdminClient> AdminClient::Create(const GroupCredentials& credentials) {
  ASSIGN_OR_RETURN(auto transport, CreateTcpTransport({.credentials = credentials}));
  ASSIGN_OR_RETURN(std::string group_id, tallydb::GetGroupId(credentials));
  return AdminClient(std::move(transport), std::move(group_id), credentials);
}

Result<std::string> AdminClient::CallWhileResponsive(const std::string& peer_address,
                                                     std::string_view method, std::string request,
                                                     Duration timeout) const {
  std::promise<Result<std::string>> promise;
  std::future<Result<std::string>> future = promise.get_future();
  transport_->Call(peer_address, method, std::move(request), std::chrono::days(30),
                   [promise = std::move(promise)](Result<std::string> response) mutable {
                     promise.set_value(std::move(response));
                   });
  while (future.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
    RETURN_IF_ERROR(GetReport(peer_address, timeout).GetStatus());
  }
  return future.get();
}

Result<NodeReport> AdminClient::GetReport(const std::string& peer_address, Duration timeout) const {
  return Call(peer_address, kGetStatusMethod, {}, timeout);
}

Result<NodeReport> AdminClient::WaitForReport(const std::string& peer_address,
                                              Duration timeout) const {
  for (const MonotonicTime deadline = GetSystemMonotonicTime() + timeout;;
       SleepFor(kPollInterval)) {
    Result<NodeReport> report = GetReport(peer_address);
    if (report.IsOk() || GetSystemMonotonicTime() >= deadline) return report;
  }
}

std::vector<Result<NodeReport>> AdminClient::GetReports(
    const std::vector<std::string>& peer_addresses, Duration timeout) const {
  std::vector<std::future<Result<NodeReport>>> futures;
  futures.reserve(peer_addresses.size());
  for (const std::string& address : peer_addresses) {
    futures.push_back(std::async(std::launch::async, [&] { return GetReport(address, timeout); }));
  }
  std::vector<Result<NodeReport>> reports;
  reports.reserve(futures.size());
  for (auto& future : futures) reports.push_back(future.get());
  return reports;
}

Result<NodeReport> AdminClient::WaitForPrimary(std::vector<std::string> peer_addresses,
                                               Duration timeout) const {
  const MonotonicTime deadline = GetSystemMonotonicTime() + timeout;
  for (Duration probe_timeout = kInitialProbeTimeout;;) {
    std::vector<Result<NodeReport>> reports = GetReports(peer_addresses, probe_timeout);
    std::vector<std::string> states;
    for (size_t index = 0; index < reports.size(); ++index) {
      Result<NodeReport>& report = reports[index];
      states.push_back(fmt::format("{}: {}", peer_addresses[index],
                                   report.IsOk() ? report->role : report.GetStatus().GetMessage()));
      if (!report.IsOk()) continue;
      report->peer_address = peer_addresses[index];
      for (const MemberReport& member : report->members) {
        if (std::ranges::count(peer_addresses, member.peer_address) == 0) {
          peer_addresses.push_back(member.peer_address);
        }
      }
    }
    if (const NodeReport* primary = FindPrimary(reports)) return *primary;
    if (GetSystemMonotonicTime() >= deadline) {
      return MakeError(StatusCode::kConnectionFailure, "found no primary within {:g} s",
                       std::chrono::duration<double>(timeout).count())
          .WithDetail(fmt::to_string(fmt::join(states, "; ")));
    }
    probe_timeout = std::min<Duration>(probe_timeout + probe_timeout / 8, kStatusTimeout);
    SleepFor(kPollInterval);
  }
}

const NodeReport* FindNewestReport(const std::vector<Result<NodeReport>>& reports) {
  const NodeReport* newest = nullptr;
  for (const Result<NodeReport>& report : reports) {
    if (report.IsOk() && (newest == nullptr || report->commit_index > newest->commit_index)) {
      newest = &*report;
    }
  }
  return newest;
}

const NodeReport* FindPrimary(const std::vector<Result<NodeReport>>& reports) {
  const NodeReport* primary = nullptr;
  for (const Result<NodeReport>& report : reports) {
    if (report.IsOk() && report->role == kPrimaryRoleName &&
        (primary == nullptr || report->epoch > primary->epoch)) {
      primary = &*report;
    }
  }
  return primary;
}

}  // namespace tallydb::cli
