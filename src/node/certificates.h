#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace twinwarp {

// An X.509 certificate and its P-256 key, as PEM text.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

absl::StatusOr<CertifiedKey> create_authority();

// Returns the authority's certificate with a new validity period. Its name and
// key stay, so the old and the new certificate verify the same certificates. An
// authority that create_authority did not create is returned unchanged.
absl::StatusOr<std::string> renew_authority(const CertifiedKey& authority);

// Returns a client and server certificate for `hosts`: names or IP addresses.
absl::StatusOr<CertifiedKey> issue_certificate(
    const CertifiedKey& authority, const std::string& name,
    const std::vector<std::string>& hosts);

// Whether a client that trusts `authority_certificate` and connects to `host`
// accepts `certificate` at the current time.
bool is_certificate_valid_for(const std::string& certificate,
                              const std::string& authority_certificate,
                              const std::string& host);

bool has_matching_key(const CertifiedKey& key);

// Returns the bits of the certificate's public key, which a renewal keeps.
absl::StatusOr<std::string> get_public_key(const std::string& certificate);

// Returns the end of the validity period, limited to the range of Time.
absl::StatusOr<Time> get_expiry_time(const std::string& certificate);

}  // namespace twinwarp
