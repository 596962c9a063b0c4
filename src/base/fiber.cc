#include "base/fiber.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <boost/context/detail/fcontext.hpp>
#include <cerrno>
#include <memory>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/fiber_memory.h"
#include "base/fiber_scheduler.h"
#include "base/interrupt_scope.h"
#include "base/prefetch_list.h"
#include "base/stack_usage.h"
#include "base/statement_admission.h"
#include "base/wait_event.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace tallydb {
namespace {

namespace context = boost::context::detail;

constexpr size_t kGuardSizeBytes = 64 << 10;
constexpr size_t kStackReserveBytes = 256 << 10;
// The deep part of a stack begins here, and counts as memory of its session.
constexpr size_t kUsualStackDepthBytes = 32 << 10;
// A larger deep part is returned to the kernel when the body ends.
constexpr int64_t kMaximumRetainedDeepStackBytes = 64 << 10;
// The innermost frames of a suspended fiber, to which it returns first.
constexpr size_t kPrefetchedStackLineCount = 24;
constexpr Duration kTimeSlice = std::chrono::microseconds(200);
// A pool shrinks to this many stacks when it has been idle for kPoolTrimDelay.
constexpr size_t kIdleFiberCount = 2;
constexpr Duration kPoolTrimDelay = std::chrono::seconds(5);
// Each munmap waits for an interrupt on every core that runs this process.
constexpr Duration kStackReleaseInterval = std::chrono::milliseconds(20);

// The resident deep parts of all stacks. Above the limit, a suspended fiber releases its own.
std::atomic<int64_t> total_deep_stack_bytes = 0;
std::atomic<int64_t> deep_stack_limit_bytes = INT64_MAX;

thread_local Fiber* current_fiber = nullptr;
thread_local FiberScheduler* current_scheduler = nullptr;

}  // namespace

FiberScheduler* FiberScheduler::GetCurrent() { return current_scheduler; }
void FiberScheduler::SetCurrent(FiberScheduler* scheduler) { current_scheduler = scheduler; }

// A stack that runs one body after another.
class Fiber {
 public:
  // Returns nullptr if the process is at its limit of address space or of mappings.
  static Fiber* Create() {
    // MAP_GROWSDOWN makes the kernel account for the mapping as a stack, which RLIMIT_DATA
    // excludes. It never grows, because its lowest pages are the guard.
    void* mapping =
        mmap(nullptr, kFiberStackSizeBytes, PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK | MAP_GROWSDOWN | MAP_NORESERVE, -1, 0);
    if (mapping == MAP_FAILED) return nullptr;
    if (mprotect(mapping, kGuardSizeBytes, PROT_NONE) == 0)
      return new Fiber(static_cast<char*>(mapping));
    munmap(mapping, kFiberStackSizeBytes);
    return nullptr;
  }

  explicit Fiber(char* stack) : stack_(stack) {
    EnableThreadMemoryCounters();
    // Stacks at equal offsets would compete for the same cache sets.
    thread_local size_t fiber_count = 0;
    stack_offset_bytes_ = (fiber_count++ % 61) * 1088;
    const size_t size_bytes = kFiberStackSizeBytes - stack_offset_bytes_;
    context_ = context::make_fcontext(stack_ + size_bytes, size_bytes, &RunBodies);
    deep_stack_end_ = stack_ + (size_bytes - kUsualStackDepthBytes) / getpagesize() * getpagesize();
#ifdef __SANITIZE_THREAD__
    sanitizer_fiber_ = __tsan_create_fiber(0);
#endif
  }

  Fiber(const Fiber&) = delete;

  ~Fiber() {
#ifdef __SANITIZE_THREAD__
    __tsan_destroy_fiber(sanitizer_fiber_);
#endif
#ifdef __SANITIZE_ADDRESS__
    __asan_unpoison_memory_region(stack_, kFiberStackSizeBytes);
#endif
    munmap(stack_, kFiberStackSizeBytes);
    total_deep_stack_bytes -= resident_deep_bytes_;
  }

  FiberScheduler& GetScheduler() const { return *scheduler_; }
  const char* GetStackLimit() const { return stack_ + kGuardSizeBytes; }

  const char* GetDeepStackEnd() const { return deep_stack_end_; }

  void RecordResidentDeepBytes(int64_t size_bytes) {
    if (size_bytes > resident_deep_bytes_) [[unlikely]]
      total_deep_stack_bytes += size_bytes - std::exchange(resident_deep_bytes_, size_bytes);
  }

  // An unused page reads as zeros, without becoming resident.
  [[gnu::no_sanitize("address", "thread")]] void MeasureResidentDeepBytes() {
    constexpr int64_t kProbeSizeBytes = 8 << 10;
    while (deep_stack_end_ - GetStackLimit() >= resident_deep_bytes_ + kProbeSizeBytes) {
      const auto* words = reinterpret_cast<const uint64_t*>(deep_stack_end_ - resident_deep_bytes_ -
                                                            kProbeSizeBytes);
      uint64_t set_bits = 0;
      for (size_t index = 0; index < kProbeSizeBytes / sizeof(uint64_t); ++index)
        set_bits |= words[index];
      if (set_bits == 0) return;
      RecordResidentDeepBytes(resident_deep_bytes_ + kProbeSizeBytes);
    }
  }

  void Start(Task body) {
    scheduler_ = current_scheduler;
    body_ = std::move(body);
    Resume();
  }

  // Runs on the loop's own stack. Returns the fiber to the pool if its body finishes.
  void Resume();

  void Suspend() {
    std::atomic<WaitEvent>* const wait_event = std::exchange(current_wait_event, nullptr);
    const FiberInterruptState interrupt_state = std::exchange(fiber_interrupt_state, {});
    StatementAdmission* const admission = std::exchange(current_statement_admission, nullptr);
    if (admission != nullptr) {
      admission->RecordSuspension(stack_ + kFiberStackSizeBytes - stack_offset_bytes_ -
                                  static_cast<const char*>(__builtin_frame_address(0)));
    }
#ifdef __SANITIZE_THREAD__
    __tsan_switch_to_fiber(sanitizer_caller_, 0);
#endif
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_start_switch_fiber(&sanitizer_fiber_, sanitizer_caller_, caller_stack_size_bytes_);
#endif
    EnterStack(context::jump_fcontext(context_, nullptr));
    current_wait_event = wait_event;
    fiber_interrupt_state = interrupt_state;
    current_statement_admission = admission;
    if (admission != nullptr) admission->RecordResumption();
  }

  // The pages are released at the next suspension, when the lowest used address is known.
  void RequestStackRelease() { is_stack_release_requested_ = true; }

  bool HasTimeSliceExpired() {
    const MonotonicTime now = scheduler_->GetMonotonicTime();
    if (time_slice_end_ == kNoDeadline) time_slice_end_ = now + kTimeSlice;
    return now >= time_slice_end_;
  }

 private:
  void EnterStack(context::transfer_t transfer) {
    context_ = transfer.fctx;
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_finish_switch_fiber(sanitizer_fiber_, const_cast<const void**>(&sanitizer_caller_),
                                    &caller_stack_size_bytes_);
#endif
  }

  [[noreturn]] static void RunBodies(context::transfer_t transfer) {
    auto* fiber = static_cast<Fiber*>(transfer.data);
    fiber->EnterStack(transfer);
    while (true) {
      fiber->body_();
      fiber->body_ = nullptr;
      fiber->Suspend();
    }
  }

  FiberScheduler* scheduler_ = nullptr;
  char* stack_ = nullptr;
  size_t stack_offset_bytes_ = 0;  // The unused bytes at the top.
  bool is_stack_release_requested_ = false;
  const char* deep_stack_end_ = nullptr;
  context::fcontext_t context_ = nullptr;  // Of whichever side is not running.
  Task body_;
  MonotonicTime time_slice_end_ = kNoDeadline;
  int64_t heap_bytes_ = 0;
  int64_t deep_stack_bytes_ = 0;     // Of the current body.
  int64_t resident_deep_bytes_ = 0;  // Includes earlier bodies.
  [[maybe_unused]] void* sanitizer_fiber_ = nullptr;
  [[maybe_unused]] void* sanitizer_caller_ = nullptr;
  [[maybe_unused]] size_t caller_stack_size_bytes_ = 0;
};

namespace {

// The idle fibers of one thread. The most recently used stack, which is in the cache, is last.
class FiberPool {
 public:
  Fiber* AcquireFiber() {
    if (idle_fibers_.empty()) {
      ScheduleTrim();
      return Fiber::Create();
    }
    Fiber* fiber = idle_fibers_.back().release();
    idle_fibers_.pop_back();
    unused_count_ = std::min(unused_count_, idle_fibers_.size());
    return fiber;
  }

  void ReleaseFiber(Fiber* fiber) {
    idle_fibers_.emplace_back(fiber);
    if (idle_fibers_.size() > kIdleFiberCount) ScheduleTrim();
  }

 private:
  void ScheduleTrim() {
    if (std::exchange(is_trim_scheduled_, true)) return;
    unused_count_ = idle_fibers_.size();
    ScheduleStackRelease(kPoolTrimDelay);
  }

  void ScheduleStackRelease(Duration delay) {
    current_scheduler->AddTimer(current_scheduler->GetMonotonicTime() + delay,
                                [this] { ReleaseUnusedStack(); });
  }

  void ReleaseUnusedStack() {
    if (unused_count_ > 0) {
      --unused_count_;
      idle_fibers_.erase(idle_fibers_.begin());
      return ScheduleStackRelease(kStackReleaseInterval);
    }
    is_trim_scheduled_ = false;
    if (idle_fibers_.size() > kIdleFiberCount) ScheduleTrim();
  }

  std::vector<std::unique_ptr<Fiber>> idle_fibers_;
  size_t unused_count_ = 0;  // The minimum of idle_fibers_.size() since the last trim.
  bool is_trim_scheduled_ = false;
};

thread_local FiberPool fiber_pool;

const char* GetThreadStackLimit() {
  thread_local const char* const limit = [] {
    pthread_attr_t attributes;
    void* address = nullptr;
    size_t size_bytes = 0;
    if (pthread_getattr_np(pthread_self(), &attributes) == 0) {
      pthread_attr_getstack(&attributes, &address, &size_bytes);
      pthread_attr_destroy(&attributes);
    }
    return static_cast<const char*>(address);
  }();
  return limit;
}

}  // namespace

void Fiber::Resume() {
  PrefetchLines(context_, kPrefetchedStackLineCount);
  current_fiber = this;
  time_slice_end_ = kNoDeadline;
  AddFiberHeapBytes(heap_bytes_ - GetFiberHeapBytes());
  thread_memory_counters.deep_stack_bytes = deep_stack_bytes_;
#ifdef __SANITIZE_THREAD__
  sanitizer_caller_ = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(sanitizer_fiber_, 0);
#endif
#ifdef __SANITIZE_ADDRESS__
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&fake_stack, stack_, kFiberStackSizeBytes);
#endif
  context_ = context::jump_fcontext(context_, this).fctx;
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
#endif
  current_fiber = nullptr;
  heap_bytes_ = GetFiberHeapBytes();
  deep_stack_bytes_ = thread_memory_counters.deep_stack_bytes;
  RecordResidentDeepBytes(deep_stack_bytes_);
  // context_ is the lowest address that the suspended fiber uses.
  const bool releases_all_pages = std::exchange(is_stack_release_requested_, false);
  if ((releases_all_pages ||
       (resident_deep_bytes_ > 0 &&
        (total_deep_stack_bytes > deep_stack_limit_bytes ||
         (!body_ && resident_deep_bytes_ > kMaximumRetainedDeepStackBytes)))) &&
      context_ >= deep_stack_end_) [[unlikely]] {
    const char* const end = releases_all_pages ? static_cast<char*>(context_) : deep_stack_end_;
    madvise(stack_, (end - stack_) / getpagesize() * getpagesize(), MADV_DONTNEED);
    total_deep_stack_bytes -= std::exchange(resident_deep_bytes_, 0);
    deep_stack_bytes_ = 0;
  }
  if (body_) return;
  deep_stack_bytes_ = 0;
  fiber_pool.ReleaseFiber(this);
}

bool TryStartFiber(Task body) {
  CHECK(current_scheduler && !current_fiber, "StartFiber requires an event loop's own stack");
  Fiber* const fiber = fiber_pool.AcquireFiber();
  if (fiber != nullptr) fiber->Start(std::move(body));
  return fiber != nullptr;
}

void StartFiber(Task body) {
  const bool is_started = TryStartFiber(std::move(body));
  CHECK(is_started, "cannot allocate a fiber stack of {} bytes: errno={}", kFiberStackSizeBytes,
        errno);
}

bool IsInFiber() { return current_fiber != nullptr; }

bool IsStackNearlyFull() {
  const auto* frame = static_cast<const char*>(__builtin_frame_address(0));
  if (!current_fiber) return frame < GetThreadStackLimit() + kStackReserveBytes;
  if (frame >= current_fiber->GetDeepStackEnd()) return false;
  int64_t& deep_stack_bytes = thread_memory_counters.deep_stack_bytes;
  deep_stack_bytes = std::max<int64_t>(deep_stack_bytes, current_fiber->GetDeepStackEnd() - frame);
  return frame < current_fiber->GetStackLimit() + kStackReserveBytes;
}

size_t GetFreeStackSizeBytes() {
  const char* limit = current_fiber ? current_fiber->GetStackLimit() : GetThreadStackLimit();
  return static_cast<const char*>(__builtin_frame_address(0)) - limit;
}

void MeasureDeepStackUsage() {
  if (current_fiber) current_fiber->MeasureResidentDeepBytes();
}

void ReleaseUnusedStackPages() {
  if (current_fiber) current_fiber->RequestStackRelease();
}

void SetDeepStackLimit(int64_t limit_bytes) { deep_stack_limit_bytes = limit_bytes; }

void YieldIfTimeSliceExpired() {
  Fiber* fiber = current_fiber;
  if (!fiber || !fiber->HasTimeSliceExpired()) return;
  fiber->GetScheduler().PostAfterYield([fiber] { fiber->Resume(); });
  fiber->Suspend();
}

void SleepFor(Duration duration) {
  const MonotonicTime now =
      current_fiber ? current_scheduler->GetMonotonicTime() : GetSystemMonotonicTime();
  Waiter().Wait(now + duration);
}

bool Waiter::Wait(MonotonicTime deadline) {
  return current_fiber ? WaitInFiber(deadline) : WaitInThread(deadline);
}

bool Waiter::WaitInFiber(MonotonicTime deadline) {
  Fiber* const fiber = current_fiber;
  fiber_ = fiber;
  uint32_t expected_state = kIdle;
  if (state_.compare_exchange_strong(expected_state, kFiberWaiting)) {
    std::optional<FiberScheduler::TimerId> timer;
    if (deadline != kNoDeadline) {
      timer = fiber->GetScheduler().AddTimer(deadline, [this] {
        uint32_t expected_state = kFiberWaiting;
        if (state_.compare_exchange_strong(expected_state, kIdle)) fiber_->Resume();
      });
    }
    fiber->Suspend();
    if (timer) fiber->GetScheduler().CancelTimer(*timer);
  }
  return state_.exchange(kIdle) == kSignaled;
}

bool Waiter::WaitInThread(MonotonicTime deadline) {
  uint32_t expected_state = kIdle;
  state_.compare_exchange_strong(expected_state, kThreadWaiting);
  while (state_.load() == kThreadWaiting) {
    const Duration remaining = deadline - GetSystemMonotonicTime();
    if (remaining <= Duration::zero()) break;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(remaining);
    const timespec timeout{seconds.count(), (remaining - seconds).count()};
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kThreadWaiting, &timeout);
  }
  return state_.exchange(kIdle) == kSignaled;
}

void Waiter::Signal(bool is_handoff) {
  const uint32_t previous_state = state_.exchange(kSignaled);
  if (previous_state == kFiberWaiting) {
    // Only the posted task can resume the fiber now, so the object is still alive.
    Fiber* fiber = fiber_;
    const auto resume_fiber = [fiber] { fiber->Resume(); };
    if (is_handoff && &fiber->GetScheduler() == current_scheduler) {
      current_scheduler->PostHandoff(resume_fiber);
    } else {
      fiber->GetScheduler().Post(resume_fiber);
    }
  } else if (previous_state == kThreadWaiting) {
    // The kernel uses the address only as a key.
    syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1);
  }
}

}  // namespace tallydb
