// The parts of TiledEngine that read and write a Recording.
//
// An inactive tile is not simulated: its outputs are the recorded inputs of
// other tiles. If it has an active sender, a marker visits each of its recorded
// inputs in key order. The first input that is missing, or that is not in the
// recording, activates it: it is restored from its checkpoint and replayed up
// to that key. Markers also visit the inputs of a tile that reads labels, once
// a mapped one can reach it. See journal/differential-simulation.md.

#include <algorithm>

#include "base/check.h"
#include "kernel/tiled_implementation.h"

namespace twinwarp {
namespace {

// Decompressing the state of an object takes as long as this many events.
constexpr std::int64_t kEventsPerRestoredObject = 16;
// Bounds the uncompressed inputs of a tile, other than the pending ones.
constexpr std::size_t kInputBatchSize = 128;

// Returns an event whose key follows exactly the keys at or before `time`.
Event create_limit_after(Time time) {
  return {.time = time + 1, .send_time = kMinTime};
}

struct KeyOrder {
  bool operator()(const Event& left, const Event& right) const {
    return left.get_key() < right.get_key();
  }
};

}  // namespace

// Returns whether the event was sent before its sender became active, so that
// the recording is what delivers it.
bool TiledEngine::Implementation::is_delivered(
    const Event& recorded_input) const {
  return recorded_input.is_reading() ||
         SendPosition(recorded_input.send_time, recorded_input.index) <
             first_simulated_sends_[recorded_input.sender];
}

void TiledEngine::Implementation::begin_segment() {
  ++segment_index_;
  for (Tile& tile : tiles_) {
    tile.receivers.clear();
    tile.recorded_inputs = std::vector<Event>();
    tile.next_input = 0;
    tile.is_open = false;
  }
  for (TileIndex index = 0; index < tiles_.size(); ++index) {
    bool needs_inputs =
        !headers_[index].is_active && tiles_[index].read_fields != 0;
    for (const auto& sender :
         TileRecord(get_segment().tiles[index]).list_senders()) {
      Time activation_time = kMaxTime;
      if (sender.tile != kExternalTile) {
        tiles_[sender.tile].receivers.push_back(index);
        activation_time = tiles_[sender.tile].activation_time;
      }
      needs_inputs |= headers_[index].is_active
                          ? sender.earliest_send_time <= activation_time
                          : activation_time != kMaxTime;
    }
    if (!needs_inputs) continue;
    open_tile(index, create_limit_after(time_));
    push_marker(index);
  }
}

// Requires: the tile has received every recorded input before `limit`.
void TiledEngine::Implementation::open_tile(TileIndex index,
                                            const Event& limit) {
  Tile& tile = tiles_[index];
  if (std::exchange(tile.is_open, true)) return;
  tile.recorded_inputs =
      TileRecord(get_segment().tiles[index])
          .decompress_inputs(/*needs_only_pending=*/limit.time >
                             get_segment().end_time);
  tile.next_input =
      std::ranges::lower_bound(tile.recorded_inputs, limit, KeyOrder()) -
      tile.recorded_inputs.begin();
  for (const Event& input : tile.recorded_inputs) {
    tile.max_input_delay =
        std::max(tile.max_input_delay, input.time - input.send_time);
  }
  event_budget_ -= std::ssize(tile.recorded_inputs);
}

void TiledEngine::Implementation::push_marker(TileIndex index) {
  Tile& tile = tiles_[index];
  ++tile.marker_number;
  const bool is_active = headers_[index].is_active;
  for (; tile.next_input < tile.recorded_inputs.size(); ++tile.next_input) {
    Event marker = tile.recorded_inputs[tile.next_input];
    if (marker.time > get_segment().end_time) return;
    if (is_active && !is_delivered(marker)) continue;
    // An equal simulated event must come first.
    if (!is_active) ++marker.index;
    marker.receiver |= kMarkerFlag;
    marker.payload = Payload::encode(Marker{
        tile.marker_number, &tile, &tile.recorded_inputs[tile.next_input]});
    return push_event(marker);
  }
}

// Opens a tile of any group while the entered group is at `limit`.
void TiledEngine::Implementation::open_tile_in_window(TileIndex index,
                                                      const Event& limit) {
  if (tiles_[index].is_open) return;
  const std::size_t group = headers_[index].group;
  const Time group_time = group < group_index_ ? window_end_time_ : time_;
  open_tile(index,
            group == group_index_ ? limit : create_limit_after(group_time));
  push_marker(index);
}

// Returns whether the events are equal except for their labels.
bool TiledEngine::Implementation::match_input(const Event& recorded,
                                              const Event& simulated) {
  if (relabeling_ == nullptr || simulated.is_reading())
    return recorded == simulated;
  if (recorded.get_key() != simulated.get_key() ||
      recorded.receiver != simulated.receiver ||
      !relabeling_->try_map_label(recorded.payload, simulated.payload)) {
    return false;
  }
  if (recorded.payload == simulated.payload) return true;
  for (const ObjectIndex object :
       relabeling_->list_newly_reachable(recorded.receiver)) {
    const TileIndex index = object_tiles_[object];
    tiles_[index].read_fields = recording_->tiling.read_label_fields.at(index);
    if (tiles_[index].read_fields != 0 && !headers_[index].is_active)
      open_tile_in_window(index, simulated);
  }
  return true;
}

bool TiledEngine::Implementation::reads_changed_label(
    const Tile& tile, const Event& input) const {
  return tile.read_fields != 0 && !input.is_reading() &&
         (relabeling_->get_changed_fields(input.payload) & tile.read_fields) !=
             0;
}

Event TiledEngine::Implementation::relabel_event(Event event) {
  if (relabeling_ != nullptr && !event.is_reading())
    relabeling_->relabel_payload(event.payload);
  return event;
}

// Handles an event that stopped the loop. Returns the event to execute, or
// null.
const Event* TiledEngine::Implementation::resolve_event(const Event& event) {
  const TileIndex index = object_tiles_[get_receiver(event)];
  Tile& tile = tiles_[index];
  const bool is_marker = event.receiver >= kMarkerFlag;
  const bool is_active = headers_[index].is_active;
  if (is_active && !is_marker) return &event;
  if (is_marker &&
      event.payload.decode<Marker>().number != tile.marker_number) {
    return nullptr;
  }
  open_tile(index, event);
  const Event* const input = tile.next_input < tile.recorded_inputs.size()
                                 ? &tile.recorded_inputs[tile.next_input]
                                 : nullptr;
  const bool is_received =
      input != nullptr &&
      (is_marker ? is_delivered(*input) : match_input(*input, event)) &&
      (is_active || !reads_changed_label(tile, *input));
  if (is_active || is_received) {
    ++tile.next_input;
    push_marker(index);
    if (!is_active || !is_received) return nullptr;
    return &(delivered_input_ = relabel_event(*input));
  }
  activate_tile(index, event);
  if (!is_marker) push_event(event);
  return nullptr;
}

// Gives an open tile its recorded states and local events just before `limit`.
void TiledEngine::Implementation::restore_tile(TileIndex index,
                                               const Event& limit) {
  Tile& tile = tiles_[index];
  const bool is_at_end = limit.time > get_segment().end_time;
  const Recording::Segment& segment =
      recording_->segments[segment_index_ - (is_at_end ? 0 : 1)];
  const TileRecord record(segment.tiles[index]);
  std::string buffer;
  const TileRecord::Checkpoint checkpoint =
      record.decompress_checkpoint(buffer);
  for (std::size_t position = 0; position < tile.objects.size(); ++position) {
    load_state(tile.objects[position], checkpoint.states.at(position),
               segment.end_time);
  }
  event_budget_ -= kEventsPerRestoredObject * std::ssize(tile.objects);
  headers_[index].event_count = record.get_totals().event_count;
  headers_[index].is_active = true;
  tile.reading_digest = record.get_totals().reading_digest;
  tile.activation_time = limit.time;
  replay_tile(
      checkpoint.local_events,
      std::span(tile.recorded_inputs).first(is_at_end ? 0 : tile.next_input),
      limit);
  for (const ObjectIndex object : tile.objects) {
    first_simulated_sends_[object] = {objects_[object].last_time,
                                      objects_[object].send_count};
    const StateBuffer& state = objects_[object].state;
    if (relabeling_ != nullptr)
      relabeling_->relabel_state({state.get_data(), state.get_size()});
  }
}

// Executes a tile's `inputs`, which precede `limit`, and its local events
// before `limit`. Passes the later ones to its group.
void TiledEngine::Implementation::replay_tile(
    std::span<const Event> local_events, std::span<const Event> inputs,
    const Event& limit) {
  EventList later;
  for (const Event& event : local_events) later.push_event(event);
  Event end_marker = limit;
  end_marker.receiver = kMarkerFlag;
  later.push_event(end_marker);
  const auto keep_local_outputs = [&] {
    for (const Event& event : replay_loop_.get_outbox()) {
      if (object_tiles_[event.sender] == object_tiles_[event.receiver]) {
        later.push_event(event);
      }
    }
    replay_loop_.clear_outbox();
  };
  for (const Event* event = nullptr;
       event == nullptr || event->receiver != kMarkerFlag;) {
    if (event == nullptr && replay_loop_.is_empty()) {
      if (!inputs.empty()) {
        later.earliest_time = std::min(later.earliest_time, inputs[0].time);
      }
      const Time end_time =
          later.earliest_time +
          std::min(lookahead_, limit.time - later.earliest_time);
      later.fill_window(end_time, replay_loop_);
      for (; !inputs.empty() && inputs[0].time <= end_time;
           inputs = inputs.subspan(1)) {
        replay_loop_.push_event(inputs[0]);
      }
    }
    event = run_loop(replay_loop_, event);
    keep_local_outputs();
  }
  while (const Event* event = replay_loop_.pop_earliest())
    push_event(relabel_event(*event));
  for (const Event& event : later.events) push_event(relabel_event(event));
}

// Activates a tile at time_, and queues the recorded inputs that are pending.
void TiledEngine::Implementation::detach_next_tile() {
  const TileIndex index = detached_tile_count_++;
  Tile& tile = tiles_[index];
  if (!headers_[index].is_active) {
    open_tile(index, create_limit_after(time_));
    restore_tile(index, create_limit_after(time_));
  }
  const std::vector<Event> inputs = std::exchange(tile.recorded_inputs, {});
  for (const Event& input :
       std::span(inputs).subspan(std::exchange(tile.next_input, 0))) {
    if (input.is_reading() ||
        (input.send_time <= time_ && is_delivered(input))) {
      add_event(relabel_event(input));
    }
  }
  ++tile.marker_number;
  if (detached_tile_count_ == tiles_.size()) recording_ = nullptr;
}

void TiledEngine::Implementation::activate_tile(TileIndex index,
                                                const Event& limit) {
  restore_tile(index, limit);
  push_marker(index);
  for (const TileIndex receiver : tiles_[index].receivers)
    open_tile_in_window(receiver, limit);
}

void TiledEngine::Implementation::record_input(const Event& event, Tile& tile) {
  std::vector<Event>& inputs = tile.new_inputs;
  if (inputs.size() == inputs.capacity() && inputs.size() >= kInputBatchSize) {
    compress_inputs(tile, time_);
    inputs.reserve(2 * inputs.size());
  }
  inputs.push_back(event);
}

// Requires: the segment gets no further input at or before `end_time`.
void TiledEngine::Implementation::compress_inputs(Tile& tile, Time end_time) {
  std::vector<Event>& inputs = tile.new_inputs;
  // A restart repeats the inputs of earlier segments.
  std::erase_if(
      inputs, [&](const Event& input) { return input.time <= recorded_time_; });
  std::ranges::sort(inputs, KeyOrder());
  const std::span batch(
      inputs.begin(),
      std::ranges::upper_bound(inputs, end_time, {}, &Event::time));
  if (batch.empty()) return;
  tile.compressed_inputs += TileRecord::compress_inputs(batch);
  std::vector<TileRecord::Sender>& senders = tile.senders;
  for (const Event& input : batch) {
    const TileIndex sender_tile = get_sender_tile(input);
    auto sender = std::ranges::lower_bound(senders, sender_tile, {},
                                           &TileRecord::Sender::tile);
    if (sender == senders.end() || sender->tile != sender_tile) {
      sender = senders.insert(sender, {kMaxTime, sender_tile});
    }
    sender->earliest_send_time =
        std::min(sender->earliest_send_time, input.send_time);
  }
  // The pending inputs belong to the next segment too.
  std::erase_if(inputs,
                [&](const Event& input) { return input.time <= time_; });
}

std::string TiledEngine::Implementation::encode_tile(TileIndex index) {
  Tile& tile = tiles_[index];
  compress_inputs(tile, kMaxTime);
  TileRecord::Checkpoint checkpoint = {
      .local_events = std::exchange(tile.local_events, {})};
  for (const ObjectIndex object : tile.objects) {
    checkpoint.states.push_back(objects_[object].state.get_bytes());
  }
  return TileRecord::encode_tile(
      {headers_[index].event_count, tile.reading_digest},
      std::exchange(tile.senders, {}), checkpoint,
      std::exchange(tile.compressed_inputs, {}));
}

void TiledEngine::cancel_recording() {
  run_.is_recorded = implementation_->is_recorded_ = false;
  for (Implementation::Tile& tile : implementation_->tiles_) {
    tile.new_inputs = std::vector<Event>();
  }
}

bool TiledEngine::record_segment(RecordingSink& sink,
                                 std::size_t max_object_count) {
  TWINWARP_CHECK(run_.is_recorded);
  Implementation& engine = *implementation_;
  if (engine.encoded_tile_count_ == 0) {
    visit_pending_events([&](const Event& event) {
      const TileIndex tile = engine.objects_[event.receiver].tile;
      if (engine.get_sender_tile(event) != tile) return;
      engine.tiles_[tile].local_events.push_back(event);
    });
  }
  for (std::size_t object_count = 0;
       engine.encoded_tile_count_ < engine.tiles_.size();) {
    if (object_count > max_object_count) return false;
    const TileIndex tile = engine.encoded_tile_count_++;
    sink.add_tile(engine.encode_tile(tile));
    object_count += engine.tiles_[tile].objects.size();
  }
  sink.finish_segment(time_, engine.list_tile_groups());
  engine.encoded_tile_count_ = 0;
  engine.recorded_time_ = time_;
  return true;
}

}  // namespace twinwarp
