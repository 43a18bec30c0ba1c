#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>
#include <tuple>

#include "base/check.h"
#include "kernel/event.h"

namespace twinwarp {

// A hash of the name of a source; 0 if that is anonymous or unknown.
using SourceId = std::uint32_t;

// Says how an outage reading or an archived late reading reached the cluster.
// Neither the model nor a digest sees it.
struct Provenance {
  bool operator==(const Provenance&) const = default;

  SourceId source_id = 0;
  // Orders the values of one sensor and time; 0 if their sequences do.
  Time arrival_time = 0;
};

// A number, boolean or short string. Equality is bitwise.
class Value {
 public:
  // kBadQuality: the source reported that the sensor has no valid value.
  enum class Type : std::uint8_t { kNumber, kBoolean, kString, kBadQuality };
  static constexpr std::size_t kMaxStringSize = 30;

  static Value from_number(double number) {
    return {Type::kNumber, &number, sizeof(number)};
  }
  static Value from_boolean(bool boolean) {
    const double number = boolean ? 1 : 0;
    return {Type::kBoolean, &number, sizeof(number)};
  }
  // Requires: text.size() <= kMaxStringSize.
  static Value from_string(std::string_view text) {
    TWINWARP_CHECK(text.size() <= kMaxStringSize);
    return {Type::kString, text.empty() ? "" : text.data(), text.size()};
  }
  static Value from_bad_quality() { return {Type::kBadQuality, "", 0}; }

  // The number 0.
  Value() = default;

  Type get_type() const { return type_; }
  // Requires: kNumber, or kBoolean, for which the result is 0 or 1.
  double get_number() const {
    double number = 0;
    std::memcpy(&number, bytes_.data(), sizeof(number));
    return number;
  }
  // Requires: kString.
  std::string_view get_string() const { return {bytes_.data(), size_}; }

  // A resend is stored later than its value was measured, and carries the time
  // of the measurement. Digests omit that attribute, and the model sees it
  // only on bad quality.
  // Requires: not kString, whose bytes it shares.
  Value with_original_time(Time time) const {
    TWINWARP_CHECK(type_ != Type::kString);
    Value value = *this;
    value.bytes_[kResendFlagOffset] = 1;
    std::memcpy(&value.bytes_[kOriginalTimeOffset], &time, sizeof(time));
    return value;
  }
  // Also removes the provenance of an outage reading.
  Value without_original_time() const {
    return is_resent() || type_ == Type::kBadQuality
               ? Value(type_, bytes_.data(), size_)
               : *this;
  }
  bool is_resent() const {
    return type_ != Type::kString && bytes_[kResendFlagOffset] != 0;
  }
  std::optional<Time> get_original_time() const {
    if (!is_resent()) return std::nullopt;
    Time time = 0;
    std::memcpy(&time, &bytes_[kOriginalTimeOffset], sizeof(time));
    return time;
  }

  // A string has no room for a provenance, and is returned unchanged.
  Value with_provenance(const Provenance& provenance) const {
    Value value = *this;
    if (type_ == Type::kString) return value;
    std::memcpy(&value.bytes_[kSourceIdOffset], &provenance.source_id,
                sizeof(SourceId));
    std::memcpy(&value.bytes_[kArrivalTimeOffset], &provenance.arrival_time,
                sizeof(Time));
    return value;
  }
  Value without_provenance() const { return with_provenance({}); }
  Provenance get_provenance() const {
    Provenance provenance;
    if (type_ == Type::kString) return provenance;
    std::memcpy(&provenance.source_id, &bytes_[kSourceIdOffset],
                sizeof(SourceId));
    std::memcpy(&provenance.arrival_time, &bytes_[kArrivalTimeOffset],
                sizeof(Time));
    return provenance;
  }

  bool operator==(const Value&) const = default;

 private:
  static constexpr std::size_t kOriginalTimeOffset = sizeof(double);
  static constexpr std::size_t kResendFlagOffset =
      kOriginalTimeOffset + sizeof(Time);
  static constexpr std::size_t kSourceIdOffset = kResendFlagOffset + 1;
  static constexpr std::size_t kArrivalTimeOffset =
      kSourceIdOffset + sizeof(SourceId);
  static_assert(kArrivalTimeOffset + sizeof(Time) <= kMaxStringSize);

  Value(Type type, const void* data, std::size_t size)
      : type_(type), size_(static_cast<std::uint8_t>(size)) {
    std::memcpy(bytes_.data(), data, size);
  }

  std::array<char, kMaxStringSize> bytes_{};
  Type type_ = Type::kNumber;
  std::uint8_t size_ = sizeof(double);
};

// An external input: a sensor reading or a parameter change.
struct Reading {
  // Identifies the reading and orders it like the key of its event.
  auto get_identity() const { return std::tuple(time, sensor, sequence); }
  // When the value was measured.
  Time get_original_time() const {
    return value.get_original_time().value_or(time);
  }
  // Whether this is a resend of bad quality that a good reading at `good_time`
  // has ended. It then has no effect, because an event cannot be repeated after
  // it.
  bool is_outdated_by(Time good_time) const {
    return value.get_type() == Value::Type::kBadQuality && value.is_resent() &&
           get_original_time() < good_time;
  }
  bool operator==(const Reading&) const = default;

  Time time = 0;
  SensorIndex sensor = 0;
  std::uint32_t sequence = 0;
  Value value;
};

// Resends count from this sequence, or from that of the last reading at their
// time if it is higher.
inline constexpr std::uint32_t kFirstResendSequence = 0xff000000;

// The sequence of the bad-quality readings that record a source's lost hold.
inline constexpr std::uint32_t kLostHoldSequence = 0xffffffff;

// The same for a sensor whose object has a gate with another source. The return
// of a gate does not end this outage.
inline constexpr std::uint32_t kSeparateOutageSequence = kLostHoldSequence - 1;

inline bool is_outage_reading(const Reading& reading) {
  return reading.sequence >= kSeparateOutageSequence &&
         reading.value.get_type() == Value::Type::kBadQuality &&
         !reading.value.is_resent();
}

// Whether `reading` begins an outage that the return of a gate of its object
// ends.
inline bool is_shared_outage_reading(const Reading& reading) {
  return reading.sequence == kLostHoldSequence && is_outage_reading(reading);
}

struct ReadingOrder {
  bool operator()(const Reading& left, const Reading& right) const {
    return left.get_identity() < right.get_identity();
  }
};

inline Event convert_to_event(const Reading& reading, ObjectIndex receiver) {
  return {.time = reading.time,
          .send_time = reading.time,
          .depth = 0,
          .sender = reading.sensor | kSensorSenderFlag,
          .index = reading.sequence,
          .receiver = receiver,
          .payload = Payload::encode(
              reading.value.get_type() == Value::Type::kBadQuality &&
                      reading.value.is_resent()
                  ? reading.value
                  : reading.value.without_original_time())};
}

// Requires: event.is_reading().
inline Reading convert_to_reading(const Event& event) {
  return {.time = event.time,
          .sensor = event.sender & ~kSensorSenderFlag,
          .sequence = event.index,
          .value = event.payload.decode<Value>()};
}

}  // namespace twinwarp
