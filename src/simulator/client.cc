#include "simulator/client.h"

#include <memory>

namespace twinwarp::simulator {
namespace {

std::string format_outcome(const IngestBatch& batch,
                           const absl::StatusOr<IngestResult>& result) {
  std::string text = result.status().ToString();
  for (std::size_t index = 0; index < batch.readings.size(); ++index) {
    text += " " + format_reading(batch.readings[index]);
    if (result.ok() && index < result->admissions.size()) {
      text += get_admission_name(result->admissions[index]);
    }
  }
  return text;
}

}  // namespace

void Client::start_actions(Duration mean_interval) {
  cluster_.get_environment().schedule_task(
      get_random().draw_uniform(0, 2 * mean_interval), [this, mean_interval] {
        if (is_stopped_) return;
        perform_action();
        start_actions(mean_interval);
      });
}

Reading Client::draw_reading(Time time, std::uint32_t sequence) const {
  const TestModel& model = cluster_.get_model();
  const SensorIndex sensor = get_random().draw_element(model.sensors);
  return {.time = time,
          .sensor = sensor,
          .sequence = sequence,
          .value = model.draw_value(sensor, get_random())};
}

Time Client::draw_rounded_time(Time time) const {
  constexpr Duration kRoundingUnit = 10 * kMillisecond;
  return get_random().draw_one_in(2) ? time : time - time % kRoundingUnit;
}

void Client::submit_batch(NodeIndex node, const IngestBatch& batch,
                          std::function<Time()> get_held_since,
                          StatusCallback done, BatchCompleter complete_batch) {
  checker_.record_submission(batch);
  const auto validated = std::make_shared<IngestBatch>(batch);
  const auto invocation = std::make_shared<InvariantChecker::Invocation>(
      checker_.begin_invocation(node));
  cluster_.send_request<IngestResult>(
      node,
      [this, validated, invocation, complete_batch = std::move(complete_batch)](
          TwinService& service, Callback<IngestResult> reply) {
        // The API layer refuses these as unknown_sensor.
        const pb::Genesis& genesis = service.get_genesis();
        const std::size_t refused_count =
            std::erase_if(validated->readings, [&](const Reading& reading) {
              return !cluster_.get_model().has_sensor(genesis.switches(),
                                                      reading);
            });
        validated->revision = get_newest_switch(genesis).revision();
        validated->has_refusals = refused_count > 0;
        IngestBatch completed = *validated;
        if (complete_batch) {
          const absl::Status status = complete_batch(service, completed);
          if (!status.ok()) return reply(status);
        }
        service.submit_readings(
            std::move(completed),
            [this, &service, invocation,
             reply = std::move(reply)](absl::StatusOr<IngestResult> result) {
              invocation->is_former_machine =
                  cluster_.is_former_service(service);
              reply(std::move(result));
            });
      },
      [this, validated, &batch = *validated, invocation,
       get_held_since = std::move(get_held_since),
       done = std::move(done)](absl::StatusOr<IngestResult> result) {
        const Environment& environment = cluster_.get_environment();
        if (environment.is_tracing(TraceLevel::kClients)) {
          environment.write_trace(
              TraceLevel::kClients,
              "node {} answers batch(sent={} source={} watermark={}): {}",
              invocation->node, format_offset(invocation->time), batch.source,
              format_offset(batch.watermark.value_or(kMinTime)),
              format_outcome(batch, result));
        }
        if (result.ok()) {
          checker_.record_admissions(*invocation, batch, *result,
                                     get_held_since());
        } else if (!absl::IsUnavailable(result.status())) {
          throw Violation("P2: node {} failed a valid batch: {}",
                          invocation->node, result.status().ToString());
        }
        done(result.status());
      });
}

}  // namespace twinwarp::simulator
