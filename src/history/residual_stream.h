#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

#include "base/compression.h"
#include "base/status.h"
#include "history/history.pb.h"

// A sequence of integers, of which those near 0 are short. Each is a token,
// which zstd compresses, with its bit width and leading bits, and its other
// bits. Arithmetic wraps around.
namespace twinwarp {

// Smaller zigzag-encoded integers are their own token.
inline constexpr unsigned kFirstWidthToken = 16;

class ResidualWriter {
 public:
  void append_residual(std::uint64_t residual) {
    const std::uint64_t word = residual << 1 ^ -(residual >> 63);
    if (word < kFirstWidthToken)
      return tokens_.push_back(static_cast<char>(word));
    const unsigned bit_count = std::bit_width(word) - 3;
    tokens_ += static_cast<char>(kFirstWidthToken + (bit_count - 2) * 4 +
                                 (word >> bit_count & 3));
    const std::uint64_t bits = word & ((std::uint64_t{1} << bit_count) - 1);
    pending_bits_ |= bits << pending_count_;
    if ((pending_count_ += bit_count) < 64) return;
    flush_bytes(sizeof(pending_bits_));
    pending_count_ -= 64;
    pending_bits_ = bits >> (bit_count - pending_count_);
  }

  // Must be the last call.
  pb::Residuals finish_stream() {
    flush_bytes((pending_count_ + 7) / 8);
    pb::Residuals stream;
    // The lowest level with entropy coding.
    stream.set_tokens(compress_bytes(tokens_, 1));
    stream.set_bits(std::move(bits_));
    return stream;
  }

 private:
  void flush_bytes(std::size_t count) {
    bits_.append(reinterpret_cast<const char*>(&pending_bits_), count);
  }

  std::string tokens_;
  std::string bits_;
  std::uint64_t pending_bits_ = 0;
  unsigned pending_count_ = 0;
};

class ResidualReader {
 public:
  // Must be the first call. `stream` must outlive this object.
  absl::Status open_stream(const pb::Residuals& stream) {
    bits_ = stream.bits();
    TWINWARP_ASSIGN_OR_RETURN(tokens_, decompress_bytes(stream.tokens()));
    return absl::OkStatus();
  }

  std::size_t get_remaining_count() const { return tokens_.size() - index_; }

  // Requires: get_remaining_count() > 0. Missing bits are 0.
  [[gnu::always_inline]] std::uint64_t read_residual() {
    const auto token = static_cast<std::uint8_t>(tokens_[index_++]);
    const unsigned bit_count = count_bits(token);
    // Without a branch, which random values would mispredict.
    const std::uint64_t prefix = bit_count == 0 ? token : 4 + token % 4;
    const std::uint64_t word = prefix << bit_count | read_bits(bit_count);
    return word >> 1 ^ -(word & 1);
  }

  // Requires: count <= get_remaining_count().
  void skip_residuals(std::size_t count) {
    std::size_t bit_count = 0;
    for (const char token : std::string_view(tokens_).substr(index_, count))
      bit_count += count_bits(static_cast<std::uint8_t>(token));
    bit_offset_ += bit_count;
    index_ += count;
  }

 private:
  static unsigned count_bits(std::uint8_t token) {
    return token < kFirstWidthToken ? 0 : (token - kFirstWidthToken) / 4 + 2;
  }

  std::uint64_t read_bits(unsigned count) {
    std::array<std::uint64_t, 2> words{};
    const std::size_t begin = bit_offset_ / 8;
    if (begin + sizeof(words) <= bits_.size()) {
      std::memcpy(words.data(), &bits_[begin], sizeof(words));
    } else if (begin < bits_.size()) {
      std::memcpy(words.data(), &bits_[begin], bits_.size() - begin);
    }
    const unsigned shift = std::exchange(bit_offset_, bit_offset_ + count) % 8;
    return (words[0] >> shift | words[1] << 1 << (63 - shift)) &
           ((std::uint64_t{1} << count) - 1);
  }

  std::string tokens_;
  std::size_t index_ = 0;
  std::string_view bits_;
  std::size_t bit_offset_ = 0;
};

}  // namespace twinwarp
