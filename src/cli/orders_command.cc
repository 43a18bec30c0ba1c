#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"
#include "cli/live_input.h"

namespace twinwarp {
namespace {

struct OrdersOptions {
  ClientOptions client;
  std::string orders_path;
  bool prints_json = false;
};

void submit_order_file(const OrdersOptions& options) {
  const nlohmann::json orders = read_orders_file(options.orders_path);
  HttpClient client(options.client);
  const std::string time = format_time(commit_live_input(
      client, "/v1/orders", nlohmann::json{{"orders", orders}}.dump()));
  fmt::print(
      "{}\n",
      options.prints_json
          ? nlohmann::json{{"time", time}, {"order_count", orders.size()}}
                .dump()
          : fmt::format("committed {} orders at {}", orders.size(), time));
}

void print_orders(const OrdersOptions& options) {
  const nlohmann::json response = get_or_throw(
      HttpClient(options.client).request_json("GET", "/v1/orders"));
  if (options.prints_json) return fmt::print("{}\n", response.dump());
  constexpr std::string_view kRow =
      "{:>10}  {:20}  {:12}  {:12}  {:8}  {:12}  {}\n";
  fmt::print(kRow, "sequence", "id", "variant", "color", "status", "source",
             "due");
  for (const nlohmann::json& order : response["orders"]) {
    fmt::print(kRow, order["sequence"].dump(), order.value("id", ""),
               order.value("variant", "-"), order.value("color", "-"),
               order.value("status", ""), order.value("source", ""),
               order.value("due", ""));
    if (order.contains("reason"))
      fmt::print("{:12}{}\n", "", order.value("reason", ""));
  }
  if (response.contains("suppressed_count"))
    fmt::print("ignored repetitions of earlier orders: {}\n",
               response["suppressed_count"].dump());
}

}  // namespace

void add_orders_command(CLI::App& app) {
  const auto options = std::make_shared<OrdersOptions>();
  CLI::App& command =
      *app.add_subcommand("orders", "Send production orders, or list them");
  add_client_options(command, options->client);
  command.add_option(
      "file", options->orders_path,
      "CSV or JSON file of orders; without it, lists the orders");
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.callback([options] {
    options->orders_path.empty() ? print_orders(*options)
                                 : submit_order_file(*options);
  });
}

}  // namespace twinwarp
