#include "node/secrets.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>

#include "base/check.h"

namespace twinwarp {

std::uint64_t generate_random_id() {
  std::uint64_t id = 0;
  while (id == 0) {
    TWINWARP_CHECK(
        RAND_bytes(reinterpret_cast<unsigned char*>(&id), sizeof(id)) == 1);
  }
  return id;
}

std::string generate_token() {
  std::array<unsigned char, 32> bytes{};
  TWINWARP_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string compute_sha256(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace twinwarp
