#pragma once
// Temporary: events in a shared file, and knobs that another process sets.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
namespace tallydb {
struct TraceEvent { int64_t time; uint64_t id; uint32_t type; uint32_t value; };
struct TraceFile { std::atomic<int64_t> knobs[31]; std::atomic<uint64_t> count; TraceEvent events[1 << 23]; };
inline TraceFile* GetTraceFile() {
  static TraceFile* file = [] () -> TraceFile* {
    const char* path = getenv("TALLYDB_TRACE");
    if (!path) return nullptr;
    int fd = open(path, O_RDWR | O_CREAT, 0600);
    if (ftruncate(fd, sizeof(TraceFile))) abort();
    return (TraceFile*)mmap(0, sizeof(TraceFile), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, fd, 0);
  }();
  return file;
}
inline int64_t Knob(int n) { auto* f = GetTraceFile(); return f ? f->knobs[n].load(std::memory_order_relaxed) : 0; }
inline void Trace(uint32_t type, uint64_t id, uint64_t value = 0) {
  auto* f = GetTraceFile();
  if (!f) return;
  timespec t; clock_gettime(CLOCK_REALTIME, &t);
  f->events[f->count.fetch_add(1, std::memory_order_relaxed) & ((1 << 23) - 1)] = {t.tv_sec * 1000000000 + t.tv_nsec, id, type, (uint32_t)value};
}
inline thread_local uint64_t last_traced_index = 0;
inline void TraceObject(uint32_t type, const void* p, uint64_t value = 0) {
  if (((uintptr_t)p * 0x9E3779B97F4A7C15ull) >> 60 == 0) Trace(type, (uintptr_t)p, value);
}
}
