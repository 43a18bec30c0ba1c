#include "api/query/kpi_reader.h"

#include <fmt/format.h>

#include <algorithm>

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

void KpiReader::start_reading() {
  samples_ = list_samples();
  query_samples();
}

void KpiReader::query_samples() {
  if (added_count_ == samples_.size()) {
    return context_.query_worker.respond_from_worker(
        responder_,
        [self = shared_from_this()] { return self->create_response(); });
  }
  // A node that has finished one sample so need not wait for the slowest. The
  // first sample, by which the request is admitted, runs alone.
  constexpr std::size_t kMaxPendingSampleCount = 3;
  const std::size_t end =
      std::min(samples_.size(),
               added_count_ == 0 ? 1 : added_count_ + kMaxPendingSampleCount);
  while (queried_count_ < end) {
    query_.reads_migrated_state = samples_[queried_count_].kind ==
                                  KpiAccumulator::SampleKind::kAfterSwitch;
    // The pending samples so need only one revision's model.
    if (query_.reads_migrated_state && queried_count_ > added_count_) return;
    const std::size_t index = queried_count_++;
    query_plant(
        context_, responder_.get_client(), {.time = samples_[index].time},
        query_,
        [self = shared_from_this(), index](absl::StatusOr<PlantAnswer> answer) {
          // An earlier sample may be waiting for that memory.
          if (answer.ok()) answer->reservation.reset();
          self->answers_.emplace(index, std::move(answer));
          self->add_next_answer();
        });
  }
}

void KpiReader::add_next_answer() {
  auto entry = answers_.extract(added_count_);
  if (!entry) return;
  if (!entry.mapped().ok())
    return responder_.send_error(entry.mapped().status());
  context_.query_worker.run_task(
      [self = shared_from_this(), answer = *std::move(entry.mapped())] {
        return self->add_sample(answer);
      },
      [self = shared_from_this()](const absl::Status& status) {
        if (!status.ok()) return self->responder_.send_error(status);
        ++self->added_count_;
        self->query_samples();
        self->add_next_answer();
      });
}

}  // namespace twinwarp
