// Measures round trips without any SQL. journal/decisions/socket-io.md has the results.
//
// The server's CPU time per round trip on loopback:
//   socket_io_benchmark epoll|io_uring CONNECTION_COUNT SERVER_THREAD_COUNT CLIENT_THREAD_COUNT
// The limit of a network, with one server for the total CONNECTION_COUNT of several clients:
//   socket_io_benchmark serve|connect CONNECTION_COUNT THREAD_COUNT HOST:PORT

#include <liburing.h>
#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/socket.h"
#include "base/testing/status_assertions.h"

namespace tallydb {
namespace {

// About the size of a Bind, Execute and Sync.
constexpr size_t kMessageSizeBytes = 80;
constexpr int kBatchSize = 128;
constexpr auto kDuration = std::chrono::seconds(3);
constexpr auto kRemoteDuration = std::chrono::seconds(10);

using Sockets = std::vector<UniqueDescriptor>;
using Message = std::array<char, kMessageSizeBytes>;

std::atomic<bool> is_stopping = false;

// Sends a message back for each one that arrives, and returns their count.
uint64_t EchoWithEpoll(const Sockets& sockets) {
  const UniqueDescriptor epoll(epoll_create1(0));
  for (const UniqueDescriptor& socket : sockets) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = socket.Get()}};
    epoll_ctl(epoll.Get(), EPOLL_CTL_ADD, socket.Get(), &event);
  }
  uint64_t message_count = 0;
  Message message{};
  std::array<epoll_event, kBatchSize> events{};
  while (!is_stopping) {
    const int event_count = epoll_wait(epoll.Get(), events.data(), kBatchSize, 100);
    for (int index = 0; index < event_count; ++index, ++message_count) {
      recv(events[index].data.fd, message.data(), message.size(), 0);
      send(events[index].data.fd, message.data(), message.size(), MSG_NOSIGNAL);
    }
  }
  return message_count;
}

// Uses registered files, multishot receives into provided buffers, and sends without completions.
uint64_t EchoWithIoUring(const Sockets& sockets) {
  constexpr unsigned kEntryCount = 4096;
  io_uring ring{};
  CHECK(io_uring_queue_init(kEntryCount, &ring,
                            IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0,
        "io_uring is not available");
  CHECK(sockets.size() < kEntryCount, "too many connections per thread");
  std::vector<int> descriptors(sockets.size());
  std::ranges::transform(sockets, descriptors.begin(), &UniqueDescriptor::Get);
  io_uring_register_files(&ring, descriptors.data(), descriptors.size());
  alignas(4096) std::array<io_uring_buf, kEntryCount> buffer_slots{};
  io_uring_buf_reg registration{reinterpret_cast<uint64_t>(buffer_slots.data()), kEntryCount};
  CHECK(io_uring_register_buf_ring(&ring, &registration, 0) == 0, "cannot register buffers");
  auto* buffer_ring = reinterpret_cast<io_uring_buf_ring*>(buffer_slots.data());
  std::vector<Message> buffers(kEntryCount);
  const auto provide_buffer = [&](uint16_t id) {
    io_uring_buf& slot = buffer_slots[buffer_ring->tail % kEntryCount];
    slot.addr = reinterpret_cast<uint64_t>(buffers[id].data());
    slot.len = kMessageSizeBytes;
    slot.bid = id;
    io_uring_buf_ring_advance(buffer_ring, 1);
  };
  for (unsigned id = 0; id < kEntryCount; ++id) provide_buffer(id);
  for (size_t index = 0; index < sockets.size(); ++index) {
    io_uring_sqe* request = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(request, static_cast<int>(index), nullptr, 0, 0);
    request->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
    request->buf_group = 0;
    request->user_data = index;
  }
  uint64_t message_count = 0;
  const Message reply{};
  for (__kernel_timespec timeout{.tv_nsec = 100'000'000}; !is_stopping;) {
    io_uring_cqe* completion = nullptr;
    io_uring_submit_and_wait_timeout(&ring, &completion, 1, &timeout, nullptr);
    for (; io_uring_cq_ready(&ring) > 0; ++message_count) {
      io_uring_peek_cqe(&ring, &completion);
      CHECK((completion->flags & IORING_CQE_F_MORE) != 0, "result={}", completion->res);
      provide_buffer(completion->flags >> IORING_CQE_BUFFER_SHIFT);
      io_uring_sqe* request = io_uring_get_sqe(&ring);
      io_uring_prep_send(request, static_cast<int>(completion->user_data), reply.data(),
                         reply.size(), 0);
      request->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
      io_uring_cqe_seen(&ring, completion);
    }
  }
  io_uring_queue_exit(&ring);
  return message_count;
}

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void WaitForEvent(const UniqueDescriptor& socket, short event) {
  pollfd request{.fd = socket.Get(), .events = event};
  CHECK(poll(&request, 1, 60'000) == 1, "no connection within 60 s");
}

UniqueDescriptor WaitForConnection(const UniqueDescriptor& listener) {
  WaitForEvent(listener, POLLIN);
  SocketAddress peer_address;
  return GetValueOrAbort(AcceptConnection(listener.Get(), peer_address));
}

// Only the server's figure is exact: a client's duration includes the wait for the other clients.
void RunRemoteBenchmark(bool is_server, size_t connection_count, size_t thread_count,
                        const SocketAddress& address) {
  const auto listener = is_server ? GetValueOrAbort(ListenOn(address)) : UniqueDescriptor();
  std::vector<Sockets> sockets(thread_count);
  for (size_t index = 0; index < connection_count; ++index) {
    sockets[index % thread_count].push_back(is_server ? WaitForConnection(listener)
                                                      : GetValueOrAbort(StartConnect(address)));
  }
  std::atomic<uint64_t> round_trip_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (const Sockets& thread_sockets : sockets) {
    threads.emplace_back([&] {
      if (!is_server) {
        for (const UniqueDescriptor& socket : thread_sockets) {
          WaitForEvent(socket, POLLOUT);
          send(socket.Get(), Message{}.data(), kMessageSizeBytes, MSG_NOSIGNAL);
        }
      }
      round_trip_count += EchoWithEpoll(thread_sockets);
    });
  }
  // The clients outlast the server's measurement.
  const auto duration = is_server ? kRemoteDuration : kRemoteDuration + kDuration;
  std::this_thread::sleep_for(duration);
  is_stopping = true;
  threads.clear();
  fmt::print("{} round trips/s\n", round_trip_count / duration.count());
}

void RunLoopbackBenchmark(std::string_view method, size_t connection_count,
                          size_t server_thread_count, size_t client_thread_count) {
  const auto listener = GetValueOrAbort(ListenOn(GetValueOrAbort(ResolveAddress("127.0.0.1:0"))));
  const SocketAddress address = GetValueOrAbort(GetLocalAddress(listener.Get()));
  std::vector<Sockets> server_sockets(server_thread_count);
  std::vector<Sockets> client_sockets(client_thread_count);
  for (size_t index = 0; index < connection_count; ++index) {
    UniqueDescriptor client = GetValueOrAbort(StartConnect(address));
    server_sockets[index % server_thread_count].push_back(WaitForConnection(listener));
    send(client.Get(), Message{}.data(), kMessageSizeBytes, 0);
    client_sockets[index * client_thread_count / connection_count].push_back(std::move(client));
  }

  std::atomic<uint64_t> round_trip_count = 0;
  std::atomic<int64_t> cpu_nanoseconds = 0;
  std::vector<std::jthread> threads;
  threads.reserve(server_thread_count + client_thread_count);
  for (const Sockets& sockets : server_sockets) {
    threads.emplace_back([&] {
      round_trip_count += method == "epoll" ? EchoWithEpoll(sockets) : EchoWithIoUring(sockets);
      cpu_nanoseconds += GetThreadCpuTime().count();
    });
  }
  for (const Sockets& sockets : client_sockets)
    threads.emplace_back([&] { EchoWithEpoll(sockets); });
  std::this_thread::sleep_for(kDuration);
  is_stopping = true;
  threads.clear();
  fmt::print("{}: {} round trips/s, {:.2f} us of server CPU each\n", method,
             round_trip_count / kDuration.count(), cpu_nanoseconds / 1000.0 / round_trip_count);
}

}  // namespace
}  // namespace tallydb

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 5,
        "expected: epoll|io_uring CONNECTIONS SERVER_THREADS CLIENT_THREADS, or serve|connect "
        "CONNECTIONS THREADS HOST:PORT");
  tallydb::RaiseDescriptorLimit();
  const std::string_view mode = arguments[1];
  if (mode == "serve" || mode == "connect") {
    tallydb::RunRemoteBenchmark(mode == "serve", std::stoul(arguments[2]), std::stoul(arguments[3]),
                                tallydb::GetValueOrAbort(tallydb::ResolveAddress(arguments[4])));
  } else {
    tallydb::RunLoopbackBenchmark(mode, std::stoul(arguments[2]), std::stoul(arguments[3]),
                                  std::stoul(arguments[4]));
  }
}
