#include "history/segment_scan.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"

namespace twinwarp {
namespace {

constexpr std::size_t kScanStepEntryCount = 4096;

auto is_entry_through(Time time) {
  return [time](const auto& entry) { return get_entry_time(entry) <= time; };
}

// Visits the chunks from `index` on, and reduces `remaining_count` by their
// cost until that is 0.
template <typename Entry, typename VisitChunk>
void take_chunks(const EntryLog<Entry>& entries,
                 const SegmentSelection& selection, std::size_t& index,
                 std::size_t& remaining_count, VisitChunk visit_chunk) {
  for (; index < entries.get_chunks().size() && remaining_count > 0; ++index) {
    const EntryChunk<Entry>& chunk = entries.get_chunks()[index];
    if (chunk.get_summary().min_time > selection.to ||
        chunk.get_summary().max_time <= selection.skipped_time)
      continue;
    visit_chunk(chunk);
    remaining_count -=
        chunk.is_packed()
            ? remaining_count
            : std::min(remaining_count, chunk.get_summary().entry_count);
  }
}

}  // namespace

void SegmentVisitor::visit_change(Time time, ObjectIndex object,
                                  std::string_view state) {
  const StateChange change = {time, {object, std::string(state)}};
  visit_changes({&change, 1});
}

void SegmentVisitor::visit_unpacked_state(Time time,
                                          const HistoryUnpacker& unpacker) {
  for (const packed::Object& object : unpacker.get_objects()) {
    if (object.index == selection_.object.value_or(object.index))
      visit_change(time, object.index, object.get_state());
  }
  visit_events(unpacker.get_pending_events());
}

void PackedHistoryScan::apply_changes(std::span<const StateChange> changes) {
  for (const StateChange& change : changes)
    unpacker_->replace_state(change.state);
}

absl::Status PackedHistoryScan::open_history(
    std::string_view packed_history, const SegmentSelection& selection) {
  TWINWARP_RETURN_IF_ERROR(unpacker_->open_block(packed_history));
  const Time time = selection.changes == SegmentSelection::Changes::kAll
                        ? std::min(selection.compacted_time, selection.to)
                        : selection.to;
  if (unpacker_->has_entry_through(time)) compacted_time_ = time;
  return absl::OkStatus();
}

absl::StatusOr<bool> PackedHistoryScan::scan_part(SegmentVisitor& visitor) {
  const SegmentSelection selection = visitor.get_selection();
  std::vector<Event> events;
  const HistoryUnpacker::EntrySink sink = {
      [&](Time time, const packed::Object& object) {
        visitor.visit_change(time, object.index, object.get_state());
      },
      [&](const Event& event) { events.push_back(event); }};
  TWINWARP_ASSIGN_OR_RETURN(
      bool has_entries,
      compacted_time_
          ? unpacker_->unpack_entries(*compacted_time_, kScanStepEntryCount,
                                      nullptr)
          : unpacker_->unpack_entries(
                selection.to, kScanStepEntryCount / (selection.object ? 1 : 4),
                &sink));
  if (compacted_time_ && !has_entries) {
    visitor.visit_unpacked_state(*compacted_time_, *unpacker_);
    compacted_time_.reset();
    has_entries = unpacker_->has_entry_through(selection.to);
  }
  visitor.visit_events(events);
  return has_entries;
}

bool SegmentScan::scan_part(const Segment& segment, SegmentVisitor& visitor) {
  // decode_segment has verified the checksum.
  if (packed_scan_) return packed_scan_->scan_part(visitor).value();
  const SegmentSelection selection = visitor.get_selection();
  if (!std::exchange(has_started_, true) && selection.has_checkpoint) {
    visitor.visit_checkpoint(segment.checkpoint);
  }
  std::size_t remaining_count = kScanStepEntryCount;
  if (selection.has_readings) {
    const auto first =
        last_reading_ ? segment.readings.upper_bound(*last_reading_)
                      : find_reading_after(segment.readings, selection.from);
    auto last = first;
    for (; remaining_count > 0 && last != segment.readings.end() &&
           last->time <= selection.to;
         ++last) {
      --remaining_count;
    }
    if (last != first) {
      last_reading_ = *std::prev(last);
      visitor.visit_readings({first, last});
    }
  }
  if (selection.changes != SegmentSelection::Changes::kNone) {
    std::vector<StateChange> buffer;
    take_chunks(segment.changes, selection, change_index_, remaining_count,
                [&](const auto& chunk) {
                  visitor.visit_changes(
                      selection.changes == SegmentSelection::Changes::kAll
                          ? chunk.read_entries(buffer)
                          : chunk.read_entries_at(selection.to, buffer));
                });
  }
  if (selection.has_events) {
    std::vector<Event> buffer;
    take_chunks(segment.events, selection, event_index_, remaining_count,
                [&](const auto& chunk) {
                  visitor.visit_events(chunk.read_entries(buffer));
                });
  }
  if (remaining_count > 0 && !segment.packed_history.empty() &&
      selection.has_changes_or_events()) {
    // This step copies the block, which a tail may lose before the next.
    const absl::Status status =
        packed_scan_.emplace(restore_objects(segment, kMaxTime), selection)
            .open_history(segment.packed_history, selection);
    TWINWARP_CHECK(status.ok());
    return true;
  }
  return remaining_count == 0;
}

void SegmentCopier::visit_changes(std::span<const StateChange> changes) {
  std::ranges::copy_if(changes, std::back_inserter(copy_.changes),
                       is_entry_through(get_selection().to));
}

void SegmentCopier::visit_events(std::span<const Event> events) {
  std::ranges::copy_if(events, std::back_inserter(copy_.events),
                       is_entry_through(get_selection().to));
}

StateRestorer::StateRestorer(Time time, const StateSelection& selection)
    : SegmentVisitor(
          {.to = time,
           .has_readings =
               selection.has_reading_digest || selection.has_last_readings,
           .changes = SegmentSelection::Changes::kLastOfEachObject,
           .has_events = !selection.object,
           .object = selection.object,
           .needs_only_reading_digest =
               selection.has_reading_digest && !selection.has_last_readings}),
      state_selection_(selection) {}

void StateRestorer::visit_checkpoint(const LpState& checkpoint) {
  const Snapshot& snapshot = checkpoint.snapshot;
  LpState copy = {{.reading_digest = snapshot.reading_digest}};
  for (const ObjectState& state : snapshot.objects) {
    if (is_selected(state.object)) copy.snapshot.objects.push_back(state);
  }
  if (get_selection().has_events)
    copy.snapshot.pending_events = snapshot.pending_events;
  if (state_selection_.has_last_readings)
    copy.last_readings = checkpoint.last_readings;
  take_checkpoint(std::move(copy));
}

void StateRestorer::take_checkpoint(LpState&& checkpoint) {
  state_ = std::move(checkpoint);
  Snapshot& snapshot = state_.snapshot;
  std::erase_if(snapshot.objects, [this](const ObjectState& state) {
    return !is_selected(state.object);
  });
  const std::vector<Event> events = std::exchange(snapshot.pending_events, {});
  visit_events(events);
  if (!state_selection_.has_reading_digest) snapshot.reading_digest = 0;
  if (!state_selection_.has_last_readings) state_.last_readings.clear();
}

void StateRestorer::visit_readings(ReadingRange readings) {
  if (state_selection_.has_reading_digest)
    state_.snapshot.reading_digest += hash_readings(readings);
  if (state_selection_.has_last_readings)
    update_last_readings(readings, state_.last_readings);
}

void StateRestorer::visit_changes(std::span<const StateChange> changes) {
  absl::flat_hash_set<ObjectIndex> objects;
  for (std::size_t index = changes.size(); index-- > 0;) {
    const auto& [time, state] = changes[index];
    if (time <= get_selection().to && is_selected(state.object) &&
        objects.insert(state.object).second) {
      set_state(state.object, state.bytes);
    }
  }
}

void StateRestorer::visit_events(std::span<const Event> events) {
  if (!get_selection().has_events) return;
  const Time time = get_selection().to;
  for (const Event& event : events) {
    if (event.send_time <= time && time < event.time)
      state_.snapshot.pending_events.push_back(event);
  }
}

void StateRestorer::visit_unpacked_state(Time /*time*/,
                                         const HistoryUnpacker& unpacker) {
  for (const packed::Object& object : unpacker.get_objects()) {
    if (is_selected(object.index)) set_state(object.index, object.get_state());
  }
  visit_events(unpacker.get_pending_events());
}

void StateRestorer::set_state(ObjectIndex object, std::string_view bytes) {
  std::vector<ObjectState>& states = state_.snapshot.objects;
  const auto state =
      std::ranges::lower_bound(states, object, {}, &ObjectState::object);
  TWINWARP_CHECK(state != states.end() && state->object == object);
  state->bytes = bytes;
}

LpState StateRestorer::take_state() {
  state_.snapshot.time = get_selection().to;
  sort_pending_events(state_.snapshot.pending_events);
  return std::move(state_);
}

}  // namespace twinwarp
