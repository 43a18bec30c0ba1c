#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "formats/raw_value.h"
#include "formats/sparkplug.pb.h"

// The parts of a Sparkplug B payload, without the state of a session.
namespace twinwarp {

// Also decompresses.
absl::StatusOr<pb::SparkplugPayload> parse_sparkplug_payload(
    const std::string& bytes);

// Returns the value of the metric "bdSeq", which pairs a death with its birth.
std::optional<std::uint64_t> find_birth_sequence(
    const pb::SparkplugPayload& payload);

absl::StatusOr<Time> convert_sparkplug_timestamp(std::uint64_t milliseconds);

// Whether `metric` is not null and has no bad "Quality" property.
absl::StatusOr<bool> has_good_quality(const pb::SparkplugMetric& metric);

// `datatype` is 0 if it is unknown. A string result refers to `metric`.
absl::StatusOr<RawValue> convert_metric_value(const pb::SparkplugMetric& metric,
                                              std::uint32_t datatype);

std::string encode_rebirth_request(Time now);

}  // namespace twinwarp
