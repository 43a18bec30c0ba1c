#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace twinwarp {

// An X.509 certificate and its P-256 key, as PEM text.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

absl::StatusOr<CertifiedKey> create_authority();

// Returns a client and server certificate for `hosts`: names or IP addresses.
absl::StatusOr<CertifiedKey> issue_certificate(
    const CertifiedKey& authority, const std::string& name,
    const std::vector<std::string>& hosts);

bool is_certificate_valid_for(const std::string& certificate,
                              const std::string& host);

}  // namespace twinwarp
