#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "formats/batch_builder.h"
#include "formats/line_protocol/known_lines.h"
#include "formats/series/field_names.h"

namespace twinwarp {

struct LineProtocolOptions {
  // The duration of one unit of a timestamp.
  Duration precision = 1;
  // For lines without a timestamp.
  Time arrival_time = 0;
  // Applies to fields and tags. Only the quality and ignored names are used.
  FieldOptions fields;
  // Limits the number of readings and refusals.
  std::size_t max_item_count = SIZE_MAX;
  // If set, compares the tags of each sensor across requests.
  ContextMonitor* context_monitor = nullptr;
  // If set, it saves work and changes no result.
  std::shared_ptr<KnownLines> known_lines;
  // Precedes the keys of known_lines. It must determine `fields`.
  std::string key_prefix;
};

struct DecodedLines {
  // Its indexes count lines from 0. The sequence of a line without a timestamp
  // is its index, and all others are 0.
  ReadingBatch batch;
  // The newest timestamp of a line of the measurement "twinwarp_heartbeat".
  std::optional<Time> heartbeat_time;
  // May be added to known_lines if all of the resolver's bindings are final.
  KnownLines::Lines new_lines;
};

// Converts each field of `text` to a reading. Fails with kResourceExhausted
// above options.max_item_count.
absl::StatusOr<DecodedLines> decode_line_protocol(
    std::string_view text, SeriesResolver resolver,
    const LineProtocolOptions& options);

}  // namespace twinwarp
