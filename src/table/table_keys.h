#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"
#include "storage/storage_key.h"

// The keys of the voters' table. The tokens are first, so that a restarted
// voter repairs them first.
namespace twinwarp {

inline constexpr std::uint32_t kFirstFormatWithTable = 5;

// Followed by the 64 hexadecimal digits of the token's SHA-256.
inline constexpr char kTokenRowPrefix = 'a';
inline constexpr std::uint32_t kGrantedTokenVersion = 1;
inline constexpr std::uint32_t kRevokedTokenVersion = 2;

// Followed by a unique ID. The value has the SHA-256 of each token that one
// request intends to revoke, and is empty in the next version if it has not.
inline constexpr char kRevocationIntentPrefix = 'b';

// Followed by the time, the node's incarnation and a counter.
inline constexpr char kAuditRowPrefix = 'e';

// Exceeds every key.
inline constexpr const char* kTableEnd = "\xff";

// Precedes the keys of the audit entries from `time` on, and follows the
// others.
inline std::string get_first_audit_key(Time time) {
  return encode_key(kAuditRowPrefix,
                    {static_cast<std::uint64_t>(time < 0 ? 0 : time)});
}

}  // namespace twinwarp
