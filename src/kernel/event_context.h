#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

#include "kernel/event.h"
#include "kernel/event_buffer.h"
#include "kernel/execution_log.h"
#include "kernel/snapshot.h"
#include "kernel/state_buffer.h"

namespace twinwarp {

// Failure codes from kFirstKernelFailure up are set by the kernel.
inline constexpr std::uint32_t kFirstKernelFailure = 0xffff0000;
// The delay was negative or overflowed Time, or the receiver does not exist.
inline constexpr std::uint32_t kInvalidSendFailure = kFirstKernelFailure;
// A send exceeded kMaxZeroDelayDepth or kMaxSendsPerInstant.
inline constexpr std::uint32_t kZeroDelayFailure = kFirstKernelFailure + 1;
// The handler threw std::logic_error, as an out-of-range state access does.
inline constexpr std::uint32_t kHandlerFailure = kFirstKernelFailure + 2;

inline constexpr std::size_t kMaxStateSize = std::size_t{64} << 20;
inline constexpr std::uint32_t kMaxZeroDelayDepth = 1U << 16;
inline constexpr std::uint32_t kMaxSendsPerInstant = 1U << 18;

// A handler's access to its own object. Offsets and sizes exclude the kernel
// header. The model bytes are aligned to 8.
class EventContext {
 public:
  // `log` is null in an engine that never undoes an event.
  explicit EventContext(ObjectIndex object_count, ExecutionLog* log = nullptr)
      : object_count_(object_count), log_(log) {}
  EventContext(const EventContext&) = delete;
  EventContext& operator=(const EventContext&) = delete;

  Time get_time() const { return time_; }
  ObjectIndex get_object() const { return object_; }
  // Event::depth of the current event.
  std::uint32_t get_depth() const { return depth_; }

  std::size_t get_state_size() const {
    return state_->get_size() - kStateHeaderSize;
  }

  // Returns the state at `offset`. The reference observes later writes, and is
  // valid until resize_state is called or the handler returns.
  template <typename Field>
  const Field& read_state(std::size_t offset = 0) const {
    return read_state_array<Field>(offset, 1)[0];
  }

  // Like read_state, but writable. Every write must go through this function or
  // one of the next two, which is what lets an engine undo it. The cost of a
  // call is proportional to sizeof(Field).
  template <typename Field>
  Field& modify_state(std::size_t offset = 0) {
    return modify_state_array<Field>(offset, 1)[0];
  }

  template <typename Field>
  std::span<const Field> read_state_array(std::size_t offset,
                                          std::size_t count) const {
    return {locate_fields<Field>(offset, count), count};
  }

  template <typename Field>
  std::span<Field> modify_state_array(std::size_t offset, std::size_t count) {
    Field* fields = locate_fields<Field>(offset, count);
    declare_modified(fields, count * sizeof(Field));
    return {fields, count};
  }

  // Permits writes to `size` bytes of the state, without a bounds check.
  void declare_modified(const void* bytes, std::size_t size) {
    if (log_ == nullptr) return;
    log_->save_bytes(
        *state_, static_cast<const char*>(bytes) - state_->get_data(), size);
  }
  // Includes the kernel header.
  const StateBuffer& get_state() const { return *state_; }

  // Truncates the state or extends it with zero bytes. A size above
  // kMaxStateSize fails this object.
  void resize_state(std::size_t size);

  // Sends an event due at get_time() + delay. A negative delay or an unknown
  // receiver fails this object.
  void send_event(ObjectIndex receiver, Duration delay,
                  const Payload& payload) {
    emplace_event(receiver, delay) = payload;
  }

  // Like send_event. The caller overwrites the whole result before it sends
  // again.
  Payload& emplace_event(ObjectIndex receiver, Duration delay) {
    Time time = 0;
    if (delay < 0 || receiver >= object_count_ ||
        __builtin_add_overflow(time_, delay, &time)) [[unlikely]] {
      return refuse_event(kInvalidSendFailure);
    }
    const std::uint32_t depth = delay == 0 ? depth_ + 1 : 0;
    if (depth > kMaxZeroDelayDepth || send_count_ >= kMaxSendsPerInstant)
        [[unlikely]] {
      return refuse_event(kZeroDelayFailure);
    }
    return fill_header(outputs_.emplace_event(), time, depth, receiver);
  }

  // Marks this object failed, as an ordinary state change. A failed object
  // ignores later events, and keeps its first code. Requires: code > 0.
  void fail_object(std::uint32_t code);

  // The rest is for engines.

  // `send_count` is the number of events already sent at event.time.
  void begin_event(const Event& event, StateBuffer& state,
                   std::uint32_t send_count) {
    state_ = &state;
    object_ = event.receiver;
    time_ = event.time;
    depth_ = event.depth;
    send_count_ = send_count;
    outputs_.clear_events();
  }
  bool has_failed() const { return get_failure_code(state_->get_bytes()) != 0; }
  std::uint32_t get_send_count() const { return send_count_; }
  // The events sent since begin_event.
  std::span<const Event> get_outputs() const { return outputs_.get_events(); }

 private:
  friend class EventLoop;

  [[noreturn]] static void throw_out_of_range();
  [[gnu::cold]] Payload& refuse_event(std::uint32_t failure_code);

  Payload& fill_header(Event& event, Time time, std::uint32_t depth,
                       ObjectIndex receiver) {
    event.time = time;
    event.send_time = time_;
    event.depth = depth;
    event.sender = object_;
    event.index = send_count_++;
    event.receiver = receiver;
    return event.payload;
  }

  template <typename Field>
  Field* locate_fields(std::size_t offset, std::size_t count) const {
    static_assert(std::is_trivially_copyable_v<Field> && alignof(Field) <= 8);
    const std::size_t size = get_state_size();
    if (offset > size || count > (size - offset) / sizeof(Field)) [[unlikely]] {
      throw_out_of_range();
    }
    return reinterpret_cast<Field*>(state_->get_data() + kStateHeaderSize +
                                    offset);
  }

  StateBuffer* state_ = nullptr;
  Time time_ = 0;
  ObjectIndex object_ = 0;
  std::uint32_t depth_ = 0;
  std::uint32_t send_count_ = 0;
  ObjectIndex object_count_;
  ExecutionLog* log_;
  EventBuffer outputs_;
  Payload refused_payload_;
};

}  // namespace twinwarp
