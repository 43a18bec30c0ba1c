#include "api/forecast_reads.h"

namespace twinwarp {

void enable_forecast_reads(ApiContext& context, ScenarioService& scenarios) {
  for (const auto& [name, function] : context.snapshot_functions) {
    scenarios.register_forecast_function(name, function);
  }
  context.query_forecast = [&scenarios](Time time, const PlantQuery& query,
                                        Callback<PlantAnswer> done) {
    scenarios.query_forecast(
        time, query.function, query.argument,
        [time, done = std::move(done)](absl::StatusOr<ForecastAnswer> answer) {
          if (answer.ok()) {
            return done(PlantAnswer{
                time, answer->commit_point, {std::move(answer->value)}});
          }
          // Such a time has not expired: it is invalid for now.
          done(absl::IsOutOfRange(answer.status())
                   ? absl::InvalidArgumentError(answer.status().message())
                   : answer.status());
        });
  };
}

}  // namespace twinwarp
