#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "history/history_unpacker.h"
#include "history/segment.h"

namespace twinwarp {

// The entries of a segment that a reader needs.
struct SegmentSelection {
  enum class Changes : std::uint8_t { kNone, kLastOfEachObject, kAll };

  bool has_changes_or_events() const {
    return changes != Changes::kNone || has_events;
  }

  // Selects the readings in (from, to], and the other entries through `to`.
  Time from = kMinTime;
  Time to = kMaxTime;
  bool has_checkpoint = true;
  bool has_readings = true;
  Changes changes = Changes::kAll;
  bool has_events = true;
  // Of the changes and events through this time, only their result is needed.
  // Without Changes::kAll, that holds through `to`.
  Time compacted_time = kMinTime;
  // The changes and events through this time are not needed at all.
  Time skipped_time = kMinTime;
  // If set, the readings of other sensors are not needed.
  std::optional<SensorIndex> sensor;
  // If set, the changes of other objects are not needed.
  std::optional<ObjectIndex> object;
  // The sum of the hashes of some readings may replace them. Requires: neither
  // `from` nor `sensor` is set.
  bool needs_only_reading_digest = false;
};

inline SegmentSelection select_readings(
    Time from, Time to, std::optional<SensorIndex> sensor = std::nullopt) {
  return {.from = from,
          .to = to,
          .has_checkpoint = false,
          .changes = SegmentSelection::Changes::kNone,
          .has_events = false,
          .sensor = sensor};
}

// Receives the checkpoint of a segment, and then its entries in groups of
// bounded size, in stored order. Changes and events may be a superset of the
// selected ones. In a span, the checkpoint is that of its first segment. An
// argument is valid only during its call.
class SegmentVisitor {
 public:
  explicit SegmentVisitor(const SegmentSelection& selection)
      : selection_(selection) {}
  virtual ~SegmentVisitor() = default;

  const SegmentSelection& get_selection() const { return selection_; }

  virtual void visit_checkpoint(const LpState& /*checkpoint*/) {}
  virtual void visit_readings(ReadingRange /*readings*/) {}
  virtual void visit_reading_digest(std::uint64_t /*digest*/) {}
  virtual void visit_changes(std::span<const StateChange> /*changes*/) {}
  virtual void visit_events(std::span<const Event> /*events*/) {}

  // By default these call the functions above. Overriding them saves copies.
  virtual void take_checkpoint(LpState&& checkpoint) {
    visit_checkpoint(checkpoint);
  }
  virtual void visit_change(Time time, ObjectIndex object,
                            std::string_view state);
  // Replaces the packed entries through `time`, which `unpacker` has decoded.
  virtual void visit_unpacked_state(Time time, const HistoryUnpacker& unpacker);

 protected:
  // Takes effect from the next step of the scan.
  void truncate_selection(Time time) { selection_.to = time; }

 private:
  SegmentSelection selection_;
};

// For a visitor that handles one change at a time, and needs no copy of it.
class ChangeVisitor : public SegmentVisitor {
 public:
  using SegmentVisitor::SegmentVisitor;

  void visit_change(Time time, ObjectIndex object,
                    std::string_view state) override = 0;
  void visit_changes(std::span<const StateChange> changes) final {
    for (const auto& [time, state] : changes)
      visit_change(time, state.object, state.bytes);
  }
};

// Visits Segment::packed_history in steps of bounded cost.
class PackedHistoryScan {
 public:
  // `states` are those of the segment's checkpoint, or later ones.
  PackedHistoryScan(std::span<const ObjectState> states,
                    const SegmentSelection& selection)
      : unpacker_(std::make_unique<HistoryUnpacker>(states, selection.object)) {
  }

  // For the changes that precede the packed history.
  void apply_changes(std::span<const StateChange> changes);
  absl::Status open_history(std::string_view packed_history,
                            const SegmentSelection& selection);
  // Returns whether another step must follow. Requires: open_history.
  absl::StatusOr<bool> scan_part(SegmentVisitor& visitor);

 private:
  std::unique_ptr<HistoryUnpacker> unpacker_;
  // The entries through this time have yet to be visited as one state.
  std::optional<Time> compacted_time_;
};

// Visits a segment in steps of bounded cost. Between the steps, entries after
// SegmentSelection::to may be appended and erased.
class SegmentScan {
 public:
  // Returns whether another step must follow.
  bool scan_part(const Segment& segment, SegmentVisitor& visitor);

 private:
  bool has_started_ = false;
  std::optional<Reading> last_reading_;
  // Of the next chunks.
  std::size_t change_index_ = 0;
  std::size_t event_index_ = 0;
  // Present once all other entries are visited.
  std::optional<PackedHistoryScan> packed_scan_;
};

class SegmentCopier : public SegmentVisitor {
 public:
  using SegmentVisitor::SegmentVisitor;

  void visit_checkpoint(const LpState& checkpoint) override {
    copy_.checkpoint = checkpoint;
  }
  void visit_readings(ReadingRange readings) override {
    copy_.readings.insert(readings.begin(), readings.end());
  }
  void visit_changes(std::span<const StateChange> changes) override;
  void visit_events(std::span<const Event> events) override;

  // Its version is not set.
  Segment& get_copy() { return copy_; }

 private:
  Segment copy_;
};

// What a StateRestorer restores, in addition to object states.
struct StateSelection {
  // Omits all other objects, and the pending events.
  std::optional<ObjectIndex> object;
  // If false, Snapshot::reading_digest is 0.
  bool has_reading_digest = false;
  bool has_last_readings = false;
};

// The incremental form of restore_lp.
class StateRestorer : public SegmentVisitor {
 public:
  StateRestorer(Time time, const StateSelection& selection);

  void visit_checkpoint(const LpState& checkpoint) override;
  void take_checkpoint(LpState&& checkpoint) override;
  void visit_readings(ReadingRange readings) override;
  void visit_reading_digest(std::uint64_t digest) override {
    state_.snapshot.reading_digest += digest;
  }
  void visit_changes(std::span<const StateChange> changes) override;
  void visit_events(std::span<const Event> events) override;
  void visit_unpacked_state(Time time,
                            const HistoryUnpacker& unpacker) override;

  // Must be the last call.
  LpState take_state();

 private:
  bool is_selected(ObjectIndex object) const {
    return object == state_selection_.object.value_or(object);
  }
  void set_state(ObjectIndex object, std::string_view bytes);

  const StateSelection state_selection_;
  // The result of the visited entries.
  LpState state_;
};

}  // namespace twinwarp
