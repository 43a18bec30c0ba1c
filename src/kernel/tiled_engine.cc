#include "kernel/tiled_engine.h"

#include <algorithm>
#include <limits>

#include "absl/types/span.h"
#include "base/check.h"
#include "kernel/tiled_implementation.h"

namespace twinwarp {
namespace {

// A larger group runs in batches.
constexpr std::size_t kMaxSmallGroupSize = 256;
// The last restart puts all tiles into one group, which cannot fail.
constexpr std::uint32_t kMaxRestartCount = 3;
// Bounds the time between two calls of count_work_steps.
constexpr std::int64_t kMaxLoopEventCount = 1024;
// The cache misses of this many deliveries overlap.
constexpr std::size_t kDeliveryBatchSize = 64;
constexpr std::size_t kPrefetchedInputCount = 24;
constexpr std::size_t kMinStateChunkSize = std::size_t{32} << 10;
constexpr std::size_t kMaxStateChunkSize = std::size_t{2} << 20;

const Tiling& get_run_tiling(const TiledRun& run) {
  return run.recording != nullptr ? run.recording->tiling : run.tiling;
}

std::vector<ObjectState> list_empty_states(ObjectIndex object_count) {
  std::vector<ObjectState> states(object_count);
  for (ObjectIndex object = 0; object < object_count; ++object) {
    states[object].object = object;
  }
  return states;
}

}  // namespace

TiledEngine::Implementation::Implementation(
    const Model& model, const TiledRun& run,
    std::span<const TileIndex> tile_groups)
    : model_(model),
      lookahead_(get_run_tiling(run).lookahead),
      is_recorded_(run.is_recorded),
      object_tiles_(get_run_tiling(run).object_tiles),
      objects_(model.get_object_count()),
      prefetcher_(model, list_empty_states(model.get_object_count())),
      headers_(tile_groups.size(), {.is_active = run.recording == nullptr}),
      tile_sets_(tile_groups.size()),
      loop_(objects_, headers_, prefetcher_),
      recording_(run.recording),
      replay_loop_(objects_, headers_, prefetcher_) {
  const Tiling& tiling = get_run_tiling(run);
  TWINWARP_CHECK(tiling.object_tiles.size() == objects_.size());
  TWINWARP_CHECK(lookahead_ > 0);
  for (std::vector<ObjectIndex>& objects : tiling.list_tile_objects()) {
    const TileIndex tile = tiles_.size();
    for (const ObjectIndex object : objects) objects_[object].tile = tile;
    tiles_.push_back({.objects = std::move(objects)});
    merge_groups(tile, tile_groups[tile]);
  }
  assign_groups(true);
  if (recording_ != nullptr) {
    first_simulated_sends_.assign(objects_.size(), {kMaxTime, 0});
    if (run.create_relabeling) relabeling_ = run.create_relabeling();
    time_ = recording_->segments.at(0).end_time;
    recorded_time_ = recording_->segments.back().end_time;
  } else {
    const Snapshot start = run.load_start();
    time_ = recorded_time_ = start.time;
    TWINWARP_CHECK(start.objects.size() == objects_.size());
    tiles_.at(0).reading_digest = start.reading_digest;
    for (const ObjectState& state : start.objects) {
      load_state(state.object, state.bytes, time_);
    }
    for (const Event& event : start.pending_events) add_event(event);
  }
  window_end_time_ = time_;
  for (const Reading& reading : run.readings) {
    TWINWARP_CHECK(reading.time > time_);
    reading_times_.push_back(reading.time);
    add_event(
        convert_to_event(reading, model.get_reading_receiver(reading.sensor)));
  }
  std::ranges::sort(reading_times_);
}

// `state` is the result of every event at or before `time`.
void TiledEngine::Implementation::load_state(ObjectIndex object,
                                             std::string_view state,
                                             Time time) {
  count_work_steps();
  const std::size_t capacity =
      (state.size() / kCacheLineSize + 1) * kCacheLineSize;
  if (capacity > free_state_bytes_.size()) {
    free_state_bytes_ = state_chunks_.emplace_back(
        std::max(capacity, std::clamp(objects_.size() * kCacheLineSize,
                                      kMinStateChunkSize, kMaxStateChunkSize)));
  }
  Object& target = objects_[object];
  std::destroy_at(&target.state);
  std::construct_at(&target.state, free_state_bytes_.first(capacity));
  free_state_bytes_ = free_state_bytes_.subspan(capacity);
  target.state.resize_bytes(state.size());
  std::ranges::copy(state, target.state.get_data());
  target.last_time = time;
  target.send_count = std::numeric_limits<std::uint32_t>::max();
}

// Adds an event that no handler of this engine has sent.
void TiledEngine::Implementation::add_event(const Event& event) {
  const TileIndex tile = objects_[event.receiver].tile;
  if (is_recorded_ && get_sender_tile(event) != tile) {
    record_input(event, tiles_[tile]);
  }
  push_event(event);
}

void TiledEngine::Implementation::push_event(const Event& event) {
  push_event(event,
             groups_[headers_[object_tiles_[get_receiver(event)]].group]);
}

inline void TiledEngine::Implementation::push_event(const Event& event,
                                                    Group& group) {
  if (&group != entered_group_ || event.time > window_end_time_) {
    return group.push_event(event);
  }
  if (event.time <= loop_.get_end_time()) return loop_.push_event(event);
  std::vector<Event>& batch =
      batches_[(event.time - time_ - 1) >> batch_shift_];
  if (batch.empty() && !free_batches_.empty()) {
    batch = std::move(free_batches_.back());
    free_batches_.pop_back();
  }
  __builtin_prefetch(&batch.emplace_back(event) + 1);
}

void TiledEngine::Implementation::deliver_outbox() {
  const auto get_group = [&](const Event& event) -> Group& {
    if (groups_.size() == 1) return groups_[0];
    return groups_[headers_[object_tiles_[event.receiver]].group];
  };
  if (entered_group_ == nullptr) {
    for (const Event& event : loop_.get_outbox()) {
      __builtin_prefetch(std::to_address(get_group(event).events.end()));
      if (!is_recorded_) continue;
      __builtin_prefetch(std::to_address(
          tiles_[object_tiles_[event.receiver]].new_inputs.end()));
    }
  }
  for (const Event& event : loop_.get_outbox()) {
    if (event.sender != event.receiver) {
      const TileIndex sender = object_tiles_[event.sender];
      const TileIndex receiver = object_tiles_[event.receiver];
      if (sender != receiver) send_across_tiles(event, sender, receiver);
    }
    push_event(event, get_group(event));
  }
  loop_.clear_outbox();
}

void TiledEngine::Implementation::send_across_tiles(const Event& event,
                                                    TileIndex sender,
                                                    TileIndex receiver) {
  if (is_recorded_) record_input(event, tiles_[receiver]);
  if (event.time - event.send_time >= lookahead_) return;
  const bool crosses_groups =
      headers_[sender].group != headers_[receiver].group;
  if (crosses_groups || is_single_group_) merge_groups(sender, receiver);
  if (crosses_groups && event.time <= window_end_time_) {
    has_causality_error_ = true;
    event_budget_ = 0;
  }
}

void TiledEngine::Implementation::merge_groups(TileIndex first,
                                               TileIndex second) {
  if (tile_sets_.find_set(first) == tile_sets_.find_set(second)) return;
  tile_sets_.union_set(first, second);
  has_new_merges_ = true;
}

std::vector<TileIndex> TiledEngine::Implementation::list_tile_groups() {
  std::vector<TileIndex> roots(tiles_.size());
  for (TileIndex tile = 0; tile < tiles_.size(); ++tile) {
    roots[tile] = tile_sets_.find_set(tile);
  }
  return roots;
}

void TiledEngine::Implementation::assign_groups(bool is_single_group) {
  std::vector<Event> events;
  visit_queued_events([&](const Event& event) { events.push_back(event); });
  groups_.clear();
  std::vector<std::optional<std::uint32_t>> root_groups(tiles_.size());
  for (TileIndex tile = 0; tile < tiles_.size(); ++tile) {
    auto& group = root_groups[is_single_group ? 0 : tile_sets_.find_set(tile)];
    if (!group) {
      group = groups_.size();
      groups_.emplace_back().first_tile = tile;
    }
    headers_[tile].group = *group;
    std::ranges::copy(tiles_[tile].objects,
                      std::back_inserter(groups_[*group].objects));
  }
  for (const Event& event : events) push_event(event);
  is_single_group_ = is_single_group;
  has_new_merges_ = false;
}

void TiledEngine::Implementation::visit_queued_events(
    const std::function<void(const Event&)>& visit) const {
  for (const Group& group : groups_) {
    count_work_steps(group.events.size() / 4);
    if (&group != &groups_.back()) {
      for (const Event& event : (&group + 1)->events)
        __builtin_prefetch(&event);
    }
    for (const Event& event : group.events) visit(event);
  }
}

void TiledEngine::Implementation::begin_window(Time end_time) {
  if (recording_ != nullptr) {
    if (time_ == get_segment().end_time) begin_segment();
    end_time = std::min(end_time, get_segment().end_time);
  }
  window_end_time_ = time_ + std::min(lookahead_, end_time - time_);
  // Readings are the usual cause of couplings that the tiling lacks. A single
  // group discovers those without a restart.
  const auto reading_time = std::ranges::upper_bound(reading_times_, time_);
  const bool has_reading =
      reading_time != reading_times_.end() && *reading_time <= window_end_time_;
  if (has_reading != is_single_group_ || (has_new_merges_ && !has_reading)) {
    assign_groups(has_reading);
  }
  group_index_ = 0;
  event_budget_ -= 1 + std::ssize(groups_) / 32;
}

void TiledEngine::Implementation::enter_group(Group& group) {
  entered_group_ = &group;
  if (group.objects.size() > kMaxSmallGroupSize)
    return enter_large_group(group);
  group.fill_window(window_end_time_, loop_);
  if (objects_.size() < kMinPrefetchedObjectCount) return;
  const auto find_due_group = [&](auto first) {
    return std::find_if(first, groups_.end(), [&](const Group& other) {
      return other.earliest_time <= window_end_time_;
    });
  };
  const auto next = find_due_group(groups_.begin() + group_index_ + 1);
  loop_.set_upcoming_objects({});
  if (next == groups_.end()) return;
  if (const auto later = find_due_group(next + 1); later != groups_.end()) {
    __builtin_prefetch(later->objects.data());
    if (recording_ != nullptr)
      prefetch_bytes<2 * kCacheLineSize>(&tiles_[later->first_tile].is_open);
  }
  for (const Event& event : next->events) __builtin_prefetch(&event);
  for (const ObjectIndex object :
       absl::MakeSpan(next->objects)
           .subspan(0, EventLoop::kAddressPrefetchDistance)) {
    prefetcher_.prefetch_addresses(object, objects_.data());
  }
  loop_.set_upcoming_objects(next->objects);
  if (recording_ == nullptr) return;
  if (!headers_[next->first_tile].is_active) loop_.set_upcoming_objects({});
  const auto list_next_inputs = [&](const Group& receiver) {
    const Tile& tile = tiles_[receiver.first_tile];
    return absl::MakeSpan(tile.recorded_inputs)
        .subspan(tile.next_input, kPrefetchedInputCount);
  };
  for (const Event& input : list_next_inputs(*next)) __builtin_prefetch(&input);
  for (const Event& input : list_next_inputs(group)) {
    if (!input.is_reading())
      __builtin_prefetch(&first_simulated_sends_[input.sender]);
  }
}

void TiledEngine::Implementation::EventList::fill_window(Time end_time,
                                                         EventLoop& loop) {
  loop.begin_window(earliest_time, end_time);
  extract_events(end_time, [&](const Event& event) { loop.push_event(event); });
}

// Like EventLoop::run_events.
const Event* TiledEngine::Implementation::run_loop(
    EventLoop& loop, const Event* resolved_event) {
  if (resolved_event != nullptr && resolved_event->is_reading()) {
    tiles_[object_tiles_[resolved_event->receiver]].reading_digest +=
        hash_reading(convert_to_reading(*resolved_event));
  }
  // A replay cannot pause, and so may exceed the budget.
  const std::int64_t limit = &loop == &replay_loop_
                                 ? kMaxLoopEventCount
                                 : std::min(event_budget_, kMaxLoopEventCount);
  std::int64_t remaining_count = limit;
  const Event* const unresolved_event =
      loop.run_events(model_, resolved_event, remaining_count);
  const std::int64_t count = limit - remaining_count;
  executed_count_ += count;
  event_budget_ -= count + 1;
  count_work_steps(count / kEventsPerWorkStep + 1);
  return unresolved_event;
}

// Returns whether the loop has become empty.
bool TiledEngine::Implementation::run_entered_group() {
  const Event* event = nullptr;
  while (event != nullptr || (event_budget_ > 0 && !loop_.is_empty())) {
    event = run_loop(loop_, event);
    if (event != nullptr) event = resolve_event(*event);
    if (loop_.has_urgent_output()) deliver_outbox();
  }
  return loop_.is_empty() && !has_causality_error_;
}

void TiledEngine::Implementation::continue_window() {
  for (; group_index_ < groups_.size(); ++group_index_) {
    Group& group = groups_[group_index_];
    if (entered_group_ == nullptr) {
      if (group.earliest_time > window_end_time_) continue;
      enter_group(group);
    }
    do {
      if (!run_entered_group()) return;
    } while (enter_next_batch(group));
    entered_group_ = nullptr;
    if (loop_.get_outbox().size() >= kDeliveryBatchSize) deliver_outbox();
  }
  deliver_outbox();
  if (!has_causality_error_) time_ = window_end_time_;
}

TiledEngine::TiledEngine(const Model& model, TiledRun run)
    : model_(model),
      run_(std::move(run)),
      implementation_(std::make_unique<Implementation>(
          model, run_, get_tiling().tile_groups)),
      time_(implementation_->time_) {
  TWINWARP_CHECK(!run_.is_recorded || run_.recording == nullptr ||
                 run_.readings.empty());
}

TiledEngine::~TiledEngine() = default;

bool TiledEngine::run_toward(Time end_time, std::uint64_t max_event_count) {
  Implementation& engine = *implementation_;
  engine.event_budget_ = std::min<std::uint64_t>(
      max_event_count, std::numeric_limits<std::int64_t>::max());
  while (engine.event_budget_ > 0) {
    if (engine.time_ < engine.window_end_time_) {
      engine.continue_window();
      time_ = std::max(time_, engine.time_);
    } else if (is_differential() &&
               (engine.time_ == detach_time_ ||
                (engine.time_ == run_.recording->segments.back().end_time &&
                 engine.time_ < end_time))) {
      engine.detach_next_tile();
    } else if (engine.time_ < end_time) {
      engine.begin_window(is_differential() ? std::min(end_time, detach_time_)
                                            : end_time);
    } else {
      return true;
    }
  }
  if (engine.has_causality_error_) restart_run();
  return false;
}

void TiledEngine::restart_run() {
  std::vector<TileIndex> tile_groups = implementation_->list_tile_groups();
  if (++restart_count_ == kMaxRestartCount) std::ranges::fill(tile_groups, 0);
  discarded_count_ = get_executed_count();
  const Time recorded_time = implementation_->recorded_time_;
  implementation_.reset();
  implementation_ = std::make_unique<Implementation>(model_, run_, tile_groups);
  implementation_->recorded_time_ = recorded_time;
}

void TiledEngine::leave_recording() {
  detach_time_ = std::min(detach_time_, time_);
}

bool TiledEngine::is_differential() const {
  return implementation_->recording_ != nullptr;
}

bool TiledEngine::is_active(TileIndex tile) const {
  return implementation_->headers_[tile].is_active;
}

std::string_view TiledEngine::get_state(ObjectIndex object) const {
  return implementation_->objects_[object].state.get_bytes();
}

void TiledEngine::visit_pending_events(
    const std::function<void(const Event&)>& visit) const {
  const Implementation& engine = *implementation_;
  engine.visit_queued_events([&](const Event& event) {
    if (event.receiver < Implementation::kMarkerFlag && !event.is_reading()) {
      visit(event);
    }
  });
  for (const Implementation::Tile& tile : engine.tiles_) {
    for (const Event& input :
         std::span(tile.recorded_inputs).subspan(tile.next_input)) {
      if (input.time - time_ > tile.max_input_delay) break;
      if (input.send_time <= time_ && engine.is_delivered(input) &&
          is_active(engine.get_sender_tile(input))) {
        visit(input);
      }
    }
  }
}

Snapshot TiledEngine::take_snapshot() const {
  TWINWARP_CHECK(!is_differential());
  const Implementation& engine = *implementation_;
  Snapshot snapshot{.time = time_};
  for (const Implementation::Tile& tile : engine.tiles_) {
    snapshot.reading_digest += tile.reading_digest;
  }
  snapshot.objects.reserve(engine.objects_.size());
  for (ObjectIndex object = 0; object < engine.objects_.size(); ++object) {
    count_work_steps();
    snapshot.objects.push_back({object, std::string(get_state(object))});
  }
  visit_pending_events(
      [&](const Event& event) { snapshot.pending_events.push_back(event); });
  return snapshot;
}

std::uint64_t TiledEngine::get_event_count() const {
  TWINWARP_CHECK(!is_differential());
  std::uint64_t count = 0;
  for (const auto& header : implementation_->headers_) {
    count += header.event_count;
  }
  return count;
}

std::uint64_t TiledEngine::get_executed_count() const {
  return discarded_count_ + implementation_->executed_count_;
}

std::size_t TiledEngine::count_state_bytes() const {
  return sum_state_sizes(implementation_->objects_);
}

ObjectIndex TiledEngine::find_largest_object() const {
  const auto& objects = implementation_->objects_;
  return std::ranges::max_element(
             objects, {},
             [](const auto& object) { return object.state.get_size(); }) -
         objects.begin();
}

const Tiling& TiledEngine::get_tiling() const { return get_run_tiling(run_); }

}  // namespace twinwarp
