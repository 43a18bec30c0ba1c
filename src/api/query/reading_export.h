#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "api/api_context.h"

namespace twinwarp {

// In a window, packed and unpacked.
inline constexpr std::size_t kBytesPerExportedReading = 64;

struct ReadingFilter {
  static constexpr std::uint32_t kAny =
      std::numeric_limits<std::uint32_t>::max();

  bool matches_reading(const plant::PlantDefinition& plant,
                       const Reading& reading) const;

  std::uint32_t max_count = 0;
  SensorIndex sensor = kAny;
  ObjectIndex object = kAny;
};

struct ExportSelection {
  // For a reading that matches `filter`: whether its sensor and its object had
  // the selected names at its time.
  bool matches_names(const plant::PlantDefinition& plant,
                     const Reading& reading) const;

  std::vector<LpIndex> lps;
  ReadingFilter filter;
  // Each is set if that name has belonged to several sensors or objects.
  std::string sensor_name;
  std::string object_name;
  bool is_compressed = false;
  bool is_protobuf = false;
  // See client/stream_framing.h.
  bool has_heartbeats = false;
};

// From the query parameters "sensor", "object", "compression" and "format".
absl::StatusOr<ExportSelection> parse_export_selection(
    const ApiContext& context, const HttpRequest& request, Interval interval);

absl::StatusOr<ExportSelection> select_exported_readings(
    const ApiContext& context, std::optional<std::string_view> sensor_name,
    std::optional<std::string_view> object_name, Interval interval);

// Streams readings as JSON Lines or Protobuf, holding one window of them at a
// time.
class ReadingExport : public std::enable_shared_from_this<ReadingExport> {
 public:
  virtual ~ReadingExport() = default;

  // Answers 200 only once the first chunk exists.
  void start_response(const Responder& responder);

 protected:
  ReadingExport(ApiContext& context, ExportSelection selection,
                Quota::Reservation reservation)
      : context_(context),
        selection_(std::move(selection)),
        reservation_(std::move(reservation)) {}

  ApiContext& get_context() const { return context_; }
  const ExportSelection& get_selection() const { return selection_; }

  // Ends with send_window, or passes an error or, at the end, "" to `done`.
  virtual void read_next_window(const Callback<std::string>& done) = 0;
  // `readings` match the selection's filter.
  void send_window(std::vector<Reading> readings,
                   const Callback<std::string>& done);
  // Calls `retry` later, or passes `error` to `done`. `attempt` counts from 1.
  void retry_window(const absl::Status& error, int attempt,
                    const Callback<std::string>& done,
                    std::function<void()> retry);

 private:
  void read_chunk(const Callback<std::string>& done);
  // Continues after an empty chunk, with a heartbeat if one is due.
  void skip_chunk(const Callback<std::string>& done);

  ApiContext& context_;
  const ExportSelection selection_;
  const Quota::Reservation reservation_;
  std::vector<Reading> readings_;
  // The first of readings_ that has not been sent.
  std::size_t offset_ = 0;
  bool has_started_ = false;
  // Monotonic.
  Time heartbeat_time_ = context_.clock.get_monotonic_time();
};

}  // namespace twinwarp
