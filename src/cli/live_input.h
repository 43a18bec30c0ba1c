#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/time.h"
#include "client/http_client.h"

namespace twinwarp {

Time get_time_field(const nlohmann::json& response, const char* field);

// Throws unless `status`, of a query about the input that was accepted for
// `time`, is OK.
void check_input_report(const absl::Status& status, Time time);

// Posts changes or orders, and returns their time once it is committed.
Time commit_live_input(HttpClient& client, const std::string& path,
                       const std::string& body);

// Throws if `object` has rejected a change from `first_time` through `time`.
// `causes` completes the message. Does nothing for the name of an area.
void check_change_applied(HttpClient& client, const std::string& object,
                          Time first_time, Time time, std::string_view causes);

// Throws if any object has rejected a part of the inventory for `time`.
void check_inventory_applied(HttpClient& client, Time time);

// Reads a CSV table, a JSON array, or a JSON object with the array "orders".
nlohmann::json read_orders_file(const std::string& path);

}  // namespace twinwarp
