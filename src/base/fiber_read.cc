#include "base/fiber_read.h"

#include <liburing.h>
#include <sys/epoll.h>

#include <utility>

#include "base/event_loop.h"
#include "base/fiber.h"
#include "base/wait_event.h"

namespace tallydb {
namespace {

constexpr unsigned kMaximumPendingReadCount = 256;

// The io_uring of one event loop. It is destroyed when the loop's thread ends.
class ReadRing final : private IoHandler {
 public:
  explicit ReadRing(EventLoop& loop) {
    // Without this flag, which needs Linux 5.19, each completion interrupts the thread.
    is_open_ =
        io_uring_queue_init(kMaximumPendingReadCount, &ring_, IORING_SETUP_COOP_TASKRUN) == 0;
    accepts_reads_ = is_open_ && loop.Watch(ring_.ring_fd, EPOLLIN, *this).IsOk();
  }
  ~ReadRing() override {
    if (is_open_) io_uring_queue_exit(&ring_);
  }

  bool TryRead(int descriptor, uint64_t offset, std::span<char> buffer) {
    if (!accepts_reads_ || pending_count_ == kMaximumPendingReadCount) return false;
    Request request;
    io_uring_sqe* const submission = io_uring_get_sqe(&ring_);
    io_uring_prep_read(submission, descriptor, buffer.data(), buffer.size(), offset);
    io_uring_sqe_set_data(submission, &request);
    // After a failure the submission stays queued, and must never reach the kernel.
    accepts_reads_ = io_uring_submit(&ring_) == 1;
    if (!accepts_reads_) return false;
    ++pending_count_;
    request.completion.Wait();
    return std::cmp_equal(request.result, buffer.size());
  }

 private:
  struct Request {
    Waiter completion;
    int result = 0;
  };

  void HandleIoEvents(uint32_t /*epoll_events*/) override {
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      auto* const request = static_cast<Request*>(io_uring_cqe_get_data(completion));
      request->result = completion->res;
      io_uring_cqe_seen(&ring_, completion);
      --pending_count_;
      request->completion.Signal();
    }
  }

  io_uring ring_{};
  bool is_open_ = false;
  bool accepts_reads_ = false;
  unsigned pending_count_ = 0;
};

}  // namespace

bool TryReadInFiber(int descriptor, uint64_t offset, std::span<char> buffer) {
  EventLoop* const loop = EventLoop::GetCurrent();
  if (loop == nullptr || !IsInFiber()) return false;
  ++fiber_read_count;
  thread_local ReadRing ring(*loop);
  const WaitEventScope wait_event(WaitEvent::kDataFileRead);
  return ring.TryRead(descriptor, offset, buffer);
}

}  // namespace tallydb
