#include "client/http_client.h"

#include <fmt/format.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <nlohmann/json.hpp>
#include <utility>

#include "client/async_http_client.h"
#include "client/stream_framing.h"

namespace twinwarp {
namespace {

absl::StatusCode get_status_code(int http_status) {
  switch (http_status) {
    case 401:
      return absl::StatusCode::kUnauthenticated;
    case 403:
      return absl::StatusCode::kPermissionDenied;
    case 404:
      return absl::StatusCode::kNotFound;
    case 409:
      return absl::StatusCode::kFailedPrecondition;
    case 410:
      return absl::StatusCode::kOutOfRange;
    case 429:
      return absl::StatusCode::kResourceExhausted;
    case 500:
      return absl::StatusCode::kInternal;
    default:
      return http_status > 500 ? absl::StatusCode::kUnavailable
                               : absl::StatusCode::kInvalidArgument;
  }
}

// Returns the size of the longest suffix of `text` that begins kEndMarker.
std::size_t find_marker_prefix_size(std::string_view text) {
  std::size_t size = kEndMarker.size();
  while (!text.ends_with(kEndMarker.substr(0, size))) --size;
  return size;
}

}  // namespace

absl::Status convert_to_status(const ClientResponse& response) {
  if (response.status / 100 == 2) return absl::OkStatus();
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  const nlohmann::json::json_pointer pointer("/error/message");
  const std::string message =
      body.contains(pointer) && body[pointer].is_string()
          ? body[pointer].get<std::string>()
          : "the response has no error message";
  return {get_status_code(response.status),
          fmt::format("{} (HTTP {})", message, response.status)};
}

std::string encode_url_query(
    const std::map<std::string, std::string>& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', name,
                         encode_url_component(value));
  }
  return query;
}

std::string encode_url_component(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

class HttpClient::Implementation {
 public:
  explicit Implementation(ClientOptions options)
      : client_(io_context_, std::move(options)) {}

  absl::StatusOr<ClientResponse> send_request(ClientRequest request) {
    absl::StatusOr<ClientResponse> response;
    client_.send_request(std::move(request),
                         [&](auto result) { response = std::move(result); });
    io_context_.restart();
    io_context_.run();
    return response;
  }

 private:
  boost::asio::io_context io_context_{1};
  AsyncHttpClient client_;
};

HttpClient::HttpClient(ClientOptions options)
    : options_(options),
      implementation_(std::make_unique<Implementation>(std::move(options))) {}
HttpClient::HttpClient(HttpClient&&) noexcept = default;
HttpClient& HttpClient::operator=(HttpClient&&) noexcept = default;
HttpClient::~HttpClient() = default;

absl::StatusOr<ClientResponse> HttpClient::send_request(
    std::string_view method, std::string_view target, std::string_view body,
    std::string_view content_type) {
  return implementation_->send_request(
      {.method = std::string(method),
       .target = std::string(target),
       .body = std::string(body),
       .content_type = std::string(content_type)});
}

absl::StatusOr<nlohmann::json> HttpClient::request_json(std::string_view method,
                                                        std::string_view target,
                                                        std::string_view body) {
  TWINWARP_ASSIGN_OR_RETURN(const ClientResponse response,
                            send_request(method, target, body));
  TWINWARP_RETURN_IF_ERROR(convert_to_status(response));
  if (response.body.empty()) return nlohmann::json();
  auto document = nlohmann::json::parse(response.body, nullptr, false);
  if (document.is_discarded()) {
    return absl::InternalError(
        fmt::format("the response to {} {} is not JSON", method, target));
  }
  return document;
}

absl::Status HttpClient::stream_body(
    std::string_view target,
    const std::function<absl::Status(std::string_view piece)>& consume) {
  std::string suffix;
  const auto consume_before_marker = [&](std::string_view piece) {
    const std::string text = std::move(suffix.append(piece));
    const std::size_t size = text.size() - find_marker_prefix_size(text);
    suffix = text.substr(size);
    return consume(std::string_view(text).substr(0, size));
  };
  TWINWARP_ASSIGN_OR_RETURN(
      const ClientResponse response,
      implementation_->send_request(
          {.target = std::string(target),
           .headers = {{"Accept", fmt::format("*/*{}", kEndMarkerParameter)}},
           .consume_body = consume_before_marker}));
  TWINWARP_RETURN_IF_ERROR(convert_to_status(response));
  if (!has_end_marker_parameter(response.content_type)) return consume(suffix);
  if (suffix == kEndMarker) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "the response to GET {} is incomplete: it lacks its end marker", target));
}

}  // namespace twinwarp
