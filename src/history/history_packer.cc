#include "history/history_packer.h"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <bit>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/check.h"
#include "base/compression.h"
#include "history/history.pb.h"

namespace twinwarp {
namespace {

using packed::Word;

// A word this close to a time, a clock or its old value is coded relative to
// it.
constexpr Word kMaxOffset = Word{1} << 43;
// The lowest level with entropy coding. The streams have few repetitions.
constexpr int kStreamCompressionLevel = 1;

Word encode_zigzag(Word value) {
  return google::protobuf::internal::WireFormatLite::ZigZagEncode64(
      static_cast<std::int64_t>(value));
}

[[gnu::always_inline]] inline void append_varint(std::string& bytes,
                                                 std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  bytes += static_cast<char>(value);
}

}  // namespace

// Appends entries to all streams but those of the templates, which it collects.
class HistoryPacker::EntryEncoder {
 public:
  EntryEncoder(HistoryPacker& packer, std::size_t entry_count)
      : packer_(packer), block_(packer.block_), text_(24 * entry_count) {
    templates_.reserve(entry_count);
  }

  // Removes the first event, or the first change, from `entries`.
  void encode_entry(std::span<const Entry>& entries) {
    const Event* const event = entries.front().event;
    packed::Object& object = packer_.objects_[entries.front().position];
    std::uint8_t flags = encode_step(entries);
    packed::EventWords zeros{};
    if (event != nullptr) {
      flags |= packed::kEventFlag;
      packer_.pending_events_.push_back(*event);
      object.due_time = event->time;
      list_event_words(*event);
      entries = entries.subspan(1);
    } else if (merge_executions(entries, object)) {
      flags |= packed::kResizeFlag;
      append_varint(block_.streams[packed::kArguments], object.size);
    }
    const std::size_t max_size =
        3 * change_count_ + object.words.size() / packed::kLongGap + 1;
    if (text_.size() < text_size_ + max_size) {
      text_.resize(2 * text_size_ + max_size);
    }
    std::uint8_t* const begin = &text_[text_size_];
    *begin = flags;
    const std::uint8_t* const end =
        encode_words(event != nullptr ? zeros.data() : object.words.data(),
                     object, begin + 1);
    text_size_ += end - begin;
    // With 128 bits, a collision is far less likely than a hardware fault.
    const XXH128_hash_t hash = XXH3_128bits(begin, end - begin);
    templates_.push_back({{hash.low64, hash.high64}, text_size_});
    block_.template_ids.prefetch(templates_.back().first);
  }

  // Must be the last call.
  void append_templates() {
    std::size_t begin = 0;
    for (const auto& [hash, end] : templates_) {
      const auto [entry, is_new] =
          block_.template_ids.try_emplace(hash, block_.template_ids.size() + 1);
      append_varint(block_.streams[packed::kTemplateIds],
                    is_new ? 0 : entry->second);
      if (is_new) {
        std::string& stream = block_.streams[packed::kTemplates];
        append_varint(stream, end - begin);
        stream.append(reinterpret_cast<char*>(&text_[begin]), end - begin);
      }
      begin = end;
    }
  }

 private:
  struct Change {
    std::uint32_t offset = 0;
    Word word = 0;
  };
  // What the earlier words of an entry define.
  struct Registers {
    Word time = 0;
    Word elapsed = 0;
    Word microseconds = 0;
    Word clock = 0;
    std::uint8_t next_recent = 0;
  };

  std::uint8_t encode_step(std::span<const Entry> entries) {
    const Entry& entry = entries.front();
    TWINWARP_CHECK(entry.time >= block_.time && entry.time > block_.begin_time);
    const std::uint32_t increase =
        entry.position - std::exchange(block_.position, entry.position);
    const Duration delay = entry.time - std::exchange(block_.time, entry.time);
    if (delay == 0 && increase < packed::kSameTime) return increase;
    append_varint(block_.streams[packed::kObjects], entry.position);
    if (delay == 0) return packed::kSameTime;
    for (const Entry& other : entries) {
      if (other.time != entry.time) break;
      if (packer_.objects_[other.position].due_time == entry.time) {
        append_varint(block_.streams[packed::kArguments],
                      other.position - entry.position);
        return packed::kDueTime;
      }
    }
    append_literal(delay);
    return packed::kLiteralTime;
  }

  void list_event_words(const Event& event) {
    change_count_ = 0;
    std::uint32_t offset = 0;
    for (const Word word : packed::convert_to_words(event)) {
      changes_[change_count_] = {offset++, word};
      change_count_ += word != 0 ? 1 : 0;
    }
  }

  // Fills changes_, and resizes `object`. Returns whether its size has changed.
  bool merge_executions(std::span<const Entry>& entries,
                        packed::Object& object) {
    const Entry& first = entries.front();
    std::uint32_t size = 0;
    std::uint32_t max_offset = 0;
    // In a register, since most states have no other words.
    Word first_mask = 0;
    do {
      for (const ChangedWord word : entries.front().words) {
        if (word.offset < 64) {
          first_mask |= Word{1} << word.offset;
        } else {
          max_offset = std::max(max_offset, +word.offset);
          if (word.offset >= values_.size()) reserve_words(2 * word.offset);
          masks_[word.offset / 64] |= Word{1} << word.offset % 64;
        }
        values_[word.offset] = word.value;
      }
      size = entries.front().state_size;
      entries = entries.subspan(1);
    } while (!entries.empty() && entries.front().time == first.time &&
             entries.front().position == first.position);
    masks_[0] = first_mask;

    const std::size_t word_count = packed::count_words(size);
    for (std::size_t index = word_count; index < object.words.size(); ++index) {
      add_recent_word(object.words[index]);
    }
    object.words.resize(word_count);
    const Word* const values = values_.data();
    const Word* const old_values = object.words.data();
    Change* end = changes_.data();
    for (std::uint32_t index = 0; index <= max_offset / 64; ++index) {
      for (Word mask = std::exchange(masks_[index], 0); mask != 0;
           mask &= mask - 1) {
        const std::uint32_t offset = 64 * index + std::countr_zero(mask);
        if (offset >= word_count) break;
        *end = {offset, values[offset]};
        end += values[offset] != old_values[offset] ? 1 : 0;
      }
    }
    change_count_ = end - changes_.data();
    return std::exchange(object.size, size) != size;
  }

  void reserve_words(std::uint32_t count) {
    values_.resize(count);
    masks_.resize(count / 64 + 1);
    changes_.resize(count);
  }

  // Applies changes_ to `words`. Returns the end of the template.
  std::uint8_t* encode_words(Word* words, packed::Object& object,
                             std::uint8_t* text) {
    const std::span<const Change> changes(changes_.data(), change_count_);
    // With locals, the stores of bytes do not force the compiler to reload.
    Block& block = block_;
    std::uint8_t recent_end = block.recent.end;
    for (const Change& change : changes) {
      const Word word = words[change.offset];
      block.recent_indexes[hash_word(word)] = recent_end;
      recent_end = block.recent.store_word(recent_end, word);
    }
    block.recent.end = recent_end;
    Registers registers{.time = static_cast<Word>(block_.time)};
    std::uint32_t next_offset = 0;
    bool follows_copy = false;
    for (const auto [offset, word] : changes) {
      std::uint32_t gap = offset - std::exchange(next_offset, offset + 1);
      for (; gap >= packed::kLongGap; gap -= packed::kLongGap) {
        *text++ = packed::kLongGap;
      }
      const std::uint8_t opcode =
          encode_word(std::exchange(words[offset], word), word, follows_copy,
                      registers, object, text[2]);
      follows_copy =
          opcode == packed::kCopyRecent || opcode == packed::kCopyNext;
      text[0] = gap;
      text[1] = opcode;
      text += opcode < packed::kAddToHalves ? 2 : 3;
    }
    return text;
  }

  [[gnu::always_inline]] std::uint8_t encode_word(Word old_word, Word word,
                                                  bool follows_copy,
                                                  Registers& registers,
                                                  packed::Object& object,
                                                  std::uint8_t& immediate) {
    const Word increase = word - old_word;
    if (word == registers.time) {
      if (registers.elapsed == 0) {
        registers.elapsed = increase;
        registers.microseconds = packed::count_microseconds(old_word, word);
      }
      return packed::kSetTime;
    }
    if (increase == registers.elapsed) {
      if (registers.clock == 0) registers.clock = word;
      return packed::kAddElapsed;
    }
    if (word == 0) return packed::kSetZero;
    if (follows_copy && word == block_.recent.words[registers.next_recent]) {
      ++registers.next_recent;
      return packed::kCopyNext;
    }
    if (const Word halves = increase + packed::kHalvesBias;
        (halves & ~packed::kHalvesMask) == 0) {
      immediate = halves | halves >> 28;
      return packed::kAddToHalves;
    }
    if (increase == registers.microseconds) return packed::kAddMicroseconds;
    if (increase == -registers.elapsed) return packed::kSubtractElapsed;
    if (word == packed::kMaximumWord) return packed::kSetMaximum;
    if (increase >> 14 < registers.microseconds &&
        increase % registers.microseconds == 0) {
      append_varint(block_.streams[packed::kArguments],
                    increase / registers.microseconds);
      return packed::kAddMicrosecondMultiple;
    }
    if (const int byte_index = std::countr_zero(word ^ old_word) / 8;
        (word ^ old_word) >> 8 * byte_index <= 0xff) {
      immediate = word >> 8 * byte_index;
      return packed::kSetByte + byte_index;
    }
    return encode_operand(old_word, word, registers, object);
  }

  [[gnu::always_inline]] std::uint8_t encode_operand(Word old_word, Word word,
                                                     Registers& registers,
                                                     packed::Object& object) {
    std::uint8_t base = packed::kZeroBase;
    Word operand = word;
    if (word - registers.time < kMaxOffset) {
      base = packed::kTimeBase;
      operand -= registers.time;
    } else if (registers.clock != 0 && word - registers.clock < kMaxOffset) {
      base = packed::kClockBase;
      operand -= registers.clock;
    }
    for (std::size_t index = 0; index < packed::kOperandCount; ++index) {
      if (object.operands[index] != operand) continue;
      object.promote_operand(index, operand);
      return packed::kCachedOperand + base * packed::kOperandCount + index;
    }
    if (const std::uint8_t index = block_.recent_indexes[hash_word(word)];
        block_.recent.words[index] == word) {
      block_.streams[packed::kDistances] +=
          static_cast<char>(block_.recent.end - index);
      registers.next_recent = index + 1;
      return packed::kCopyRecent;
    }
    add_recent_word(word);
    if (const Word increase = encode_zigzag(word - old_word);
        base == packed::kZeroBase && old_word != 0 && increase < kMaxOffset) {
      append_literal(increase);
      return packed::kAddLiteral;
    }
    append_literal(operand);
    object.promote_operand(packed::kOperandCount - 1, operand);
    return packed::kLiteralOperand + base;
  }

  // A mask of the bytes that are not zero, and those bytes.
  void append_literal(Word value) {
    std::array<char, sizeof(Word)> bytes{};
    std::size_t count = 0;
    unsigned mask = 0;
    for (std::size_t index = 0; index < sizeof(Word); ++index, value >>= 8) {
      const unsigned is_set = (value & 0xff) != 0 ? 1 : 0;
      bytes[count] = static_cast<char>(value);
      count += is_set;
      mask |= is_set << index;
    }
    block_.streams[packed::kArguments] += static_cast<char>(mask);
    block_.streams[packed::kLiterals].append(bytes.data(), count);
  }

  // Fibonacci hashing, into Block::recent_indexes.
  static std::size_t hash_word(Word word) {
    return word * 0x9e37'79b9'7f4a'7c15 >> 54;
  }

  void add_recent_word(Word word) {
    block_.recent_indexes[hash_word(word)] = block_.recent.end;
    block_.recent.add_word(word);
  }

  HistoryPacker& packer_;
  Block& block_;
  // The templates, and for each its hash and its end.
  std::vector<std::uint8_t> text_;
  std::size_t text_size_ = 0;
  std::vector<std::pair<TemplateHash, std::size_t>> templates_;
  // By offset, the words that the executions of a change have written.
  std::vector<Word> values_ = std::vector<Word>(64);
  std::vector<Word> masks_ = std::vector<Word>(1);
  // The first change_count_ are those of the current entry, sorted by offset.
  std::vector<Change> changes_ = std::vector<Change>(64);
  std::size_t change_count_ = 0;
};

HistoryPacker::HistoryPacker(Snapshot start)
    : pending_events_(std::move(start.pending_events)),
      block_{.begin_time = start.time} {
  load_objects(start.objects);
}

void HistoryPacker::load_objects(std::span<const ObjectState> states) {
  objects_.clear();
  arena_ = std::make_unique<std::pmr::monotonic_buffer_resource>();
  for (const ObjectState& state : states) {
    objects_.emplace_back(state, arena_.get());
  }
}

void HistoryPacker::pack_entries(std::span<const Entry> entries) {
  EntryEncoder encoder(*this, entries.size());
  // In address order, the misses overlap.
  if (entries.size() > objects_.size()) {
    for (const packed::Object& object : objects_) {
      for (std::size_t offset = 0; offset < object.words.size(); offset += 8) {
        __builtin_prefetch(&object.words[offset]);
      }
    }
  }
  for (; !entries.empty(); ++block_.entry_count) {
    encoder.encode_entry(entries);
  }
  encoder.append_templates();
  std::erase_if(pending_events_, [this](const Event& event) {
    return event.time <= block_.time;
  });
}

std::string HistoryPacker::encode_block() const {
  pb::PackedHistory message;
  message.set_begin_time(block_.begin_time);
  message.set_entry_count(block_.entry_count);
  for (const std::string& stream : block_.streams) {
    message.add_streams(compress_bytes(stream, kStreamCompressionLevel));
  }
  return message.SerializeAsString();
}

Snapshot HistoryPacker::start_block(Time time) {
  TWINWARP_CHECK(block_.time <= time);
  block_ = {.begin_time = time};
  std::erase_if(pending_events_,
                [time](const Event& event) { return event.time <= time; });
  Snapshot snapshot{.time = time, .pending_events = pending_events_};
  snapshot.objects.reserve(objects_.size());
  for (const packed::Object& object : objects_) {
    snapshot.objects.push_back(object.copy_state());
  }
  load_objects(snapshot.objects);
  return snapshot;
}

}  // namespace twinwarp
