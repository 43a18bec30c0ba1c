#include "http/http.h"

#include <nlohmann/json.hpp>

#include "flow/overload_error.h"

namespace twinwarp {
namespace {

std::optional<std::string_view> find_field(const HttpRequest::Fields& fields,
                                           std::string_view name) {
  const auto found = fields.find(name);
  if (found == fields.end()) return std::nullopt;
  return found->second;
}

std::pair<int, std::string_view> get_http_error(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
      return {400, "invalid"};
    case absl::StatusCode::kPermissionDenied:
      return {403, "forbidden"};
    case absl::StatusCode::kNotFound:
      return {404, "not_found"};
    case absl::StatusCode::kFailedPrecondition:
      return {409, "not_committed"};
    case absl::StatusCode::kAlreadyExists:
      return {409, "conflict"};
    case absl::StatusCode::kOutOfRange:
      return {410, "expired"};
    case absl::StatusCode::kResourceExhausted:
      return {429, "limit_exceeded"};
    case absl::StatusCode::kInternal:
    case absl::StatusCode::kDataLoss:
      return {500, "internal"};
    default:
      return {503, "unavailable"};
  }
}

}  // namespace

std::optional<std::string_view> HttpRequest::find_query(
    std::string_view name) const {
  return find_field(query, name);
}

std::optional<std::string_view> HttpRequest::find_header(
    std::string_view name) const {
  return find_field(headers, name);
}

std::string serialize_json(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

HttpResponse create_json_response(const nlohmann::json& body, int status) {
  return {.status = status, .body = serialize_json(body) + '\n'};
}

void JsonListWriter::append_entry(const nlohmann::json& entry) {
  if (entry_count_++ > 0) text_ += ',';
  text_ += serialize_json(entry);
}

HttpResponse JsonListWriter::create_response(const char* name,
                                             nlohmann::json fields) && {
  fields[name] = nlohmann::json::array();
  HttpResponse response = create_json_response(fields);
  const std::size_t offset = response.body.find("[]") + 1;
  text_.insert(0, response.body, 0, offset).append(response.body, offset);
  response.body = std::move(text_);
  return response;
}

HttpResponse create_error_response(int status, std::string_view code,
                                   std::string_view message) {
  return create_json_response(
      {{"error", {{"code", code}, {"message", message}}}}, status);
}

HttpResponse create_error_response(const absl::Status& error) {
  const auto [status, code] = get_http_error(error.code());
  HttpResponse response =
      create_error_response(status, code, std::string(error.message()));
  if (is_overload_error(error)) {
    response.headers.emplace_back(
        "Retry-After", std::to_string(kOverloadRetryDelay / kSecond));
  }
  return response;
}

struct Responder::State {
  ~State() {
    if (!deliver) return;
    deliver(create_error_response(absl::UnavailableError(
        "the node restarted before the outcome was known")));
  }

  std::function<void(HttpResponse)> deliver;
  std::shared_ptr<RequestControl> client;
};

Responder::Responder(std::function<void(HttpResponse)> deliver,
                     RequestControl client)
    : state_(std::make_shared<State>()) {
  state_->deliver = std::move(deliver);
  state_->client = std::make_shared<RequestControl>(std::move(client));
}

Responder Responder::add_status_listener(
    std::function<void(int)> listener) const {
  return Responder(
      [responder = *this,
       listener = std::move(listener)](HttpResponse response) {
        listener(response.status);
        responder.send_response(std::move(response));
      },
      *get_client());
}

const std::shared_ptr<RequestControl>& Responder::get_client() const {
  return state_->client;
}

void Responder::send_response(HttpResponse response) const {
  if (const auto deliver = std::exchange(state_->deliver, nullptr)) {
    deliver(std::move(response));
  }
}

void Responder::send_json(const nlohmann::json& body, int status) const {
  send_response(create_json_response(body, status));
}

void Responder::send_error(const absl::Status& error) const {
  send_response(create_error_response(error));
}

}  // namespace twinwarp
