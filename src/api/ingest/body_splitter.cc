#include "api/ingest/body_splitter.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "api/ingest/large_numbers.h"
#include "http/limits.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxArraySliceBytes = 128 << 10;
// A string literal counts as one token, and so does each other byte except
// whitespace.
constexpr std::size_t kMaxPieceTokenCount = 64 << 10;

void add_array_entry(std::string_view entry, std::size_t token_count,
                     std::vector<ArraySlice>& slices) {
  const bool is_oversized = token_count > kMaxPieceTokenCount;
  if (slices.empty() || is_oversized || slices.back().is_oversized ||
      slices.back().text.size() + entry.size() > kMaxArraySliceBytes) {
    return slices.push_back({entry, 1, is_oversized});
  }
  ArraySlice& slice = slices.back();
  slice.text = {slice.text.begin(), entry.end()};
  ++slice.entry_count;
}

// `text` follows the opening bracket. Returns the size of the array's entries.
absl::StatusOr<std::size_t> split_array(std::string_view text,
                                        std::vector<ArraySlice>& slices) {
  constexpr int kEntryDepth = 2;
  int depth = kEntryDepth;
  std::size_t begin = 0;
  std::size_t token_count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    const bool is_closing = character == ']' || character == '}';
    if (depth == kEntryDepth && (is_closing || character == ',')) {
      if (is_closing && begin == 0 && token_count == 0) return 0;
      add_array_entry(text.substr(begin, index - begin), token_count, slices);
      if (is_closing) return index;
      begin = index + 1;
      token_count = 0;
      continue;
    }
    if (character == '"') {
      index += find_literal_size(text.substr(index)) - 1;
    } else if (is_closing) {
      --depth;
    } else if (character == '[' || character == '{') {
      if (++depth > kMaxJsonDepth + 1) return create_depth_error();
    }
    if (!absl::ascii_isspace(character)) ++token_count;
  }
  return absl::InvalidArgumentError(
      "body is not valid JSON: an array is not closed");
}

}  // namespace

absl::StatusOr<SplitBody> split_body(std::string_view body) {
  SplitBody split;
  int depth = 0;
  bool has_array = false;
  std::size_t begin = 0;
  std::size_t token_count = 0;
  for (std::size_t index = 0; index < body.size(); ++index) {
    const char character = body[index];
    if (character == '"') {
      index += find_literal_size(body.substr(index)) - 1;
    } else if (character == ']' || character == '}') {
      --depth;
    } else if (character == '[' || character == '{') {
      if (++depth > kMaxJsonDepth + 1) return create_depth_error();
    }
    if (character == '[' && depth == 2 && !std::exchange(has_array, true)) {
      split.remainder = body.substr(0, index + 1);
      TWINWARP_ASSIGN_OR_RETURN(
          const std::size_t size,
          split_array(body.substr(index + 1), split.slices));
      index += size;
      begin = index + 1;
    }
    if (!absl::ascii_isspace(character) &&
        ++token_count > kMaxPieceTokenCount) {
      return absl::InvalidArgumentError(fmt::format(
          "body must be a JSON object with at most {} tokens outside the "
          "array \"readings\"",
          kMaxPieceTokenCount));
    }
  }
  split.remainder += body.substr(begin);
  return split;
}

}  // namespace twinwarp
