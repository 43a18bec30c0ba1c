#include "node/json_log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/time.h"

namespace twinwarp {
namespace {

class JsonFormatter : public spdlog::formatter {
 public:
  explicit JsonFormatter(NodeIndex node) : node_(node) {}

  void format(const spdlog::details::log_msg& record,
              spdlog::memory_buf_t& output) override {
    const nlohmann::ordered_json line = {
        {"time",
         format_time(
             std::chrono::nanoseconds(record.time.time_since_epoch()).count())},
        {"level", spdlog::level::to_string_view(record.level).data()},
        {"node", node_},
        {"message", std::string(record.payload.begin(), record.payload.end())}};
    output.append(
        line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) +
        "\n");
  }

  std::unique_ptr<formatter> clone() const override {
    return std::make_unique<JsonFormatter>(node_);
  }

 private:
  NodeIndex node_;
};

}  // namespace

void start_json_log(NodeIndex node) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "node", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  spdlog::set_formatter(std::make_unique<JsonFormatter>(node));
  spdlog::cfg::load_env_levels();
}

}  // namespace twinwarp
