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

absl::StatusOr<bool> PackedHistoryScan::scan_part(const Segment& segment,
                                                  SegmentVisitor& visitor) {
  const SegmentSelection selection = visitor.get_selection();
  if (!unpacker_) {
    unpacker_ = std::make_unique<HistoryUnpacker>(selection.object);
    TWINWARP_RETURN_IF_ERROR(unpacker_->open_block(
        segment.packed_history, restore_objects(segment, kMaxTime)));
    const Time time = selection.changes == SegmentSelection::Changes::kAll
                          ? std::min(selection.compacted_time, selection.to)
                          : selection.to;
    if (unpacker_->has_entry_through(time)) compacted_time_ = time;
    return true;
  }
  Segment entries;
  TWINWARP_ASSIGN_OR_RETURN(
      bool has_entries,
      compacted_time_
          ? unpacker_->unpack_entries(*compacted_time_, kScanStepEntryCount,
                                      nullptr)
          : unpacker_->unpack_entries(
                selection.to, kScanStepEntryCount / (selection.object ? 1 : 4),
                &entries));
  if (compacted_time_ && !has_entries) {
    unpacker_->append_state(*compacted_time_, entries);
    compacted_time_.reset();
    has_entries = unpacker_->has_entry_through(selection.to);
  }
  entries.changes.visit_entries(
      [&](auto changes) { visitor.visit_changes(changes); });
  entries.events.visit_entries(
      [&](auto events) { visitor.visit_events(events); });
  return has_entries;
}

bool SegmentScan::scan_part(const Segment& segment, SegmentVisitor& visitor) {
  // decode_segment has verified the checksum.
  if (packed_scan_) return packed_scan_->scan_part(segment, visitor).value();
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
    // The first step copies the block, which a tail may lose before the next.
    return packed_scan_.emplace().scan_part(segment, visitor).value();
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
  Snapshot& snapshot = compacted_.checkpoint.snapshot;
  for (const ObjectState& state : checkpoint.snapshot.objects) {
    if (state.object == state_selection_.object.value_or(state.object)) {
      snapshot.objects.push_back(state);
    }
  }
  if (get_selection().has_events) {
    visit_events(checkpoint.snapshot.pending_events);
  }
  if (state_selection_.has_reading_digest) {
    snapshot.reading_digest = checkpoint.snapshot.reading_digest;
  }
  if (state_selection_.has_last_readings) {
    compacted_.checkpoint.last_readings = checkpoint.last_readings;
  }
}

void StateRestorer::visit_readings(ReadingRange readings) {
  if (state_selection_.has_reading_digest) {
    compacted_.checkpoint.snapshot.reading_digest += hash_readings(readings);
  }
  if (state_selection_.has_last_readings) {
    update_last_readings(readings, compacted_.checkpoint.last_readings);
  }
}

void StateRestorer::visit_changes(std::span<const StateChange> changes) {
  absl::flat_hash_set<ObjectIndex> objects;
  for (std::size_t index = changes.size(); index-- > 0;) {
    const ObjectIndex object = changes[index].state.object;
    if (changes[index].time <= get_selection().to &&
        object == state_selection_.object.value_or(object) &&
        objects.insert(object).second) {
      compacted_.changes.push_back(changes[index]);
    }
  }
}

void StateRestorer::visit_events(std::span<const Event> events) {
  const Time time = get_selection().to;
  for (const Event& event : events) {
    if (event.send_time <= time && time < event.time) {
      compacted_.events.push_back(event);
    }
  }
}

LpState StateRestorer::take_state() {
  return {restore_snapshot(compacted_, get_selection().to),
          std::move(compacted_.checkpoint.last_readings)};
}

}  // namespace twinwarp
