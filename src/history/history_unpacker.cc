#include "history/history_unpacker.h"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/compression.h"
#include "base/status.h"
#include "history/history.pb.h"
#include "kernel/event_context.h"

namespace twinwarp {

HistoryUnpacker::HistoryUnpacker(std::span<const ObjectState> states,
                                 std::optional<ObjectIndex> object)
    : selected_object_(object) {
  objects_.reserve(states.size());
  for (const ObjectState& state : states) objects_.emplace_back(state, &arena_);
}

void HistoryUnpacker::replace_state(const ObjectState& state) {
  const auto object = std::ranges::lower_bound(objects_, state.object, {},
                                               &packed::Object::index);
  TWINWARP_CHECK(object != objects_.end() && object->index == state.object);
  *object = packed::Object(state);
}

absl::Status HistoryUnpacker::open_block(std::string_view block) {
  pb::PackedHistory message;
  if (!message.ParseFromArray(block.data(), static_cast<int>(block.size())) ||
      message.streams_size() != packed::kStreamCount) {
    return absl::DataLossError("packed history is not a valid message");
  }
  for (int stream = 0; stream < packed::kStreamCount; ++stream) {
    Input& input = inputs_[stream];
    TWINWARP_ASSIGN_OR_RETURN(input.bytes,
                              decompress_bytes(message.streams(stream)));
    input.next = reinterpret_cast<const std::uint8_t*>(input.bytes.data());
    input.end = input.next + input.bytes.size();
  }
  // An operation has two or three bytes.
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  operations_ = std::make_unique_for_overwrite<Operation[]>(
      inputs_[packed::kTemplates].bytes.size() / 2 + 1);
  time_ = message.begin_time();
  remaining_count_ = message.entry_count();
  if (remaining_count_ > 0) read_header();
  return absl::OkStatus();
}

absl::StatusOr<bool> HistoryUnpacker::unpack_entries(Time time,
                                                     std::size_t max_count,
                                                     const EntrySink* sink) {
  // Copying this much takes about as long as handling an entry.
  constexpr std::size_t kStateBytesPerEntry = 4096;
  for (std::size_t count = 0; !is_damaged_;) {
    if (!has_entry_through(time)) return false;
    if (count >= max_count) return true;
    count += 1 + unpack_entry(time, sink) / kStateBytesPerEntry;
    if (--remaining_count_ > 0) read_header();
  }
  return absl::DataLossError("packed history has inconsistent streams");
}

inline std::uint8_t HistoryUnpacker::read_byte(packed::Stream stream) {
  Input& input = inputs_[stream];
  if (input.next < input.end) [[likely]]
    return *input.next++;
  is_damaged_ = true;
  return 0;
}

inline std::uint64_t HistoryUnpacker::read_varint(packed::Stream stream) {
  std::uint64_t value = 0;
  // Most values have one or two bytes, which a branch would mispredict.
  if (Input& input = inputs_[stream];
      input.end - input.next >= 2 && (input.next[0] & input.next[1]) < 0x80) {
    const std::uint64_t continues = input.next[0] >> 7;
    value = (input.next[0] & 0x7f) | (input.next[1] * continues) << 7;
    input.next += 1 + continues;
    return value;
  }
  for (int shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = read_byte(stream);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

packed::Word HistoryUnpacker::read_literal() {
  packed::Word value = 0;
  for (unsigned mask = read_byte(packed::kArguments); mask != 0;
       mask &= mask - 1) {
    value |= packed::Word{read_byte(packed::kLiterals)}
             << 8 * std::countr_zero(mask);
  }
  return value;
}

void HistoryUnpacker::read_template() {
  const std::uint64_t size = read_varint(packed::kTemplates);
  Input& input = inputs_[packed::kTemplates];
  const std::uint32_t begin = templates_.empty() ? 0 : templates_.back().end;
  Template& result = templates_.emplace_back(Template{0, begin, begin});
  is_damaged_ |= size == 0 || std::cmp_greater(size, input.end - input.next);
  if (is_damaged_) return;
  // The loop uses only local variables, and has no branch on the opcode.
  const std::uint8_t* next = input.next;
  const std::uint8_t* const end = input.next += size;
  result.flags = *next++;
  Operation* operation = &operations_[begin];
  std::uint64_t offset = 0;
  std::uint8_t max_opcode = 0;
  while (end - next >= 2) {
    const std::uint8_t gap = *next++;
    offset += gap;
    if (gap == packed::kLongGap) continue;
    const std::uint8_t opcode = *next++;
    max_opcode = std::max(max_opcode, opcode);
    // At the end of the stream, this is the terminator of the string.
    *operation++ = {static_cast<std::uint32_t>(offset++), opcode, *next};
    next += opcode >= packed::kAddToHalves ? 1 : 0;
  }
  is_damaged_ = next != end || offset > kMaxStateSize ||
                max_opcode >= packed::kOpcodeCount;
  result.end = operation - operations_.get();
}

void HistoryUnpacker::read_header() {
  std::uint64_t id = read_varint(packed::kTemplateIds);
  if (id == 0 || id > templates_.size()) {
    is_damaged_ |= id != 0;
    read_template();
    id = templates_.size();
  }
  template_ = templates_[id - 1];
  const std::uint8_t step = template_.flags & packed::kStepMask;
  position_ = step < packed::kSameTime ? position_ + step
                                       : read_varint(packed::kObjects);
  is_damaged_ |= position_ >= objects_.size();
  if (step == packed::kDueTime) {
    const std::uint64_t position = position_ + read_varint(packed::kArguments);
    is_damaged_ |= position >= objects_.size();
    if (!is_damaged_) time_ = objects_[position].due_time;
  } else if (step == packed::kLiteralTime) {
    time_ = static_cast<Time>(time_ + read_literal());
  }
}

std::size_t HistoryUnpacker::unpack_entry(Time time, const EntrySink* sink) {
  packed::Object& object = objects_[position_];
  if ((template_.flags & packed::kEventFlag) != 0) {
    packed::EventWords words{};
    apply_template(words, object);
    const Event event = packed::convert_from_words(words, time_, object.index);
    object.due_time = event.time;
    if (sink != nullptr) {
      sink->add_event(event);
    } else if (event.time > time) {
      pending_events_.push_back(event);
    }
    return 0;
  }
  if ((template_.flags & packed::kResizeFlag) != 0) {
    const std::uint64_t size = read_varint(packed::kArguments);
    is_damaged_ |= size > kStateHeaderSize + kMaxStateSize;
    if (is_damaged_) return 0;
    const std::size_t word_count = packed::count_words(size);
    for (std::size_t index = word_count; index < object.words.size(); ++index) {
      recent_.add_word(object.words[index]);
    }
    object.words.resize(word_count);
    object.size = size;
  }
  apply_template(object.words, object);
  if (sink == nullptr || is_damaged_ || !is_selected(object)) return 0;
  sink->add_change(time_, object);
  return object.size;
}

void HistoryUnpacker::apply_template(std::span<packed::Word> words,
                                     packed::Object& object) {
  using packed::Word;
  const std::span operations(&operations_[template_.begin],
                             template_.end - template_.begin);
  if (!operations.empty() && operations.back().offset >= words.size()) {
    is_damaged_ = true;
    return;
  }
  std::uint8_t recent_end = recent_.end;
  for (const Operation& operation : operations)
    recent_end = recent_.store_word(recent_end, words[operation.offset]);
  recent_.end = recent_end;
  std::array<Word, packed::kBaseCount> bases = {0, static_cast<Word>(time_), 0};
  Word elapsed = 0;
  Word microseconds = 0;
  std::uint8_t next_recent = 0;
  for (const auto [offset, opcode, immediate] : operations) {
    Word& word = words[offset];
    switch (opcode) {
      case packed::kSetTime:
        if (elapsed == 0) {
          elapsed = time_ - word;
          microseconds = packed::count_microseconds(word, time_);
        }
        word = time_;
        break;
      case packed::kAddElapsed:
        word += elapsed;
        if (bases[packed::kClockBase] == 0) bases[packed::kClockBase] = word;
        break;
      case packed::kSubtractElapsed:
        word -= elapsed;
        break;
      case packed::kAddMicroseconds:
        word += microseconds;
        break;
      case packed::kAddMicrosecondMultiple:
        word += microseconds * read_varint(packed::kArguments);
        break;
      case packed::kSetZero:
        word = 0;
        break;
      case packed::kSetMaximum:
        word = packed::kMaximumWord;
        break;
      case packed::kCopyRecent:
        next_recent = recent_.end - read_byte(packed::kDistances);
        [[fallthrough]];
      case packed::kCopyNext:
        word = recent_.words[next_recent++];
        break;
      case packed::kAddLiteral:
        word += google::protobuf::internal::WireFormatLite::ZigZagDecode64(
            read_literal());
        recent_.add_word(word);
        break;
      case packed::kAddToHalves:
        word += ((Word{immediate} << 28 | immediate) & packed::kHalvesMask) -
                packed::kHalvesBias;
        break;
      default:
        if (opcode >= packed::kSetByte) {
          const int shift = 8 * (opcode - packed::kSetByte);
          word = (word & ~(Word{0xff} << shift)) | Word{immediate} << shift;
        } else if (opcode >= packed::kCachedOperand) {
          const std::size_t code = opcode - packed::kCachedOperand;
          const Word operand = object.operands[code % packed::kOperandCount];
          object.promote_operand(code % packed::kOperandCount, operand);
          word = bases[code / packed::kOperandCount] + operand;
        } else {
          const Word operand = read_literal();
          object.promote_operand(packed::kOperandCount - 1, operand);
          word = bases[opcode - packed::kLiteralOperand] + operand;
          recent_.add_word(word);
        }
    }
  }
}

absl::Status unpack_from_checkpoint(Segment& segment) {
  HistoryUnpacker unpacker(segment.checkpoint.snapshot.objects);
  TWINWARP_RETURN_IF_ERROR(
      unpacker.open_block(std::exchange(segment.packed_history, {})));
  EntryLog<StateChange> later_changes = std::exchange(segment.changes, {});
  const HistoryUnpacker::EntrySink sink = {
      [&](Time time, const packed::Object& object) {
        segment.changes.push_back({time, object.copy_state()});
      },
      [&](const Event& event) { segment.events.push_back(event); }};
  TWINWARP_RETURN_IF_ERROR(
      unpacker.unpack_entries(kMaxTime, SIZE_MAX, &sink).status());
  segment.changes.append_log(std::move(later_changes));
  return absl::OkStatus();
}

// The checksums of the log and the network protect the block.
void unpack_remainder(Segment& tail) {
  if (tail.packed_history.empty()) return;
  const absl::Status status = unpack_from_checkpoint(tail);
  TWINWARP_CHECK(status.ok());
}

}  // namespace twinwarp
