#include "replication/transport/tcp_transport.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <atomic>
#include <future>
#include <set>

#include "base/event_loop.h"
#include "base/socket.h"
#include "base/testing/status_assertions.h"
#include "replication/testing/reserved_port.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;
constexpr Duration kTimeout = 30s;

class TcpTransportTest : public testing::Test {
 protected:
  void SetUp() override { StartServer(); }

  void StartServer() {
    server_.reset();
    server_ = *CreateTcpTransport({.listen_address = address_, .credentials = credentials_});
    server_->SetRpcHandler("echo", [this](std::string request, RpcCallback respond) {
      ++request_count_;
      respond(std::move(request));
    });
  }

  Result<std::string> CallServer(std::string_view method, std::string request = "request") {
    return CallAndWait(*client_, address_, method, std::move(request), kTimeout);
  }

  const GroupCredentials credentials_ = *GenerateGroupCredentials();
  const ReservedPort port_;
  const std::string& address_ = port_.GetAddress();
  std::atomic<int> request_count_ = 0;
  std::unique_ptr<Transport> server_;
  std::unique_ptr<Transport> client_ = *CreateTcpTransport({.credentials = credentials_});
};

TEST_F(TcpTransportTest, DeliversSmallAndLargeMessagesInOrder) {
  constexpr uint64_t kMessageCount = 400;
  const auto make_entry = [](uint64_t number) {
    return LogEntry::Create({Epoch{1}, LogIndex{number}}, EntryType::kCommitGroup, {},
                            std::string(number % 100 == 50 ? 2 << 20 : number * 50, 'x'));
  };
  uint64_t received_count = 0;
  std::promise<void> completion;
  server_->SetMessageHandler([&](const PeerMessage& message) {
    EXPECT_EQ(message.header, std::to_string(++received_count));
    EXPECT_EQ(message.entries.at(0).GetChecksum(), make_entry(received_count).GetChecksum());
    if (received_count == kMessageCount) completion.set_value();
  });
  for (uint64_t number = 1; number <= kMessageCount; ++number) {
    client_->Send(
        {address_, PeerChannel::kEntries, {std::to_string(number), {make_entry(number)}}});
  }
  EXPECT_EQ(completion.get_future().wait_for(kTimeout), std::future_status::ready);
  server_->SetMessageHandler(nullptr);
}

TEST_F(TcpTransportTest, ReturnsResponsesAndErrors) {
  const std::string large_request(5 << 20, 'x');
  EXPECT_TRUE(*CallServer("echo", large_request) == large_request);
  EXPECT_EQ(CallServer("missing").GetStatus().GetCode(), StatusCode::kCannotConnectNow);
  server_->SetRpcHandler("fail", [](const std::string&, RpcCallback respond) {
    respond(MakeError(StatusCode::kObjectInUse, "message").WithHint("hint"));
  });
  const Status status = CallServer("fail").GetStatus();
  EXPECT_EQ(status.GetCode(), StatusCode::kObjectInUse);
  EXPECT_EQ(status.GetFields().hint, "hint");
}

TEST_F(TcpTransportTest, CallTimesOutAndLateResponseIsHarmless) {
  std::promise<RpcCallback> responder;
  server_->SetRpcHandler("hang", [&](const std::string&, RpcCallback respond) {
    responder.set_value(std::move(respond));
  });
  EXPECT_EQ(CallAndWait(*client_, address_, "hang", "", 10ms).GetStatus().GetCode(),
            StatusCode::kConnectionFailure);
  RpcCallback respond = responder.get_future().get();
  server_.reset();
  respond(std::string("late"));
}

TEST_F(TcpTransportTest, LoopReceivesItsOwnResponsesAndReconnects) {
  client_->Send({address_, PeerChannel::kControl, {"resolves the address"}});
  EventLoop loop("caller");
  const auto call_from_loop = [&](std::string_view method) {
    std::promise<StatusCode> code;
    auto future = code.get_future();
    loop.Post([&] {
      client_->CallFromLoop(
          address_, method,
          [&loop, code = std::move(code)](const Result<std::string>& response) mutable {
            EXPECT_EQ(EventLoop::GetCurrent(), &loop);
            code.set_value(response.GetStatus().GetCode());
          });
    });
    return future.get();
  };
  for (int start_count = 1; start_count <= 2; ++start_count) {
    const MonotonicTime deadline = GetSystemMonotonicTime() + kTimeout;
    while (call_from_loop("echo") != MakeOkStatus().GetCode()) {
      ASSERT_LT(GetSystemMonotonicTime(), deadline);
      std::this_thread::sleep_for(10ms);
    }
    EXPECT_EQ(request_count_, start_count);
    EXPECT_EQ(call_from_loop("missing"), StatusCode::kCannotConnectNow);
    StartServer();
  }
}

TEST_F(TcpTransportTest, RespondersAnswerEveryLoopCallWhileTransportThreadIsBlocked) {
  constexpr size_t kResponderCount = 2;
  constexpr int kOverlappedCallCount = 50;
  server_.reset();
  server_ = *CreateTcpTransport({.listen_address = address_,
                                 .credentials = credentials_,
                                 .loop_call_thread_count = kResponderCount});
  server_->SetLoopCallHandler("loop",
                              [] { return fmt::to_string(fmt::ptr(EventLoop::GetCurrent())); });
  ASSERT_OK(CallServer("loop").GetStatus());
  client_->Send({address_, PeerChannel::kControl, {"resolves the address"}});
  // Returns the last response, or an empty string if any call has failed.
  const auto send_calls = [&](EventLoop& loop) {
    std::promise<std::string> last_response;
    loop.Post([&] {
      const auto results = std::make_shared<std::vector<std::string>>();
      for (int index = 0; index < kOverlappedCallCount; ++index) {
        client_->CallFromLoop(address_, "loop", [&, results](const Result<std::string>& response) {
          results->push_back(response.IsOk() ? *response : "");
          if (results->size() == kOverlappedCallCount)
            last_response.set_value(std::ranges::count(*results, "") == 0 ? results->back() : "");
        });
      }
    });
    return last_response.get_future().get();
  };
  EventLoop first_loop("first");
  EventLoop second_loop("second");
  const MonotonicTime deadline = GetSystemMonotonicTime() + kTimeout;
  for (EventLoop* loop : {&first_loop, &second_loop}) {
    for (std::string response; response.empty() || response == *CallServer("loop");) {
      ASSERT_LT(GetSystemMonotonicTime(), deadline);
      response = send_calls(*loop);
    }
  }

  std::promise<void> is_blocked;
  std::promise<void> can_continue;
  server_->SetRpcHandler("block", [&](const std::string&, RpcCallback) {
    is_blocked.set_value();
    can_continue.get_future().wait();
  });
  client_->Call(address_, "block", "", kTimeout, [](const Result<std::string>&) {});
  is_blocked.get_future().wait();
  const std::set<std::string> responses = {"", send_calls(first_loop), send_calls(second_loop)};
  EXPECT_EQ(responses.size(), 1 + kResponderCount);
  can_continue.set_value();
  server_->SetLoopCallHandler("loop", nullptr);
  EXPECT_EQ(send_calls(first_loop), "");
  server_.reset();
}

TEST_F(TcpTransportTest, ReconnectsAfterServerRestart) {
  ASSERT_OK(CallServer("echo").GetStatus());
  server_.reset();
  EXPECT_EQ(CallServer("echo").GetStatus().GetCode(), StatusCode::kConnectionFailure);
  StartServer();
  EXPECT_OK(CallServer("echo").GetStatus());
}

TEST_F(TcpTransportTest, TriesEveryAddressOfName) {
  const ReservedPort closed_port;
  AddressResolver::Addresses addresses =
      std::vector{*ResolveAddress(closed_port.GetAddress()), *ResolveAddress(address_)};
  client_ = *CreateTcpTransport(
      {.credentials = credentials_,
       .lookup_addresses = [addresses](std::string_view) { return addresses; }});
  EXPECT_OK(CallAndWait(*client_, "name:1", "echo", "", kTimeout).GetStatus());
}

TEST_F(TcpTransportTest, ConnectsToPrefetchedAddressWhileDnsFails) {
  const auto query_count = std::make_shared<std::atomic<int>>(0);
  const auto lookup = [query_count,
                       address = address_](std::string_view) -> AddressResolver::Addresses {
    if (++*query_count == 1) return ResolveAddresses(address);
    return MakeError(StatusCode::kConnectionFailure, "SERVFAIL");
  };
  client_ = *CreateTcpTransport({.credentials = credentials_, .lookup_addresses = lookup});
  client_->PrefetchAddress("name:1");
  const MonotonicTime deadline = GetSystemMonotonicTime() + kTimeout;
  while (*query_count == 0) {
    ASSERT_LT(GetSystemMonotonicTime(), deadline);
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_OK(CallAndWait(*client_, "name:1", "echo", "", kTimeout).GetStatus());
}

TEST_F(TcpTransportTest, ReplacesOpenConnectionAfterNameResolvesToAnotherAddress) {
  const ReservedPort other_port;
  const std::unique_ptr<Transport> other_server =
      *CreateTcpTransport({.listen_address = other_port.GetAddress(), .credentials = credentials_});
  const auto is_updated = std::make_shared<std::atomic<bool>>(false);
  client_ =
      *CreateTcpTransport({.credentials = credentials_,
                           .lookup_addresses = [is_updated, old_address = other_port.GetAddress(),
                                                new_address = address_](std::string_view) {
                             return ResolveAddresses(*is_updated ? new_address : old_address);
                           }});
  const auto call_by_name = [&] {
    return CallAndWait(*client_, "name:1", "echo", "", kTimeout).GetStatus();
  };
  EXPECT_EQ(call_by_name().GetCode(), StatusCode::kCannotConnectNow);
  *is_updated = true;
  const MonotonicTime deadline = GetSystemMonotonicTime() + kTimeout;
  while (!call_by_name().IsOk()) {
    ASSERT_LT(GetSystemMonotonicTime(), deadline);
    std::this_thread::sleep_for(20ms);
  }
}

TEST_F(TcpTransportTest, KeepsOpenConnectionWhileNameResolvesToUnreachableAddress) {
  const ReservedPort closed_port;
  const auto query_count = std::make_shared<std::atomic<int>>(0);
  client_ = *CreateTcpTransport(
      {.credentials = credentials_,
       .lookup_addresses = [query_count, server_address = address_,
                            closed_address = closed_port.GetAddress()](std::string_view) {
         return ResolveAddresses(++*query_count == 1 ? server_address : closed_address);
       }});
  const MonotonicTime deadline = GetSystemMonotonicTime() + 1min;
  while (*query_count < 5) {
    ASSERT_OK(CallAndWait(*client_, "name:1", "echo", "", kTimeout).GetStatus());
    ASSERT_LT(GetSystemMonotonicTime(), deadline);
    std::this_thread::sleep_for(20ms);
  }
}

TEST_F(TcpTransportTest, ReportsPeerWhoseProcessHasEndedWithoutFurtherSend) {
  std::promise<void> delivery;
  server_->SetMessageHandler([&](const PeerMessage&) { delivery.set_value(); });
  client_->Send({address_, PeerChannel::kControl, {"header"}});
  delivery.get_future().wait();
  std::promise<std::string> report;
  std::once_flag once;
  client_->SetUnreachableHandler([&](const std::string& address) {
    std::call_once(once, [&] { report.set_value(address); });
  });
  server_.reset();
  EXPECT_EQ(report.get_future().wait_for(kTimeout), std::future_status::ready);
  client_.reset();
}

TEST_F(TcpTransportTest, RefusesAnotherGroup) {
  client_ = *CreateTcpTransport({.credentials = *GenerateGroupCredentials()});
  const Status status = CallServer("echo").GetStatus();
  EXPECT_EQ(status.GetCode(), StatusCode::kInvalidAuthorizationSpecification);
  EXPECT_THAT(status.ToString(), testing::HasSubstr("another replica group"));
  EXPECT_EQ(request_count_, 0);
}

TEST_F(TcpTransportTest, ClosesPlaintextConnection) {
  const UniqueDescriptor descriptor = *StartConnect(*ResolveAddress(address_));
  pollfd request{.fd = descriptor.Get(), .events = POLLOUT};
  ASSERT_EQ(poll(&request, 1, 30'000), 1);
  const std::string_view text = "this is not a TLS handshake";
  ASSERT_GT(send(descriptor.Get(), text.data(), text.size(), 0), 0);
  request.events = POLLRDHUP;
  EXPECT_EQ(poll(&request, 1, 30'000), 1);
}

TEST_F(TcpTransportTest, IdleSocketsDoNotBlockMembers) {
  std::vector<UniqueDescriptor> idle_sockets(200);
  for (UniqueDescriptor& idle : idle_sockets) idle = *StartConnect(*ResolveAddress(address_));
  EXPECT_OK(CallServer("echo").GetStatus());
}

TEST(GroupCredentialsTest, RefusesMalformedText) {
  EXPECT_EQ(GetGroupId({"not PEM"}).GetStatus().GetCode(), StatusCode::kConfigFileError);
  EXPECT_EQ(GetGroupId(*GenerateGroupCredentials())->size(), 16);
}

}  // namespace
}  // namespace tallydb
