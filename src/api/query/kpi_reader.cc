#include "api/query/kpi_reader.h"

#include <fmt/format.h>

namespace twinwarp {

absl::StatusOr<std::int64_t> count_kpi_steps(Interval interval,
                                             std::optional<Duration> step) {
  // Each step restores the whole plant once.
  constexpr std::int64_t kMaxStepCount = 48;
  const Duration length = interval.to - interval.from;
  if (!step) return 1;
  if (*step <= (length - 1) / kMaxStepCount) {
    return absl::InvalidArgumentError(fmt::format(
        "step={} divides the interval of {} into more than {} steps",
        format_duration(*step), format_duration(length), kMaxStepCount));
  }
  return (length + *step - 1) / *step;
}

void KpiReader::read_next_sample() {
  const KpiAccumulator::Sample* sample = find_next_sample();
  if (sample == nullptr) {
    return context_.query_worker.respond_from_worker(
        responder_,
        [self = shared_from_this()] { return self->create_response(); });
  }
  query_.reads_migrated_state =
      sample->kind == KpiAccumulator::SampleKind::kAfterSwitch;
  query_plant(context_, responder_.get_client(), {.time = sample->time}, query_,
              responder_.on_result<PlantAnswer>(std::bind_front(
                  &KpiReader::handle_answer, shared_from_this())));
}

void KpiReader::handle_answer(PlantAnswer answer) {
  context_.query_worker.run_task(
      [self = shared_from_this(), answer = std::move(answer)] {
        return self->add_sample(answer);
      },
      [self = shared_from_this()](const absl::Status& status) {
        status.ok() ? self->read_next_sample()
                    : self->responder_.send_error(status);
      });
}

}  // namespace twinwarp
