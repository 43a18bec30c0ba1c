#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/http.h"
#include "base/status.h"
#include "kernel/reading.h"

// The one path by which readings of every format enter the twin.
namespace twinwarp {

enum class RefusalCode : std::uint8_t {
  kTooLate,
  kTooFarAhead,
  kConflict,
  kExpired,
  kUnknownSensor,
  kInvalid,
};

// Returns the name in responses, such as "too_late".
std::string_view get_refusal_name(RefusalCode code);

struct Refusal {
  // Chosen by the parser: an array index or a line number.
  std::uint32_t index = 0;
  RefusalCode code = RefusalCode::kInvalid;
  std::string message;
};

// A parsed request. Fill it through ReadingAdmission::add_reading and
// add_invalid, in order of index.
struct IngestRequest {
  void add_invalid(std::uint32_t index, std::string message);

  std::string source;
  std::optional<Time> watermark;
  // Derives the watermark from the newest reading.
  std::optional<Duration> max_disorder;

  std::vector<Reading> readings;
  // The index of each entry of `readings`.
  std::vector<std::uint32_t> indexes;
  std::vector<Refusal> refusals;
};

struct IngestOutcome {
  std::uint64_t accepted_count = 0;
  std::uint64_t duplicate_count = 0;
  // Sorted by index.
  std::vector<Refusal> refusals;
  Time commit_point = kMinTime;
};

// Returns the 200 or 422 response of POST /v1/readings. Thread-safe.
HttpResponse create_ingest_response(const IngestOutcome& outcome);

class ReadingAdmission {
 public:
  // Resolves `sensor` and validates `value`, then appends a reading or a
  // refusal to `request`. Thread-safe, so a parser may run on a worker.
  void add_reading(IngestRequest& request, std::uint32_t index,
                   std::string_view sensor, Time time, const Value& value,
                   std::uint32_t sequence = 0) const;

  // Succeeds once every reading is durable or refused, and records the
  // refusals. Fails with kInvalidArgument for an invalid source or watermark,
  // and with kUnavailable if the outcome is unknown.
  void submit_request(IngestRequest request, Callback<IngestOutcome> done);
};

}  // namespace twinwarp
