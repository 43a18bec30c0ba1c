#pragma once

#include "api/api_context.h"

// The rules that keep a node that was paused, cut off or down from acting on
// the past.
namespace twinwarp {

// The client of an older request may have repeated it on another node.
inline constexpr Duration kMaxRequestAge = 1500 * kMillisecond;

// Fails with kUnavailable if `age`, for which a request may have waited in a
// suspended node, exceeds kMaxRequestAge.
absl::Status check_request_age(const TwinService& service, Duration age);

// Calls the handler of `route`, and is used like one.
// - It lets the AccessService confirm the token and write the audit entry.
// - It confirms the node's plant and settings as Route::confirmation says.
// - It refuses a modifying request that is too old or whose connection is
//   closed, and sets RequestControl::check_awaited to repeat that check.
absl::Status handle_guarded_request(ApiContext& context, const Route& route,
                                    HttpRequest& request,
                                    const Responder& responder);

}  // namespace twinwarp
