#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "history/packed_format.h"
#include "history/segment.h"

namespace twinwarp {

// Decodes a block of a HistoryPacker, in time order. Errors are kDataLoss.
class HistoryUnpacker {
 public:
  // An argument is valid only during its call.
  struct EntrySink {
    std::function<void(Time, const packed::Object&)> add_change;
    std::function<void(const Event&)> add_event;
  };

  // `states` are those at the start of the block. If `object` is set, the
  // changes and states of the others are not passed to a sink.
  explicit HistoryUnpacker(std::span<const ObjectState> states,
                           std::optional<ObjectIndex> object = std::nullopt);

  // Replaces one of the constructor's states. Must precede open_block.
  void replace_state(const ObjectState& state);
  // Must precede the other calls.
  absl::Status open_block(std::string_view block);
  // Whether an entry through `time` remains.
  bool has_entry_through(Time time) const {
    return remaining_count_ > 0 && time_ <= time;
  }

  // Decodes entries through `time`, and passes them to `sink` unless that is
  // null. Stops after `max_count`, in which a large state that it passes counts
  // as many. Returns whether more remain through `time`.
  absl::StatusOr<bool> unpack_entries(Time time, std::size_t max_count,
                                      const EntrySink* sink);

  // These two describe the result of the decoded entries. The second requires
  // that none was passed to a sink.
  std::span<const packed::Object> get_objects() const { return objects_; }
  std::span<const Event> get_pending_events() const { return pending_events_; }

 private:
  struct Input {
    std::string bytes;
    const std::uint8_t* next = nullptr;
    const std::uint8_t* end = nullptr;
  };
  struct Operation {
    std::uint32_t offset;
    std::uint8_t opcode;
    std::uint8_t immediate;
  };
  struct Template {
    std::uint8_t flags = 0;
    // In operations_.
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
  };

  // These set is_damaged_ at the end of their stream.
  std::uint8_t read_byte(packed::Stream stream);
  std::uint64_t read_varint(packed::Stream stream);
  packed::Word read_literal();

  void read_template();
  // Sets template_, time_ and position_ for the next entry.
  void read_header();
  // Returns the size of the state that `sink` got, or 0.
  std::size_t unpack_entry(Time time, const EntrySink* sink);
  void apply_template(std::span<packed::Word> words, packed::Object& object);

  bool is_selected(const packed::Object& object) const {
    return object.index == selected_object_.value_or(object.index);
  }

  const std::optional<ObjectIndex> selected_object_;
  std::array<Input, packed::kStreamCount> inputs_;
  std::pmr::monotonic_buffer_resource arena_;
  std::vector<packed::Object> objects_;
  std::vector<Template> templates_;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): a vector would initialize them.
  std::unique_ptr<Operation[]> operations_;
  packed::RecentWords recent_;
  // The skipped events that are due after the time of unpack_entries.
  std::vector<Event> pending_events_;
  std::uint64_t remaining_count_ = 0;
  Template template_;
  Time time_ = 0;
  std::uint64_t position_ = 0;
  bool is_damaged_ = false;
};

// Converts the packed_history of `segment`, which starts at its checkpoint, to
// changes and events.
absl::Status unpack_from_checkpoint(Segment& segment);
// The same for a tail, which may have no packed_history.
void unpack_remainder(Segment& tail);

}  // namespace twinwarp
