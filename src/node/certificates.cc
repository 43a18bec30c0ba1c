#include "node/certificates.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/address.hpp>
#include <ctime>
#include <memory>

#include "node/secrets.h"

namespace twinwarp {
namespace {

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};
using Buffer = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Extension = std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>>;
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using Store = std::unique_ptr<X509_STORE, Deleter<X509_STORE_free>>;
using StoreContext =
    std::unique_ptr<X509_STORE_CTX, Deleter<X509_STORE_CTX_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

// Validity starts in the past, so that a machine with a wrong clock connects.
constexpr int kBackdatedDays = 365;
constexpr int kValidDays = 3650;
constexpr std::string_view kAuthorityNamePrefix = "twinwarp authority ";

absl::Status get_openssl_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return absl::InvalidArgumentError(
      fmt::format("cannot {}: {}", operation,
                  reason != nullptr ? reason : "unknown cause"));
}

Buffer open_buffer(const std::string& text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

Certificate parse_certificate(const std::string& text) {
  return Certificate(
      PEM_read_bio_X509(open_buffer(text).get(), nullptr, nullptr, nullptr));
}

Key parse_private_key(const std::string& text) {
  return Key(PEM_read_bio_PrivateKey(open_buffer(text).get(), nullptr, nullptr,
                                     nullptr));
}

std::string get_contents(const Buffer& buffer) {
  BUF_MEM* memory = nullptr;
  BIO_get_mem_ptr(buffer.get(), &memory);
  return {memory->data, memory->length};
}

bool is_ip_address(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error;
}

// Sets a new serial number and validity period, and returns the signed PEM
// text.
absl::StatusOr<std::string> sign_certificate(X509* certificate,
                                             EVP_PKEY* issuer_key) {
  const Buffer text(BIO_new(BIO_s_mem()));
  if (!ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                               generate_random_id()) ||
      !X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0,
                        nullptr) ||
      !X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0,
                        nullptr) ||
      // The key's default digest is SHA-256, or none for Ed25519.
      !X509_sign(certificate, issuer_key, nullptr) ||
      !PEM_write_bio_X509(text.get(), certificate)) {
    return get_openssl_error("sign a certificate");
  }
  return get_contents(text);
}

absl::Status check_authority_key(const CertifiedKey& authority) {
  if (has_matching_key(authority)) return absl::OkStatus();
  return get_openssl_error("load the authority's certificate and key");
}

// Self-signed if `issuer` and `issuer_key` are null.
absl::StatusOr<CertifiedKey> create_certified_key(const std::string& name,
                                                  Extensions extensions,
                                                  X509* issuer,
                                                  EVP_PKEY* issuer_key) {
  const Key key(EVP_EC_gen("P-256"));
  const Certificate owner(X509_new());
  X509* const certificate = owner.get();
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  bool is_ok =
      key && X509_set_version(certificate, X509_VERSION_3) &&
      X509_NAME_add_entry_by_txt(
          X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
          reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
      X509_set_pubkey(certificate, key.get());

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  // A supplied authority may have no key identifier.
  if (issuer == certificate || X509_get0_subject_key_id(issuer) != nullptr) {
    extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  }
  for (const auto& [identifier, value] : extensions) {
    const Extension extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    is_ok =
        is_ok && extension && X509_add_ext(certificate, extension.get(), -1);
  }

  const Buffer key_text(BIO_new(BIO_s_mem()));
  if (!is_ok || !PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr,
                                          nullptr, 0, nullptr, nullptr)) {
    return get_openssl_error("create the certificate of " + name);
  }
  TWINWARP_ASSIGN_OR_RETURN(std::string certificate_text,
                            sign_certificate(certificate, issuer_key));
  return CertifiedKey{std::move(certificate_text), get_contents(key_text)};
}

// A node is both a server and a client of its peers, and OpenSSL applies each
// purpose to the whole chain.
absl::Status verify_node_certificate(X509* certificate, X509* authority) {
  for (const auto& [purpose, role] :
       {std::pair{X509_PURPOSE_SSL_SERVER, "server"},
        {X509_PURPOSE_SSL_CLIENT, "client"}}) {
    const Store store(X509_STORE_new());
    const StoreContext context(X509_STORE_CTX_new());
    if (!X509_STORE_add_cert(store.get(), authority) ||
        !X509_STORE_CTX_init(context.get(), store.get(), certificate,
                             nullptr) ||
        !X509_STORE_CTX_set_purpose(context.get(), purpose)) {
      return get_openssl_error("verify a certificate");
    }
    // The authority may be an intermediate one.
    X509_STORE_CTX_set_flags(context.get(), X509_V_FLAG_PARTIAL_CHAIN);
    if (X509_verify_cert(context.get()) == 1) continue;
    return absl::InvalidArgumentError(
        fmt::format("the authority in ca.pem cannot certify a node as a TLS "
                    "{}: {}; it must be a CA that allows serverAuth and "
                    "clientAuth for the nodes' hosts",
                    role,
                    X509_verify_cert_error_string(
                        X509_STORE_CTX_get_error(context.get()))));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<CertifiedKey> create_authority() {
  return create_certified_key(
      fmt::format("{}{:016x}", kAuthorityNamePrefix, generate_random_id()),
      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
       {NID_key_usage, "critical,keyCertSign"}},
      nullptr, nullptr);
}

absl::StatusOr<std::string> renew_authority(const CertifiedKey& authority) {
  TWINWARP_RETURN_IF_ERROR(check_authority_key(authority));
  const Certificate certificate = parse_certificate(authority.certificate);
  std::array<char, 64> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()),
                            NID_commonName, name.data(), name.size());
  if (!std::string_view(name.data()).starts_with(kAuthorityNamePrefix) ||
      X509_self_signed(certificate.get(), 1) != 1) {
    return authority.certificate;
  }
  return sign_certificate(certificate.get(),
                          parse_private_key(authority.private_key).get());
}

absl::StatusOr<CertifiedKey> issue_certificate(
    const CertifiedKey& authority, const std::string& name,
    const std::vector<std::string>& hosts) {
  TWINWARP_RETURN_IF_ERROR(check_authority_key(authority));
  const Certificate issuer = parse_certificate(authority.certificate);
  const Key issuer_key = parse_private_key(authority.private_key);
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) {
    names.push_back((is_ip_address(host) ? "IP:" : "DNS:") + host);
  }
  TWINWARP_ASSIGN_OR_RETURN(
      CertifiedKey key,
      create_certified_key(
          name,
          {{NID_basic_constraints, "critical,CA:FALSE"},
           {NID_key_usage, "critical,digitalSignature"},
           {NID_ext_key_usage, "serverAuth,clientAuth"},
           {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}},
          issuer.get(), issuer_key.get()));
  TWINWARP_RETURN_IF_ERROR(verify_node_certificate(
      parse_certificate(key.certificate).get(), issuer.get()));
  return key;
}

bool is_certificate_valid_for(const std::string& certificate,
                              const std::string& authority_certificate,
                              const std::string& host) {
  const Certificate parsed = parse_certificate(certificate);
  const Certificate authority = parse_certificate(authority_certificate);
  return parsed && authority &&
         verify_node_certificate(parsed.get(), authority.get()).ok() &&
         (is_ip_address(host) ? X509_check_ip_asc(parsed.get(), host.c_str(), 0)
                              : X509_check_host(parsed.get(), host.c_str(), 0,
                                                0, nullptr)) == 1;
}

bool has_matching_key(const CertifiedKey& key) {
  const Certificate certificate = parse_certificate(key.certificate);
  const Key private_key = parse_private_key(key.private_key);
  return certificate && private_key &&
         X509_check_private_key(certificate.get(), private_key.get()) == 1;
}

absl::StatusOr<std::string> get_public_key(const std::string& certificate) {
  const Certificate parsed = parse_certificate(certificate);
  if (!parsed) return get_openssl_error("read the certificate");
  const ASN1_BIT_STRING* const bits = X509_get0_pubkey_bitstr(parsed.get());
  const unsigned char* const data = ASN1_STRING_get0_data(bits);
  return std::string(data, data + ASN1_STRING_length(bits));
}

absl::StatusOr<Time> get_expiry_time(const std::string& certificate) {
  const Certificate parsed = parse_certificate(certificate);
  std::tm fields{};
  if (!parsed || !ASN1_TIME_to_tm(X509_get0_notAfter(parsed.get()), &fields)) {
    return get_openssl_error("read the certificate");
  }
  return std::clamp<Time>(timegm(&fields), 0, kMaxTime / kSecond) * kSecond;
}

}  // namespace twinwarp
