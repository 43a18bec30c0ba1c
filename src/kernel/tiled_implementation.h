#pragma once

#include <boost/pending/disjoint_sets.hpp>
#include <utility>

#include "kernel/event_loop.h"
#include "kernel/prefetcher.h"
#include "kernel/state_buffer.h"
#include "kernel/tiled_engine.h"

namespace twinwarp {

// One attempt at a TiledRun. It is abandoned if an event reaches another group
// within the window in which it was sent.
class TiledEngine::Implementation {
 public:
  Implementation(const Model& model, const TiledRun& run,
                 std::span<const TileIndex> tile_groups);

 private:
  friend class TiledEngine;

  using Object = EventLoop::Object;
  using TileHeader = EventLoop::TileHeader;

  // A marker stands for the next recorded input of a tile. Its payload is a
  // Marker.
  static constexpr ObjectIndex kMarkerFlag = EventLoop::kMarkerFlag;
  // A model with fewer objects stays in a core's cache.
  static constexpr std::size_t kMinPrefetchedObjectCount = 1500;
  // See count_work_steps.
  static constexpr std::uint64_t kEventsPerWorkStep = 4;

  // Event::send_time and Event::index, which order the events of one sender.
  using SendPosition = std::pair<Time, std::uint32_t>;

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
    // Of recorded_inputs.
    Duration max_input_delay = 0;
    // A marker with another number is stale.
    std::uint64_t marker_number = 0;
    // Tiling::read_label_fields, once a mapped label can reach it.
    LabelFields read_fields = 0;
    // For the segment that is being recorded.
    std::vector<Event> new_inputs;
    std::string compressed_inputs;
    std::vector<TileRecord::Sender> senders;
    std::vector<Event> local_events;
  };

  struct Marker {
    std::uint64_t number = 0;
    // These two are only for prefetching.
    const Tile* tile = nullptr;
    const Event* input = nullptr;
  };

  // Loads what resolve_event and push_marker read.
  [[gnu::always_inline]] void prefetch_marker(const Event& event) const {
    const auto marker = event.payload.decode<Marker>();
    prefetch_bytes<2 * kCacheLineSize>(&marker.tile->is_open);
    prefetch_bytes<4 * sizeof(Event)>(marker.input);
    __builtin_prefetch(&object_tiles_[get_receiver(event)]);
    if (!event.is_reading())
      __builtin_prefetch(&first_simulated_sends_[event.sender]);
  }

  // Unsorted events that are due after the current window.
  struct EventList {
    void push_event(const Event& event) {
      earliest_time = std::min(earliest_time, event.time);
      events.push_back(event);
    }
    // Removes the events at or before `end_time`, and passes them to `take`.
    void extract_events(Time end_time, auto take) {
      earliest_time = kMaxTime;
      std::erase_if(events, [&](const Event& event) {
        if (event.time > end_time) {
          earliest_time = std::min(earliest_time, event.time);
          return false;
        }
        take(event);
        return true;
      });
    }
    // Moves the events of the window from earliest_time to `end_time` into
    // `loop`, which is empty.
    void fill_window(Time end_time, EventLoop& loop);

    Time earliest_time = kMaxTime;
    std::vector<Event> events;
  };

  struct Group : EventList {
    std::vector<ObjectIndex> objects;
    TileIndex first_tile = 0;
    // Of a large group: the events that the batches of its last window had.
    std::size_t batched_event_count = 0;
  };

  static ObjectIndex get_receiver(const Event& event) {
    return event.receiver & ~kMarkerFlag;
  }
  TileIndex get_sender_tile(const Event& event) const {
    return event.is_reading() ? kExternalTile : object_tiles_[event.sender];
  }

  // tiled_engine.cc: windows and groups.
  void load_state(ObjectIndex object, std::string_view state, Time time);
  void add_event(const Event& event);
  void push_event(const Event& event);
  void push_event(const Event& event, Group& group);
  void deliver_outbox();
  const Event* run_loop(EventLoop& loop, const Event* resolved_event);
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
  bool run_entered_group();

  // tiled_batches.cc: large groups.
  void enter_large_group(Group& group);
  void prefetch_batches(std::size_t event_count);
  bool enter_next_batch(Group& group);

  // tiled_differential.cc: reading and writing recordings.
  const Recording::Segment& get_segment() const {
    return recording_->segments[segment_index_];
  }
  bool is_delivered(const Event& recorded_input) const;
  void begin_segment();
  void open_tile(TileIndex index, const Event& limit);
  void push_marker(TileIndex index);
  void open_tile_in_window(TileIndex index, const Event& limit);
  bool match_input(const Event& recorded, const Event& simulated);
  bool reads_changed_label(const Tile& tile, const Event& input) const;
  Event relabel_event(Event event);
  const Event* resolve_event(const Event& event);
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
  const std::span<const TileIndex> object_tiles_;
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
  // The group whose events within the window are in loop_ and batches_.
  const Group* entered_group_ = nullptr;
  EventLoop loop_;
  // A large group runs through a window in batches of 2^batch_shift_ ns, whose
  // events are unsorted. Those from next_batch_ to batch_count_ are left.
  std::vector<std::vector<Event>> batches_;
  // Empty, with capacity.
  std::vector<std::vector<Event>> free_batches_;
  int batch_shift_ = 0;
  std::size_t next_batch_ = 0;
  std::size_t batch_count_ = 0;
  // Those that the next batch will probably access.
  std::vector<ObjectIndex> batch_objects_;
  // Besides events, this pays for other work of the same duration.
  std::int64_t event_budget_ = 0;
  std::uint64_t executed_count_ = 0;

  // Null once every tile is detached from it.
  const Recording* recording_;
  std::size_t segment_index_ = 0;
  // For each object, the position from which its events are simulated and not
  // taken from the recording.
  std::vector<SendPosition> first_simulated_sends_;
  EventLoop replay_loop_;
  // May be null.
  std::unique_ptr<Relabeling> relabeling_;
  // The last result of resolve_event.
  Event delivered_input_;
  TileIndex detached_tile_count_ = 0;
  TileIndex encoded_tile_count_ = 0;
  // The end of the last recorded segment.
  Time recorded_time_;
};

}  // namespace twinwarp
