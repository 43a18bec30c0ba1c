#include "scenario/scenario_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "cluster/settings.h"
#include "cluster/timeouts.h"
#include "control/fenced_command.h"
#include "model/plant_version.h"
#include "rpc/retry.h"
#include "scenario/membership.h"
#include "scenario/request.h"
#include "scenario/run/run_host.h"
#include "scenario/scheduler/scheduler.h"
#include "storage/file_bytes.h"

namespace twinwarp {

class ScenarioService::Implementation {
 public:
  Implementation(const ScenarioOptions& options, TwinService& twin,
                 const Clock& clock, Storage& storage, Executor& executor)
      : context{.twin = twin,
                .clock = clock,
                .executor = executor,
                .definition = twin.get_model().get_plant().share_definition(),
                .memory_budget_bytes = options.memory_budget_bytes,
                .baseline_threshold = options.baseline_threshold,
                .last_id = options.incarnation},
        host(context),
        store(context, storage),
        forecast_horizon_(options.forecast_horizon) {
    register_live_input_functions(context);
    register_scheduler_service<pb::ScenarioRequest, pb::ScenarioRequest>();
    register_scheduler_service<pb::ScenarioFenceRequest, pb::CommandFence>();
    register_scheduler_service<pb::ScenarioCommand, pb::ScenarioRecord>();
    register_scheduler_service<pb::ScenarioListRequest, pb::ScenarioRecords>();
    register_scheduler_service<pb::ForecastQuery, pb::ForecastAnswer>();
  }

  void tick() {
    context.definition =
        context.twin.get_model().get_plant().share_definition();
    host.tick();
    store.tick();
    if (find_scheduler_node() != context.twin.get_node_index()) {
      context.is_handing_over = true;
      scheduler.reset();
      context.is_handing_over = false;
    } else {
      if (!scheduler) scheduler.emplace(context, store, forecast_horizon_);
      scheduler->tick();
    }
  }

  template <typename Request, typename Reply>
  void call_scheduler(const Request& request, Callback<Reply> done,
                      Duration timeout = kRequestTimeout) {
    Messenger& messenger = context.twin.get_messenger();
    TaskQueue& tasks = messenger.get_tasks();
    const auto attempt = [this, &messenger, request](Duration remaining_time,
                                                     int,
                                                     Callback<Reply> reply) {
      const std::optional<NodeIndex> node = find_scheduler_node();
      if (!node) {
        return reply(absl::UnavailableError("this node knows no epoch yet"));
      }
      messenger.call_peer(*node, Lane::kBulk, request, remaining_time,
                          std::move(reply));
    };
    run_with_retries<Reply>(
        tasks, RetrySchedule({}, tasks.get_running_time() + timeout), attempt,
        std::move(done));
  }

  // The coordinator's service has the type CommandFenceRequest.
  void call_scheduler(const pb::CommandFenceRequest& /*request*/,
                      Callback<pb::CommandFence> done, Duration timeout) {
    call_scheduler(pb::ScenarioFenceRequest(), std::move(done), timeout);
  }

  void send_command(const pb::ScenarioCommand& command,
                    RequestCheck check_awaited,
                    Callback<pb::ScenarioRecord> done,
                    Duration timeout = kRequestTimeout) {
    TaskQueue& tasks = context.twin.get_messenger().get_tasks();
    send_fenced_request<pb::ScenarioRecord>(
        tasks, RetrySchedule({}, tasks.get_running_time() + timeout),
        [this](const auto& message, Duration remaining_time, auto reply) {
          call_scheduler(message, std::move(reply), remaining_time);
        },
        command, std::move(check_awaited), std::move(done));
  }

  ScenarioContext context;
  RunHost host;

  ReplicatedStore store;
  std::optional<Scheduler> scheduler;

 private:
  std::optional<NodeIndex> find_scheduler_node() const {
    const pb::Configuration& configuration = context.twin.get_configuration();
    if (configuration.epoch() == 0) return std::nullopt;
    return find_scheduler(configuration);
  }

  template <typename Request, typename Reply>
  void register_scheduler_service() {
    context.twin.get_messenger().register_service<Request, Reply>(
        [this](Peer, Request& request, Callback<Reply> reply) {
          if (!scheduler) {
            return reply(absl::UnavailableError(
                "the scenario scheduler is moving to another node"));
          }
          if (absl::Status status = scheduler->prepare_request();
              !status.ok()) {
            return reply(std::move(status));
          }
          scheduler->handle_request(request, std::move(reply));
        });
  }

  const Duration forecast_horizon_;
};

ScenarioService::ScenarioService(const ScenarioOptions& options,
                                 TwinService& twin, const Clock& clock,
                                 Storage& storage, Executor& executor)
    : implementation_(std::make_unique<Implementation>(options, twin, clock,
                                                       storage, executor)) {}

ScenarioService::~ScenarioService() = default;

void ScenarioService::tick() { implementation_->tick(); }

void ScenarioService::submit_scenario(pb::ScenarioRequest request,
                                      Callback<pb::ScenarioRecord> done,
                                      std::string_view request_id,
                                      RequestCheck check_awaited,
                                      std::uint64_t attempt) {
  ScenarioContext& context = implementation_->context;
  request.set_submit_time(
      context.twin.get_cluster_time().value_or(context.clock.get_wall_time()));
  // Ids sort by the commit point, which a wrong clock does not affect.
  const Time order_time =
      std::max(context.twin.get_statistics().commit_point, request.fork_time());
  const std::uint64_t number = context.generate_id();
  request.set_id(request_id.empty()
                     ? format_scenario_id(order_time, number)
                     : format_scenario_id(order_time, hash_bytes(request_id, 0),
                                          static_cast<std::uint32_t>(number)));
  request.set_is_repeatable(!request_id.empty());
  apply_request_defaults(*context.definition, context.twin.get_genesis().seed(),
                         request);
  request.set_selected_object_count(request.selected_objects_size());
  const Callback<pb::ScenarioRequest> submit_request =
      [this, &context, attempt, done = std::move(done),
       check_awaited = std::move(check_awaited),
       deadline = context.get_monotonic_time() + kRequestTimeout](
          absl::StatusOr<pb::ScenarioRequest> final_request) {
        if (!final_request.ok()) return done(final_request.status());
        final_request->clear_selected_objects();
        pb::ScenarioCommand command;
        *command.mutable_submit() = *std::move(final_request);
        command.set_attempt(attempt);
        implementation_->send_command(
            command, check_awaited,
            [done](absl::StatusOr<pb::ScenarioRecord> record) {
              // Only a new attempt can succeed.
              if (absl::IsAborted(record.status()))
                return done(absl::UnavailableError(record.status().message()));
              done(std::move(record));
            },
            std::max(deadline - context.get_monotonic_time(), kMillisecond));
      };
  // A separate call, so that a repeated submission has the same fork time.
  if (request.allows_earlier_fork())
    return implementation_->call_scheduler(request, submit_request);
  submit_request(std::move(request));
}

void ScenarioService::reserve_submission(
    std::string_view request_id,
    std::function<void(const absl::StatusOr<pb::ScenarioRecord>&,
                       std::uint64_t attempt)>
        done) {
  if (request_id.empty())
    return done(absl::NotFoundError("request_id is empty"), 0);
  pb::ScenarioCommand command;
  command.set_reserve_number(hash_bytes(request_id, 0));
  command.set_attempt(implementation_->context.generate_id());
  implementation_->call_scheduler(
      command, Callback<pb::ScenarioRecord>(
                   [attempt = command.attempt(), done = std::move(done)](
                       const auto& record) { done(record, attempt); }));
}

void ScenarioService::release_submission(std::string_view request_id,
                                         std::uint64_t attempt) {
  if (request_id.empty()) return;
  pb::ScenarioCommand command;
  command.set_release_number(hash_bytes(request_id, 0));
  command.set_attempt(attempt);
  implementation_->call_scheduler(
      command, Callback<pb::ScenarioRecord>([](const auto& /*record*/) {}));
}

void ScenarioService::read_scenario(const std::string& id,
                                    pb::ScenarioRead::Detail detail,
                                    Callback<pb::ScenarioRecord> done) {
  pb::ScenarioCommand command;
  command.mutable_read()->set_id(id);
  command.mutable_read()->set_detail(detail);
  implementation_->call_scheduler(command, std::move(done));
}

void ScenarioService::cancel_scenario(const std::string& id,
                                      Callback<pb::ScenarioRecord> done,
                                      RequestCheck check_awaited) {
  pb::ScenarioCommand command;
  command.set_cancel_id(id);
  implementation_->send_command(command, std::move(check_awaited),
                                std::move(done));
}

void ScenarioService::list_scenarios(std::uint32_t limit,
                                     const std::string& before_id,
                                     Callback<pb::ScenarioRecords> done) {
  pb::ScenarioListRequest request;
  request.set_limit(limit);
  request.set_before_id(before_id);
  implementation_->call_scheduler(request, std::move(done));
}

void ScenarioService::list_forecasts(std::uint32_t limit,
                                     Callback<pb::ScenarioRecords> done) {
  pb::ScenarioListRequest request;
  request.set_limit(limit);
  request.set_lists_forecasts(true);
  implementation_->call_scheduler(request, std::move(done));
}

void ScenarioService::read_forecast(pb::ScenarioRead::Detail detail,
                                    Callback<pb::ScenarioRecord> done) {
  pb::ScenarioCommand command;
  command.set_read_forecast(detail);
  implementation_->call_scheduler(command, std::move(done));
}

void ScenarioService::register_forecast_function(std::string name,
                                                 ForecastFunction function) {
  implementation_->context.forecast_functions[std::move(name)] =
      std::move(function);
}

void ScenarioService::query_forecast(const pb::ForecastQuery& query,
                                     Callback<pb::ForecastAnswer> done) {
  pb::ForecastQuery request = query;
  if (request.id() == 0) request.set_id(implementation_->context.generate_id());
  Callback<pb::ForecastAnswer> on_answer =
      [this, request, done = std::move(done)](
          absl::StatusOr<pb::ForecastAnswer> answer) mutable {
        if (absl::IsAborted(answer.status()))
          return done(absl::UnavailableError(answer.status().message()));
        if (!answer.ok() || !answer->is_pending())
          return done(std::move(answer));
        request.set_pending_count(request.pending_count() + 1);
        query_forecast(request, done);
      };
  implementation_->call_scheduler(request, std::move(on_answer),
                                  kForecastQueryTimeout);
}

std::optional<pb::ScenarioRecord> ScenarioService::read_local_forecast(
    const std::function<bool(const pb::ScenarioRecord&)>& is_needed) {
  std::optional<Scheduler>& scheduler = implementation_->scheduler;
  if (!scheduler) return std::nullopt;
  absl::StatusOr<pb::ScenarioRecord> record = scheduler->read_forecast(false);
  if (!record.ok() || !is_needed(*record)) return std::nullopt;
  record = scheduler->read_forecast(true);
  if (!record.ok()) return std::nullopt;
  return *std::move(record);
}

ScenarioStatistics ScenarioService::get_statistics() const {
  const std::optional<Scheduler>& scheduler = implementation_->scheduler;
  return {scheduler ? scheduler->count_unfinished_scenarios() : 0,
          implementation_->host.count_active_workers(),
          implementation_->host.count_baselines()};
}

}  // namespace twinwarp
