#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <stdexcept>
#include <string_view>

#include "base/cooperative_yield.h"
#include "kernel/event.h"
#include "kernel/event_context.h"
#include "kernel/snapshot.h"

namespace twinwarp {

class EventLoop;

// What an engine should prefetch for an event of an object, besides its state.
struct AccessHint {
  // Addresses in the immutable cache lines that its handler reads most.
  std::array<const void*, 3> constants{};
  // The usual receivers of its zero-delay events, or the object itself.
  std::array<ObjectIndex, 2> neighbors{};
};

// A lasting difference between an object and its sensors.
struct Disagreement {
  Time since = 0;
  // It is over at this time, unless the state changes before.
  Time until = kMaxTime;
  // Defined by the model.
  std::uint32_t code = 0;
};

// Immutable and thread-safe: all mutable data is in object states. Handlers are
// deterministic, perform no I/O, and must tolerate any event in any state,
// because speculation produces combinations that sequential execution cannot.
class Model {
 public:
  virtual ~Model() = default;

  virtual ObjectIndex get_object_count() const = 0;

  // Returns the object that receives the readings of `sensor`, or an index
  // beyond the objects for an unknown sensor.
  virtual ObjectIndex get_reading_receiver(SensorIndex sensor) const = 0;

  // Builds the state, which starts empty, at the start time. May send events
  // only to the object itself and only with a positive delay, so that any
  // subset of the objects can be initialized alone.
  virtual void initialize_object(EventContext& context) const = 0;

  virtual void handle_event(const Event& event,
                            EventContext& context) const = 0;

  // Affects only speed. An override passes EventLoop::handle_events a function
  // with the effect of handle_event, which the compiler can then inline.
  virtual void handle_events(EventLoop& loop) const;

  // False for a sensor that only other revisions of this model have.
  virtual bool has_sensor(SensorIndex /*sensor*/) const { return true; }

  // Whether the silence of `sensor` is evidence.
  virtual bool is_silence_significant(SensorIndex /*sensor*/) const {
    return false;
  }

  // Whether the outage of its source is logged as a reading with bad quality.
  virtual bool is_outage_logged(SensorIndex sensor) const {
    return is_silence_significant(sensor);
  }

  // Whether a value of `sensor` holds until its next reading, so that repeating
  // it invents no event. An old count after a newer one would be a reset.
  virtual bool is_state_sensor(SensorIndex /*sensor*/) const { return false; }

  // Whether repeating the newest value of `sensor`, and only that, is harmless.
  virtual bool is_counter_sensor(SensorIndex /*sensor*/) const { return false; }

  // For status reports. `state` includes the kernel header.
  virtual std::optional<Disagreement> find_disagreement(
      std::string_view /*state*/) const {
    return std::nullopt;
  }

  // Affects only speed. A model gives a hint for every object or for none.
  virtual std::optional<AccessHint> get_access_hint(
      ObjectIndex /*object*/) const {
    return std::nullopt;
  }
};

// Executes `event` on `state` unless the object has failed. The outputs are
// left in `context`. `send_count` is as in EventContext::begin_event.
inline void invoke_handler(const Model& model, const Event& event,
                           StateBuffer& state, std::uint32_t send_count,
                           EventContext& context) {
  count_work_steps();
  context.begin_event(event, state, send_count);
  if (context.has_failed()) [[unlikely]]
    return;
  try {
    model.handle_event(event, context);
  } catch (const std::logic_error&) {
    context.fail_object(kHandlerFailure);
  }
}

// Returns the initial cut of `objects`, which are sorted.
Snapshot create_initial_snapshot(const Model& model, Time start_time,
                                 std::span<const ObjectIndex> objects);
// Returns the initial cut of all objects.
Snapshot create_initial_snapshot(const Model& model, Time start_time);

}  // namespace twinwarp
