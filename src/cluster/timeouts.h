#pragma once

#include "base/retry_policy.h"
#include "base/time.h"

// The timeouts of the protocol that must agree with each other. None affects
// safety. Those that scale with settings.failure_timeout are in NodeContext.
namespace twinwarp {

// The longest that a client's request may remain undecided. It leaves room for
// the response within the 3 s that the API promises.
inline constexpr Duration kRequestTimeout = 2800 * kMillisecond;
// Status must answer promptly in exactly the situations that it explains.
inline constexpr Duration kStatusTimeout = 1500 * kMillisecond;
// How often a blocked coordinator attempts another epoch.
inline constexpr Duration kBlockedRetryInterval = kSecond;
// The silence that evicts a node, with the default failure_timeout.
inline constexpr Duration kEvictionTimeout = kSecond;
// What each of many concurrent probes adds to the others, on a new connection.
inline constexpr Duration kProbeDuration = 2 * kMillisecond;
// A demoted node regains its primary roles after this time without silence.
inline constexpr Duration kDemotionDuration = kMinute;
// How long a report of saturation holds. The load dips while commit stalls.
inline constexpr Duration kSaturationWindow = 5 * kSecond;
// A silent replica or a slow disk is reported sooner, by other means.
inline constexpr Duration kAppendTimeout = 5 * kSecond;
// Nodes that are cut off together still reach each other, so a long absence of
// directives also counts as a lost connection.
inline constexpr Duration kDirectiveTimeout = 5 * kSecond;
// Bounds a control node's load while all nodes ask to join.
inline constexpr Duration kJoinIntervalPerNode = 5 * kMillisecond;
// Four TLS handshakes on a slow core. With a shorter timeout, nodes would close
// the connections that wait for theirs, and queue new ones.
inline constexpr Duration kSilentLinkTimeoutPerNode = 12 * kMillisecond;
// One call of a recovery, which is then repeated.
inline constexpr Duration kRecoveryCallTimeout = 10 * kSecond;
// Failures end a recovery much sooner; this catches what no node reports. It
// doubles each time, because copying large tails may take any time.
inline constexpr Duration kRecoveryTimeout = 30 * kSecond;

// The cluster's clock needs two samples of a control node's clock within their
// lifetime, however long failure_timeout is.
inline constexpr Duration kMaxHeartbeatInterval = 200 * kMillisecond;
inline constexpr Duration kClockSampleLifetime = 2 * kSecond;

// The longest that a client is expected to wait before it repeats a request
// that the cluster could not decide. It does not count against a source's hold.
inline constexpr Duration kClientRetryDuration = 3 * kSecond;

// A router retries a request at least twice in this time, for which the commit
// point keeps its lag after a short interruption.
inline constexpr Duration kShortPacingDuration = 200 * kMillisecond;

static_assert(kBlockedRetryInterval < kStatusTimeout &&
              kStatusTimeout < kRequestTimeout);
static_assert(4 * kMaxHeartbeatInterval < kClockSampleLifetime);
static_assert(kRequestTimeout < kAppendTimeout);
static_assert(2 * kRecoveryCallTimeout < kRecoveryTimeout);
static_assert(2 * RetryPolicy().max_delay < kShortPacingDuration);

// A time that is older than any timeout.
inline constexpr Time kInfinitePast = kMinTime / 2;

}  // namespace twinwarp
