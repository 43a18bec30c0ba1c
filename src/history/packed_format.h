#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <memory_resource>
#include <string>
#include <string_view>
#include <vector>

#include "kernel/snapshot.h"

// What HistoryPacker and HistoryUnpacker share. An entry is coded as the 64-bit
// words that it changes, each by an opcode. No opcode depends on a model, so a
// later release decodes the same bytes. docs/internals/formats.md has the
// layout, and journal/packed-history.md the reason for each opcode.
namespace twinwarp::packed {

using Word = std::uint64_t;

// Each stream is compressed separately, because their statistics differ.
enum Stream : std::uint8_t {
  kTemplates,
  kTemplateIds,
  kObjects,
  kArguments,
  kDistances,
  kLiterals,
  kStreamCount,
};

// The first byte of a template is a Step and these flags.
inline constexpr std::uint8_t kEventFlag = 8;
inline constexpr std::uint8_t kResizeFlag = 16;
inline constexpr std::uint8_t kStepMask = 7;

// From the previous entry. A lower value is the increase of the object's
// position at the same time.
enum Step : std::uint8_t {
  kSameTime = 4,
  // To the due time of the last event that was sent to some object.
  kDueTime,
  kLiteralTime,
};

// A gap of this many words continues in the next byte.
inline constexpr std::uint8_t kLongGap = 255;

// What an operand is added to.
enum Base : std::uint8_t { kZeroBase, kTimeBase, kClockBase, kBaseCount };

inline constexpr std::size_t kOperandCount = 8;

enum Opcode : std::uint8_t {
  // The first one of an entry defines the elapsed time as its increase.
  kSetTime,
  // The first one of an entry defines kClockBase as its result.
  kAddElapsed,
  kSubtractElapsed,
  kAddMicroseconds,
  // The factor is in kArguments.
  kAddMicrosecondMultiple,
  kSetZero,
  kSetMaximum,
  // From RecentWords, at a distance in kDistances.
  kCopyRecent,
  // The word of RecentWords that follows the one copied last.
  kCopyNext,
  kAddLiteral,
  // Plus a Base.
  kLiteralOperand,
  // Plus Base * kOperandCount + the index in Object::operands.
  kCachedOperand = kLiteralOperand + std::uint8_t{kBaseCount},
  // The opcodes from here on have one more byte in the template. This one adds
  // -8 to 7 to each half of the word.
  kAddToHalves = kCachedOperand + kBaseCount * kOperandCount,
  // Plus the index of the byte.
  kSetByte,
  kOpcodeCount = kSetByte + sizeof(Word),
};

inline constexpr Word kMaximumWord = std::numeric_limits<std::int64_t>::max();
inline constexpr Word kHalvesBias = 0x0000'0008'0000'0008;
inline constexpr Word kHalvesMask = 0x0000'000f'0000'000f;

inline Word count_microseconds(Word begin, Word end) {
  return end / Word{kMicrosecond} - begin / Word{kMicrosecond};
}

inline std::size_t count_words(std::size_t size) {
  return (size + sizeof(Word) - 1) / sizeof(Word);
}

// The last overwritten words and literals. A hand-off moves such words.
struct RecentWords {
  // Returns the index for the next word, which overwrites a zero.
  std::uint8_t store_word(std::uint8_t index, Word word) {
    words[index] = word;
    return index + (word != 0 ? 1 : 0);
  }
  void add_word(Word word) { end = store_word(end, word); }

  std::array<Word, 256> words{};
  std::uint8_t end = 0;
};

struct Object {
  explicit Object(
      const ObjectState& state,
      std::pmr::memory_resource* memory = std::pmr::get_default_resource())
      : words(count_words(state.bytes.size()), memory),
        size(state.bytes.size()),
        index(state.object) {
    state.bytes.copy(reinterpret_cast<char*>(words.data()), size);
  }

  std::string_view get_state() const {
    return {reinterpret_cast<const char*>(words.data()), size};
  }
  ObjectState copy_state() const { return {index, std::string(get_state())}; }

  // Inserts `operand` at the front, in place of operands[replaced_index].
  void promote_operand(std::size_t replaced_index, Word operand) {
    for (std::size_t slot = 0; slot <= replaced_index; ++slot) {
      std::swap(operands[slot], operand);
    }
  }

  // The most recently used first.
  std::array<Word, kOperandCount> operands{};
  // The state, padded with zeros.
  std::pmr::vector<Word> words;
  std::uint32_t size;
  ObjectIndex index;
  Time due_time = kMinTime;
};

// An event is coded as a change of this many zero words.
using EventWords = std::array<Word, 2 + sizeof(Payload) / sizeof(Word)>;

inline EventWords convert_to_words(const Event& event) {
  EventWords words = {
      static_cast<Word>(event.time),
      Word{event.index} << 32 | std::uint32_t{event.sender - event.receiver}};
  std::memcpy(&words[2], &event.payload, sizeof(Payload));
  return words;
}

inline Event convert_from_words(const EventWords& words, Time send_time,
                                ObjectIndex receiver) {
  Event event = {.time = static_cast<Time>(words[0]),
                 .send_time = send_time,
                 .sender = static_cast<std::uint32_t>(words[1]) + receiver,
                 .index = static_cast<std::uint32_t>(words[1] >> 32),
                 .receiver = receiver};
  std::memcpy(event.payload.bytes.data(), &words[2], sizeof(Payload));
  return event;
}

}  // namespace twinwarp::packed
