#pragma once

#include <boost/pending/disjoint_sets.hpp>
#include <utility>

#include "kernel/event_queue.h"
#include "kernel/prefetcher.h"
#include "kernel/state_buffer.h"
#include "kernel/tiled_engine.h"
#include "kernel/window_queue.h"

namespace twinwarp {

// One attempt at a TiledRun. It is abandoned if an event reaches another group
// within the window in which it was sent.
class TiledEngine::Implementation {
 public:
  Implementation(const Model& model, const TiledRun& run,
                 std::span<const TileIndex> tile_groups);

 private:
  friend class TiledEngine;

  // Set in Event::receiver of a marker: a queue entry that stands for the next
  // recorded input of a tile. Its payload is a Tile::marker_number.
  static constexpr ObjectIndex kMarkerFlag = 1U << 31;
  // See count_work_steps.
  static constexpr std::uint64_t kEventsPerWorkStep = 4;

  // Event::send_time and Event::index, which order the events of one sender.
  using SendPosition = std::pair<Time, std::uint32_t>;

  struct Object {
    StateBuffer state;
    Time last_time = kMinTime;
    // The number of events sent at last_time.
    std::uint32_t send_count = 0;
    TileIndex tile = 0;
  };

  // The part of a tile that every event accesses.
  struct TileHeader {
    std::uint64_t event_count = 0;
    std::uint32_t group = 0;
    bool is_active = false;
  };

  struct Tile {
    std::vector<ObjectIndex> objects;
    std::uint64_t reading_digest = 0;
    Time activation_time = kMaxTime;
    // The tiles that have inputs from it in the current segment.
    std::vector<TileIndex> receivers;
    // Whether recorded_inputs holds those of the current segment.
    bool is_open = false;
    std::vector<Event> recorded_inputs;
    std::size_t next_input = 0;
    // A marker with another number is stale.
    std::uint64_t marker_number = 0;
    // For the segment that is being recorded.
    std::vector<Event> new_inputs;
    std::string compressed_inputs;
    std::vector<TileRecord::Sender> senders;
    std::vector<Event> local_events;
  };

  // Unsorted events that are due after the current window.
  struct EventList {
    void push_event(const Event& event) {
      earliest_time = std::min(earliest_time, event.time);
      events.push_back(event);
    }
    // Moves the events of the window from earliest_time to `end_time` into
    // `queue`, which is empty.
    void fill_window(Time end_time, WindowQueue& queue);

    Time earliest_time = kMaxTime;
    std::vector<Event> events;
  };

  // A small group keeps its events in the list, and a large one in `queue`.
  struct Group : EventList {
    std::unique_ptr<EventQueue<Event>> queue;
    std::vector<ObjectIndex> objects;
  };

  static ObjectIndex get_receiver(const Event& event) {
    return event.receiver & ~kMarkerFlag;
  }
  TileIndex get_sender_tile(const Event& event) const {
    return event.is_reading() ? kExternalTile : objects_[event.sender].tile;
  }

  // Executes `event`, whose tile is active. If `is_last_queued`, no other queue
  // has an event at its time, and `instants` is executed too. Calls
  // route(output, sender_tile, receiver_tile) for each output that `instants`
  // does not take.
  template <typename Router>
  [[gnu::always_inline]] void execute_events(const Event* event,
                                             bool is_last_queued,
                                             InstantQueue& instants,
                                             Router route) {
    if (event->is_reading()) [[unlikely]] {
      tiles_[objects_[event->receiver].tile].reading_digest +=
          hash_reading(convert_to_reading(*event));
    }
    for (;; event = &instants.pop_first()) {
      Object& object = objects_[event->receiver];
      ++executed_count_;
      ++headers_[object.tile].event_count;
      const bool is_same_instant =
          std::exchange(object.last_time, event->time) == event->time;
      context_.begin_event(*event, object.state,
                           object.send_count * std::uint32_t{is_same_instant},
                           instants.get_free_space());
      invoke_handler(model_, *event, context_);
      object.send_count = context_.get_send_count();
      for (const Event& output : context_.get_outputs()) {
        const TileIndex tile = objects_[output.receiver].tile;
        if (output.depth > 0) {
          if (tile == object.tile && !instants.is_full()) [[likely]] {
            instants.push_event(output);
            continue;
          }
          is_last_queued = false;
        }
        route(output, object.tile, tile);
      }
      if (instants.is_empty() || !is_last_queued) return;
    }
  }

  // Besides events, run_toward counts other work of the same duration.
  bool has_event_budget() const {
    return static_cast<std::int64_t>(executed_count_) < event_count_limit_;
  }

  // These are called once for each delayed event.
  [[gnu::always_inline]] void prefetch_upcoming(EventQueue<Event>& queue) {
    prefetcher_.prefetch_events(queue, queue.find_first(), objects_.data());
  }
  [[gnu::always_inline]] void prefetch_upcoming(WindowQueue& /*queue*/) {
    if (upcoming_objects_.empty()) return;
    if (upcoming_objects_.size() > 4) {
      prefetcher_.prefetch_addresses(upcoming_objects_[4], objects_.data());
    }
    prefetcher_.prefetch_whole_object(upcoming_objects_[0], objects_.data());
    upcoming_objects_ = upcoming_objects_.subspan(1);
  }

  // tiled_engine.cc: windows and groups.
  void load_state(ObjectIndex object, std::string_view state, Time time);
  void add_event(const Event& event);
  void push_event(const Event& event);
  void send_across_tiles(const Event& event, TileIndex sender,
                         TileIndex receiver);
  void merge_groups(TileIndex first, TileIndex second);
  std::vector<TileIndex> list_tile_groups();
  void assign_groups(bool is_single_group);
  void visit_queued_events(
      const std::function<void(const Event&)>& visit) const;
  void begin_window(Time end_time);
  void continue_window();
  void enter_group(Group& group);
  template <typename Queue>
  bool run_group(Queue& queue);

  // tiled_differential.cc: reading and writing recordings.
  const Recording::Segment& get_segment() const {
    return recording_->segments[segment_index_];
  }
  bool is_delivered(const Event& recorded_input) const;
  void begin_segment();
  void open_tile(TileIndex index, const Event& limit);
  void push_marker(TileIndex index);
  const Event* resolve_event(Event event);
  void restore_tile(TileIndex index, const Event& limit);
  void replay_tile(std::span<const Event> local_events,
                   std::span<const Event> inputs, const Event& limit);
  void activate_tile(TileIndex index, const Event& limit);
  void detach_next_tile();
  void record_input(const Event& event, Tile& tile);
  void compress_inputs(Tile& tile, Time end_time);
  std::string encode_tile(TileIndex index);

  const Model& model_;
  const Duration lookahead_;
  bool is_recorded_;
  EventContext context_;
  std::vector<HugePageVector<char>> state_chunks_;
  std::span<char> free_state_bytes_;
  HugePageVector<Object> objects_;
  const Prefetcher prefetcher_;
  std::vector<TileHeader> headers_;
  std::vector<Tile> tiles_;
  // Sorted.
  std::vector<Time> reading_times_;

  // The groups from the next window on.
  boost::disjoint_sets_with_storage<> tile_sets_;
  bool has_new_merges_ = false;
  bool is_single_group_ = false;
  bool has_causality_error_ = false;
  std::vector<Group> groups_;

  // The window is (time_, window_end_time_]. The groups before group_index_
  // have reached its end.
  Time time_;
  Time window_end_time_;
  std::size_t group_index_ = 0;
  // The small group whose events within the window are in window_queue_.
  const Group* entered_group_ = nullptr;
  // The objects of the next group that have not been prefetched yet.
  std::span<const ObjectIndex> upcoming_objects_;
  WindowQueue window_queue_;
  InstantQueue instants_;
  std::int64_t event_count_limit_ = 0;
  std::uint64_t executed_count_ = 0;

  // Null once every tile is detached from it.
  const Recording* recording_;
  std::size_t segment_index_ = 0;
  // For each object, the position from which its events are simulated and not
  // taken from the recording.
  std::vector<SendPosition> first_simulated_sends_;
  WindowQueue replay_queue_;
  InstantQueue replay_instants_;
  TileIndex detached_tile_count_ = 0;
  TileIndex encoded_tile_count_ = 0;
  // The end of the last recorded segment.
  Time recorded_time_;
};

}  // namespace twinwarp
