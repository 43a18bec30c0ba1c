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
  Value without_original_time() const {
    return is_resent() ? Value(type_, bytes_.data(), size_) : *this;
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

  bool operator==(const Value&) const = default;

 private:
  static constexpr std::size_t kOriginalTimeOffset = sizeof(double);
  static constexpr std::size_t kResendFlagOffset =
      kOriginalTimeOffset + sizeof(Time);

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

inline bool is_outage_reading(const Reading& reading) {
  return reading.sequence == kLostHoldSequence &&
         reading.value == Value::from_bad_quality();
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
              reading.value.get_type() == Value::Type::kBadQuality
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
