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
constexpr std::size_t kPrefetchDistance = 4;

Word encode_zigzag(Word value) {
  return google::protobuf::internal::WireFormatLite::ZigZagEncode64(
      static_cast<std::int64_t>(value));
}

void append_varint(std::string& bytes, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  bytes += static_cast<char>(value);
}

void prefetch_words(const Word* words, std::size_t size) {
  for (std::size_t offset = 0; offset < std::min<std::size_t>(size, 512);
       offset += 64) {
    __builtin_prefetch(reinterpret_cast<const char*>(words) + offset);
  }
}

}  // namespace

// Appends entries to all streams but those of the templates, which it collects.
class HistoryPacker::EntryEncoder {
 public:
  EntryEncoder(HistoryPacker& packer, std::size_t entry_count)
      : packer_(packer), block_(packer.block_) {
    templates_.reserve(entry_count);
  }

  // Encodes the first of `entries`.
  void encode_entry(std::span<const Entry> entries) {
    const Entry& entry = entries.front();
    packed::Object& object = packer_.objects_[entry.position];
    const std::size_t word_count = packed::count_words(entry.size);
    if (text_.size() < text_size_ + 4 * word_count + 1) {
      text_.resize(2 * text_size_ + 4 * word_count + 4096);
    }
    if (offsets_.size() <= word_count) offsets_.resize(2 * word_count + 1);
    std::uint8_t* const begin = &text_[text_size_];
    std::uint8_t* end = nullptr;
    *begin = encode_step(entries);
    if (entry.is_event) {
      *begin |= packed::kEventFlag;
      Event& event = packer_.pending_events_.emplace_back();
      std::memcpy(static_cast<void*>(&event), entry.words, sizeof(event));
      object.due_time = event.time;
      packed::EventWords zeros{};
      end = encode_words(packed::convert_to_words(event).data(), zeros, object,
                         begin + 1);
    } else {
      if (entry.size != object.size) {
        *begin |= packed::kResizeFlag;
        append_varint(block_.streams[packed::kArguments], entry.size);
        for (std::size_t index = word_count; index < object.words.size();
             ++index) {
          add_recent_word(object.words[index]);
        }
        object.words.resize(word_count);
        object.size = entry.size;
      }
      end = encode_words(entry.words, object.words, object, begin + 1);
    }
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
        entry.position - std::exchange(block_.position, +entry.position);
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

  // Updates `words` to `new_words`. Returns the end of the template.
  std::uint8_t* encode_words(const Word* new_words, std::span<Word> words,
                             packed::Object& object, std::uint8_t* text) {
    std::uint32_t* const offsets = offsets_.data();
    std::size_t count = 0;
    for (std::uint32_t offset = 0; offset < words.size(); ++offset) {
      offsets[count] = offset;
      count += new_words[offset] != words[offset] ? 1 : 0;
    }
    const std::span changed_offsets(offsets, count);
    for (const std::uint32_t offset : changed_offsets) {
      add_recent_word(words[offset]);
    }
    Registers registers{.time = static_cast<Word>(block_.time)};
    std::uint32_t next_offset = 0;
    bool follows_copy = false;
    for (const std::uint32_t offset : changed_offsets) {
      std::uint32_t gap = offset - std::exchange(next_offset, offset + 1);
      for (; gap >= packed::kLongGap; gap -= packed::kLongGap) {
        *text++ = packed::kLongGap;
      }
      const Word word = new_words[offset];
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
    if (const std::uint8_t index = get_recent_index(word);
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

  std::uint8_t& get_recent_index(Word word) {
    // Fibonacci hashing.
    return block_.recent_indexes[word * 0x9e37'79b9'7f4a'7c15 >> 54];
  }

  void add_recent_word(Word word) {
    get_recent_index(word) = block_.recent.end;
    block_.recent.add_word(word);
  }

  HistoryPacker& packer_;
  Block& block_;
  // The templates, and for each its hash and its end.
  std::vector<std::uint8_t> text_;
  std::size_t text_size_ = 0;
  std::vector<std::pair<TemplateHash, std::size_t>> templates_;
  // Of the changed words of one entry.
  std::vector<std::uint32_t> offsets_;
};

HistoryPacker::HistoryPacker(Snapshot start)
    : objects_(start.objects.begin(), start.objects.end()),
      pending_events_(std::move(start.pending_events)),
      block_{.begin_time = start.time} {}

void HistoryPacker::pack_entries(std::span<const Entry> entries) {
  EntryEncoder encoder(*this, entries.size());
  for (const Entry& entry : entries) {
    __builtin_prefetch(&objects_[entry.position].operands);
    __builtin_prefetch(&objects_[entry.position].due_time);
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (index + kPrefetchDistance < entries.size()) {
      const Entry& later = entries[index + kPrefetchDistance];
      prefetch_words(later.words, later.size);
      prefetch_words(objects_[later.position].words.data(), later.size);
    }
    encoder.encode_entry(entries.subspan(index));
  }
  encoder.append_templates();
  block_.entry_count += entries.size();
  std::erase_if(pending_events_, [this](const Event& event) {
    return event.time <= block_.time;
  });
}

std::string HistoryPacker::finish_block(Time end_time) {
  TWINWARP_CHECK(block_.time <= end_time);
  pb::PackedHistory message;
  message.set_begin_time(block_.begin_time);
  message.set_entry_count(block_.entry_count);
  for (const std::string& stream : block_.streams) {
    message.add_streams(compress_bytes(stream, kStreamCompressionLevel));
  }
  block_ = {.begin_time = end_time};
  std::erase_if(pending_events_, [end_time](const Event& event) {
    return event.time <= end_time;
  });
  for (packed::Object& object : objects_) {
    object.operands = {};
    object.due_time = kMinTime;
  }
  return message.SerializeAsString();
}

Snapshot HistoryPacker::take_snapshot() const {
  TWINWARP_CHECK(block_.entry_count == 0);
  Snapshot snapshot{.time = block_.begin_time,
                    .pending_events = pending_events_};
  snapshot.objects.reserve(objects_.size());
  for (const packed::Object& object : objects_) {
    snapshot.objects.push_back(object.copy_state());
  }
  return snapshot;
}

}  // namespace twinwarp
