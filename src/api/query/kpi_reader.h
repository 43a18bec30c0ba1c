#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "api/api_context.h"
#include "query/kpi_accumulator.h"

namespace twinwarp {

inline constexpr Duration kDefaultKpiLength = 8 * kHour;

// Returns the number of steps, or an error if they are too many.
absl::StatusOr<std::int64_t> count_kpi_steps(Interval interval,
                                             std::optional<Duration> step);

// Reads the samples of KpiAccumulators from history, and sends their report.
class KpiReader : public std::enable_shared_from_this<KpiReader> {
 public:
  virtual ~KpiReader() = default;

  void read_next_sample();

 protected:
  // `query` returns the samples.
  KpiReader(ApiContext& context, Responder responder, PlantQuery query)
      : context_(context),
        responder_(std::move(responder)),
        query_(std::move(query)) {}

  virtual const KpiAccumulator::Sample* find_next_sample() const = 0;
  // These two run on a worker thread.
  virtual absl::Status add_sample(const PlantAnswer& answer) = 0;
  virtual HttpResponse create_response() = 0;

 private:
  void handle_answer(PlantAnswer answer);

  ApiContext& context_;
  const Responder responder_;
  PlantQuery query_;
};

}  // namespace twinwarp
