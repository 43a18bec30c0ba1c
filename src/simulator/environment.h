#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "simulator/random.h"

namespace twinwarp::simulator {

// The true time at which every simulation starts: 2027-01-15T08:00:00Z.
inline constexpr Time kSimulationStart = 1'800'000'000 * kSecond;

// A broken promise. Ends the simulation.
class Violation : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format,
                     Arguments&&... arguments)
      : std::runtime_error(
            fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

// Each level includes the ones before it.
enum class TraceLevel : std::uint8_t { kNone, kFaults, kClients, kMessages };

// Returns seconds since kSimulationStart.
std::string format_offset(Time time);

// True time, pending tasks, randomness and the trace of one simulation.
class Environment {
 public:
  // Sends spdlog's messages to the trace, so only one may exist at a time.
  explicit Environment(std::uint64_t seed,
                       TraceLevel trace_level = TraceLevel::kNone);
  ~Environment();

  Time get_time() const { return time_; }
  Random& get_random() { return random_; }

  // Tasks with equal due times run in the order of the calls.
  void schedule_task(Duration delay, std::function<void()> task);

  // Runs tasks until `is_done`, which is polled every millisecond, holds or
  // `timeout` has passed. Returns whether it holds.
  bool run_until(Duration timeout, absl::FunctionRef<bool()> is_done);
  void run_for(Duration duration);

  bool is_tracing(TraceLevel level) const { return level <= trace_level_; }

  template <typename... Arguments>
  void write_trace(TraceLevel level, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) const {
    if (!is_tracing(level)) return;
    print_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Sets the prefix of the log messages that follow.
  void set_log_label(const std::string& label) {
    if (trace_level_ != TraceLevel::kNone) log_label_ = label;
  }

  // The fingerprint is a hash of all messages and their times. Two runs with
  // the same seed must have the same fingerprint.
  void add_to_fingerprint(std::string_view bytes);
  std::uint64_t get_fingerprint() const { return fingerprint_; }

 private:
  class LogSink;

  struct Timer {
    bool operator>(const Timer& other) const {
      return std::pair(time, sequence) > std::pair(other.time, other.sequence);
    }

    Time time;
    std::uint64_t sequence;
    std::size_t task_index;
  };

  void print_line(std::string_view line) const;

  Random random_;
  TraceLevel trace_level_;
  std::string log_label_;
  Time time_ = kSimulationStart;
  // A min-heap. Tasks are stored separately so that heap operations are cheap.
  std::vector<Timer> timers_;
  std::vector<std::function<void()>> tasks_;
  std::vector<std::size_t> free_task_indexes_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace twinwarp::simulator
