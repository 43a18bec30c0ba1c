#include "formats/mqtt/sparkplug_payload.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "formats/inflate.h"
#include "formats/series/field_names.h"

namespace twinwarp {
namespace {

using Metric = pb::SparkplugMetric;

enum Datatype : std::uint32_t {
  kUnknown = 0,
  kInt8 = 1,
  kInt16 = 2,
  kInt32 = 3,
  kInt64 = 4,
  kBoolean = 11,
};

constexpr std::size_t kMaxDecompressedBytes = 64 << 20;

// Signed integers travel as two's complement in unsigned fields.
absl::StatusOr<RawValue> convert_integer(std::uint64_t bits,
                                         std::uint32_t datatype) {
  // Every integer type has the same bits for these.
  if (bits <= INT8_MAX) return RawValue(bits);
  switch (datatype) {
    case kUnknown:
      return absl::InvalidArgumentError(
          "the datatype of an integer is unknown before the birth");
    case kInt8:
      return RawValue(std::int64_t{static_cast<std::int8_t>(bits)});
    case kInt16:
      return RawValue(std::int64_t{static_cast<std::int16_t>(bits)});
    case kInt32:
      return RawValue(std::int64_t{static_cast<std::int32_t>(bits)});
    case kInt64:
      return RawValue(static_cast<std::int64_t>(bits));
    default:
      return RawValue(bits);
  }
}

std::string format_property(const pb::SparkplugProperties::Property& property) {
  if (property.has_string_value()) return property.string_value();
  if (property.has_boolean_value()) {
    return property.boolean_value() ? "true" : "false";
  }
  return std::to_string(property.int_value() + property.long_value());
}

}  // namespace

absl::StatusOr<pb::SparkplugPayload> parse_sparkplug_payload(
    const std::string& bytes) {
  pb::SparkplugPayload payload;
  bool is_valid = payload.ParseFromString(bytes);
  if (is_valid && payload.uuid() == "SPBV1.0_COMPRESSED") {
    const absl::StatusOr<std::string> body =
        inflate_bytes(payload.body(), kMaxDecompressedBytes);
    if (!body.ok()) {
      return absl::InvalidArgumentError("the payload is compressed, but its " +
                                        std::string(body.status().message()));
    }
    const pb::SparkplugPayload envelope = payload;
    is_valid = payload.ParseFromString(*body);
    if (!payload.has_seq() && envelope.has_seq())
      payload.set_seq(envelope.seq());
  }
  if (is_valid) return payload;
  return absl::InvalidArgumentError("payload is not a Sparkplug B message");
}

std::optional<std::uint64_t> find_birth_sequence(
    const pb::SparkplugPayload& payload) {
  for (const Metric& metric : payload.metrics()) {
    if (metric.name() == "bdSeq") {
      return metric.long_value() + metric.int_value();
    }
  }
  return std::nullopt;
}

absl::StatusOr<Time> convert_sparkplug_timestamp(std::uint64_t milliseconds) {
  if (milliseconds == 0 || milliseconds >= kMaxTime / kMillisecond) {
    return absl::InvalidArgumentError(fmt::format(
        "timestamp={} is missing or not in milliseconds since the Unix epoch",
        milliseconds));
  }
  return static_cast<Time>(milliseconds) * kMillisecond;
}

absl::StatusOr<bool> has_good_quality(const Metric& metric) {
  if (metric.is_null()) return false;
  const pb::SparkplugProperties& properties = metric.properties();
  const int count = std::min(properties.keys_size(), properties.values_size());
  for (int index = 0; index < count; ++index) {
    if (canonicalize_name(properties.keys(index)) == "quality") {
      return parse_is_good_quality(format_property(properties.values(index)),
                                   {QualityCodes::Convention::kOpcDa});
    }
  }
  return true;
}

absl::StatusOr<RawValue> convert_metric_value(const Metric& metric,
                                              std::uint32_t datatype) {
  switch (metric.value_case()) {
    case Metric::kIntValue:
      return convert_integer(metric.int_value(), datatype);
    case Metric::kLongValue:
      return convert_integer(metric.long_value(), datatype);
    case Metric::kFloatValue:
      return RawValue(Value::from_number(metric.float_value()));
    case Metric::kDoubleValue:
      return RawValue(Value::from_number(metric.double_value()));
    case Metric::kBooleanValue:
      return RawValue(Value::from_boolean(metric.boolean_value()));
    case Metric::kStringValue:
      return RawValue(std::string_view(metric.string_value()));
    default:
      return absl::InvalidArgumentError(fmt::format(
          "datatype={} has no number, boolean or string value", datatype));
  }
}

std::string encode_rebirth_request(Time now) {
  pb::SparkplugPayload payload;
  payload.set_timestamp(now / kMillisecond);
  Metric& metric = *payload.add_metrics();
  metric.set_name("Node Control/Rebirth");
  metric.set_timestamp(payload.timestamp());
  metric.set_datatype(kBoolean);
  metric.set_boolean_value(true);
  return payload.SerializeAsString();
}

}  // namespace twinwarp
