// A model of its own, run on both engines. It contains no rollback code.
#include <iostream>

#include "kernel/sequential_engine.h"
#include "kernel/threaded_engine.h"

namespace {

using twinwarp::EventContext;
using twinwarp::kSecond;
using twinwarp::ObjectIndex;

constexpr ObjectIndex kObjectCount = 64;
constexpr std::size_t kThreadCount = 2;

// Each object starts with a token, and passes every token to its successor.
class TokenRing : public twinwarp::Model {
 public:
  ObjectIndex get_object_count() const override { return kObjectCount; }

  ObjectIndex get_reading_receiver(
      twinwarp::SensorIndex sensor) const override {
    return sensor;
  }

  void initialize_object(EventContext& context) const override {
    context.resize_state(sizeof(State));
    context.send_event(context.get_object(), kSecond, {});
  }

  void handle_event(const twinwarp::Event& /*event*/,
                    EventContext& context) const override {
    const std::uint32_t count = ++context.modify_state<State>().token_count;
    const ObjectIndex object = context.get_object();
    context.send_event((object + 1) % kObjectCount,
                       (1 + (count + object) % 5) * kSecond, {});
  }

 private:
  struct State {
    std::uint32_t token_count;
  };
};

template <typename Engine>
std::string run_for_one_hour(Engine& engine) {
  engine.run_until(twinwarp::kHour);
  return twinwarp::format_digest(compute_digest(engine.take_snapshot()));
}

}  // namespace

int main() {
  const TokenRing model;
  const twinwarp::Snapshot start = create_initial_snapshot(model, 0);
  std::vector<twinwarp::WorkerIndex> owners(kObjectCount);
  for (ObjectIndex object = 0; object < kObjectCount; ++object) {
    owners[object] = object * kThreadCount / kObjectCount;
  }
  twinwarp::SequentialEngine sequential(model, start);
  twinwarp::ThreadedEngine time_warp(model, start, owners, kThreadCount);
  std::cout << "sequential " << run_for_one_hour(sequential) << '\n'
            << "time_warp " << run_for_one_hour(time_warp) << '\n';
}
