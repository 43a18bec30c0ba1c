#include "api/events/window_reader.h"

#include <algorithm>
#include <map>

#include "api/events/lp_observer.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"

namespace twinwarp {
namespace {

constexpr char kEventFunction[] = "events";
// The length of the windows adapts to this many changes.
constexpr std::int64_t kWindowChangeCount = 150'000;
constexpr Duration kMaxEventWindowLength = kMinute;
// Fewer are resolved on the protocol thread.
constexpr std::size_t kMinWorkerChangeCount = 512;

// Returns the last instant of model version 5 or earlier, or kMinTime.
Time find_version_6_time(const pb::Genesis& genesis) {
  Time time = kMinTime;
  for (VersionIndex version = 0; version <= get_newest_version(genesis) &&
                                 get_model_version(genesis, version) < 6;
       ++version) {
    time = get_version_end_time(genesis, version);
  }
  return time;
}

// The observers at the end of the last windows of an EventFollower.
using ObserverCache = std::map<LpIndex, std::unique_ptr<LpObserver>>;

// Its result is an array of FactChanges. A version switch counts as the end of
// all facts of the earlier version, which a query of that instant lists, and
// the start of all facts of the later one. Both are 1 ns after the switch.
class FactMapper : public SegmentMapper, private ChangeVisitor {
 public:
  // `cache` may be null.
  FactMapper(const ApiContext& context, const MapArguments& arguments,
             ObserverCache* cache)
      : FactMapper(context, arguments, cache,
                   take_observer(context, arguments, cache)) {}

  SegmentVisitor& get_visitor() override { return *this; }

  std::optional<std::string> finish_mapping() override {
    if (const int count = std::exchange(initial_fact_count_, 0); count != 0)
      observer_->list_facts(plant_, arguments_.from + 1, count, changes_);
    if (observer_->advance_toward(plant_, arguments_.to, changes_))
      return std::nullopt;
    if (cache_ != nullptr) (*cache_)[arguments_.lp] = std::move(observer_);
    return std::string(get_array_bytes(changes_));
  }

 private:
  FactMapper(const ApiContext& context, const MapArguments& arguments,
             ObserverCache* cache, std::unique_ptr<LpObserver> cached)
      : ChangeVisitor({.to = arguments.to,
                       .has_checkpoint = !cached,
                       .has_readings = false,
                       .compacted_time = arguments.from,
                       .skipped_time = cached ? arguments.from : kMinTime}),
        plant_(get_plant_version(context, arguments.version)),
        arguments_(arguments),
        cache_(cache),
        observer_(cached ? std::move(cached)
                         : std::make_unique<LpObserver>(arguments.from)),
        initial_fact_count_(arguments.from == arguments.to         ? -1
                            : begins_at_switch(context, arguments) ? 1
                                                                   : 0) {}

  static bool begins_at_switch(const ApiContext& context,
                               const MapArguments& arguments) {
    return find_version(context.service.get_genesis(), arguments.from) !=
           arguments.version;
  }

  static std::unique_ptr<LpObserver> take_observer(
      const ApiContext& context, const MapArguments& arguments,
      ObserverCache* cache) {
    if (cache == nullptr || begins_at_switch(context, arguments))
      return nullptr;
    auto observer = std::move((*cache)[arguments.lp]);
    if (observer && observer->get_time() != arguments.from) return nullptr;
    return observer;
  }

  bool is_selected(Time time) const {
    return time > get_selection().skipped_time && time <= arguments_.to;
  }

  void visit_checkpoint(const LpState& checkpoint) override {
    for (const ObjectState& state : checkpoint.snapshot.objects)
      observer_->add_change(plant_, kMinTime, state.object, state.bytes);
    for (const Event& event : checkpoint.snapshot.pending_events)
      observer_->add_event(event);
  }
  void visit_change(Time time, ObjectIndex object,
                    std::string_view state) override {
    if (is_selected(time)) observer_->add_change(plant_, time, object, state);
  }
  void visit_events(std::span<const Event> events) override {
    for (const Event& event : events) {
      if (is_selected(event.send_time)) observer_->add_event(event);
    }
  }

  const PlantVersion& plant_;
  const MapArguments arguments_;
  ObserverCache* const cache_;
  std::unique_ptr<LpObserver> observer_;
  // With which the facts at arguments_.from have yet to be listed.
  int initial_fact_count_;
  std::vector<FactChange> changes_;
};

std::string concatenate_results(std::span<const std::string> results) {
  std::string bytes;
  for (const std::string& result : results) bytes += result;
  return bytes;
}

// Calls `done` with `changes` and those of `interval`.
void query_fact_changes(ApiContext& context,
                        const std::shared_ptr<RequestControl>& client,
                        Interval interval, std::vector<FactChange> changes,
                        Callback<std::vector<FactChange>> done) {
  const bool is_follower = !client;
  context.service.query_history(
      {kEventFunction, encode_record(is_follower), interval.from, interval.to,
       /*lps=*/{}, /*is_point_query=*/is_follower, client},
      [changes = std::move(changes),
       done = std::move(done)](absl::StatusOr<HistoryResult> lps) mutable {
        if (!lps.ok()) return done(lps.status());
        for (const std::vector<std::string>& segments : *lps) {
          std::ranges::copy(decode_records<FactChange>(segments),
                            std::back_inserter(changes));
        }
        done(std::move(changes));
      });
}

}  // namespace

void register_event_function(ApiContext& context) {
  context.service.register_history_function(
      kEventFunction,
      {[&context, cache = std::make_shared<ObserverCache>()](
           const MapArguments& arguments) {
         return std::make_unique<FactMapper>(
             context, arguments,
             decode_record<bool>(arguments.argument) ? cache.get() : nullptr);
       },
       concatenate_results});
}

void complete_event_window(const ApiContext& context, EventWindow window,
                           Callback<SharedEventWindow> done) {
  auto shared = std::make_shared<EventWindow>(std::move(window));
  load_plant_version(context, shared->interval.to,
                     [shared, done = std::move(done)](
                         absl::StatusOr<SharedPlantVersion> plant) {
                       if (!plant.ok()) return done(plant.status());
                       shared->plant = *std::move(plant);
                       done(shared);
                     });
}

void EventWindowReader::read_window(Interval interval,
                                    Callback<SharedEventWindow> done) {
  const pb::Genesis& genesis = context_.service.get_genesis();
  interval.to =
      std::min({interval.to, interval.from + window_length_,
                get_version_end_time(
                    genesis, find_version(genesis, interval.from + 1))});
  constexpr std::size_t kWindowBytes =
      kWindowChangeCount * (sizeof(FactChange) + sizeof(FeedEvent));
  reserve_query_memory(
      context_, client_ ? kWindowBytes : 0,
      std::bind_front(&EventWindowReader::query_window, shared_from_this(),
                      interval, std::move(done)));
}

void EventWindowReader::query_window(
    Interval interval, const Callback<SharedEventWindow>& done,
    absl::StatusOr<Quota::Reservation> reservation) {
  if (!reservation.ok()) return done(reservation.status());
  const auto query_interval =
      [=, self = shared_from_this()](
          absl::StatusOr<std::vector<FactChange>> ended_facts) {
        if (!ended_facts.ok()) return done(ended_facts.status());
        query_fact_changes(
            self->context_, self->client_, interval, *std::move(ended_facts),
            [=](absl::StatusOr<std::vector<FactChange>> changes) {
              if (!changes.ok()) return done(changes.status());
              self->resolve_window({interval, {}, {}, *reservation},
                                   *std::move(changes), done);
            });
      };
  const pb::Genesis& genesis = context_.service.get_genesis();
  if (find_version(genesis, interval.from) ==
      find_version(genesis, interval.to))
    return query_interval(std::vector<FactChange>());
  query_fact_changes(context_, client_, {interval.from, interval.from}, {},
                     query_interval);
}

void EventWindowReader::resolve_window(EventWindow window,
                                       std::vector<FactChange> changes,
                                       Callback<SharedEventWindow> done) {
  const Duration length = window.interval.to - window.interval.from;
  window_length_ = std::clamp(
      length * kWindowChangeCount / (std::ssize(changes) + 1), kMillisecond,
      std::min(4 * window_length_, kMaxEventWindowLength));
  const bool is_small = changes.size() < kMinWorkerChangeCount;
  auto resolve = [changes = std::move(changes),
                  version_6_time = find_version_6_time(
                      context_.service.get_genesis())]() mutable {
    return resolve_events(std::move(changes), version_6_time);
  };
  auto complete = [&context = context_, has_reservation = client_ != nullptr,
                   window = std::move(window), done = std::move(done)](
                      std::vector<FeedEvent> events) mutable {
    window.events = std::move(events);
    if (has_reservation) {
      // The first reservation was for the largest window, and for its changes.
      window.reservation = context.service.get_query_service()
                               .reserve_memory(window.get_memory_bytes())
                               .value_or(window.reservation);
    }
    complete_event_window(context, std::move(window), std::move(done));
  };
  if (is_small) return complete(resolve());
  context_.query_worker.run_task(std::move(resolve), std::move(complete));
}

}  // namespace twinwarp
