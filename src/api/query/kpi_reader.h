#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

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

  void start_reading();

 protected:
  // `query` returns the samples.
  KpiReader(ApiContext& context, Responder responder, PlantQuery query)
      : context_(context),
        responder_(std::move(responder)),
        query_(std::move(query)) {}

  virtual std::vector<KpiAccumulator::Sample> list_samples() const = 0;
  // These two run on a worker thread.
  virtual absl::Status add_sample(const PlantAnswer& answer) = 0;
  virtual HttpResponse create_response() = 0;

 private:
  void query_samples();
  void add_next_answer();

  ApiContext& context_;
  const Responder responder_;
  PlantQuery query_;
  std::vector<KpiAccumulator::Sample> samples_;
  std::size_t queried_count_ = 0;
  std::size_t added_count_ = 0;
  // By index in samples_. They are added in order, and the first error ends
  // that.
  std::map<std::size_t, absl::StatusOr<PlantAnswer>> answers_;
};

}  // namespace twinwarp
