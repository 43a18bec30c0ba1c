#pragma once

#include <cstddef>

#include "base/time.h"

// The limits that docs/api.md states.
namespace twinwarp {

inline constexpr std::size_t kMaxHeaderBytes = 16 << 10;
inline constexpr std::size_t kMaxBodyBytes = 256 << 10;
inline constexpr std::size_t kMaxIngestBodyBytes = 16 << 20;
inline constexpr std::size_t kMaxPlantFileBytes = 512 << 20;
// The bodies of one RequestClass that are being received or handled.
inline constexpr std::size_t kMaxBufferedBodyBytes = 48 << 20;
inline constexpr std::size_t kMaxReadingsPerRequest = 200'000;
// The readings, refused or not, of all large requests that are being handled.
inline constexpr std::size_t kMaxPendingReadingCount = 400'000;
// The responses of one RequestClass that clients have yet to receive, except
// for streamed ones.
inline constexpr std::size_t kMaxBufferedResponseBytes = 64 << 20;
inline constexpr std::size_t kMaxSourceNameBytes = 128;
inline constexpr int kMaxJsonDepth = 32;
inline constexpr std::size_t kMaxConnectionCount = 2048;
// In addition: those whose TLS handshake has not begun.
inline constexpr std::size_t kMaxWaitingHandshakeCount = 2048;
// For a request's header, including the idle time before it.
inline constexpr Duration kIdleTimeout = 2 * kMinute;
// For a request's body, and for each write of a response.
inline constexpr Duration kTransferTimeout = 30 * kSecond;

}  // namespace twinwarp
