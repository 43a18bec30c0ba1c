#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernel/event.h"
#include "kernel/snapshot.h"

namespace twinwarp {

// A handler's access to its own object. Offsets and sizes exclude the kernel
// header. The model bytes are aligned to 8.
class EventContext {
 public:
  Time get_time() const;
  ObjectIndex get_object() const;

  std::size_t get_state_size() const;

  // Returns the state at `offset`. The reference observes later writes, and is
  // valid until resize_state is called or the handler returns.
  template <typename Field>
  const Field& read_state(std::size_t offset = 0) const;

  // Like read_state, but writable. Every write must go through this function,
  // which is what lets an engine undo it.
  template <typename Field>
  Field& modify_state(std::size_t offset = 0);

  // Truncates the state or extends it with zero bytes.
  void resize_state(std::size_t size);

  // Sends an event due at get_time() + delay. A negative delay or an unknown
  // receiver fails this object.
  void send_event(ObjectIndex receiver, Duration delay, const Payload& payload);

  // Marks this object failed, as an ordinary state change. A failed object
  // ignores later events. Requires: code > 0.
  void fail_object(std::uint32_t code);
};

// Immutable and thread-safe: all mutable data is in object states. Handlers are
// deterministic, perform no I/O, and must tolerate any event in any state,
// because speculation produces combinations that sequential execution cannot.
class Model {
 public:
  virtual ~Model() = default;

  virtual ObjectIndex get_object_count() const = 0;

  // Returns the object that receives the readings of `sensor`.
  virtual ObjectIndex get_reading_receiver(SensorIndex sensor) const = 0;

  // Builds the state, which starts empty, at the start time. May send events
  // only to the object itself and only with a positive delay, so that any
  // subset of the objects can be initialized alone.
  virtual void initialize_object(EventContext& context) const = 0;

  virtual void handle_event(const Event& event,
                            EventContext& context) const = 0;
};

// Returns the initial cut of `objects`, which are sorted.
Snapshot create_initial_snapshot(const Model& model, Time start_time,
                                 std::span<const ObjectIndex> objects);
// Returns the initial cut of all objects.
Snapshot create_initial_snapshot(const Model& model, Time start_time);

}  // namespace twinwarp
