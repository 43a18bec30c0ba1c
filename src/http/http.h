#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "flow/request_control.h"

// Requests and responses as route handlers see them.
namespace twinwarp {

struct HttpRequest {
  using Fields = std::map<std::string, std::string, std::less<>>;

  std::optional<std::string_view> find_query(std::string_view name) const;
  // `name` is in lower case.
  std::optional<std::string_view> find_header(std::string_view name) const;

  std::string method;
  // As sent, without the query string.
  std::string path;
  // The percent-decoded value of the placeholder in the route's pattern.
  std::string path_parameter;
  // Percent-decoded.
  Fields query;
  Fields headers;
  // As sent: a Content-Encoding is left to the handler.
  std::string body;
  // When the headers had arrived. The body may have taken much longer.
  std::chrono::steady_clock::time_point header_time =
      std::chrono::steady_clock::now();
  // Whether the client has closed the connection.
  std::function<bool()> is_cancelled = [] { return false; };
  // Set by check_token. Null on a public route or a cluster without tokens.
  SharedToken token;
};

// Produces the next chunk of a streamed body, and is called again only after
// that chunk has been written. An empty chunk ends the body. After an error the
// connection closes without the final chunk, which HTTP clients report, and
// without the end marker of client/stream_framing.h.
using ChunkSource = std::function<void(Callback<std::string> done)>;

inline constexpr char kEventStreamType[] = "text/event-stream";

struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  // With a chunk_source, the first chunk.
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;
  ChunkSource chunk_source;
};

// Replaces bytes that are not UTF-8, which error messages may quote.
std::string serialize_json(const nlohmann::json& value);

HttpResponse create_json_response(const nlohmann::json& body, int status = 200);

// Collects the entries of a long JSON array as text, which takes a fraction of
// the memory of their trees.
class JsonListWriter {
 public:
  void append_entry(const nlohmann::json& entry);
  std::size_t get_entry_count() const { return entry_count_; }
  std::size_t get_size_bytes() const { return text_.size(); }

  // Returns `fields` with the array as `name`. Requires: `fields` has no "[]".
  HttpResponse create_response(const char* name, nlohmann::json fields) &&;

 private:
  std::string text_;
  std::size_t entry_count_ = 0;
};

// Returns {"error": {"code", "message"}}.
HttpResponse create_error_response(int status, std::string_view code,
                                   std::string_view message);

// kInvalidArgument: 400 invalid        kNotFound: 404 not_found
// kFailedPrecondition: 409 not_committed   kAlreadyExists: 409 conflict
// kOutOfRange: 410 expired             kResourceExhausted: 429 limit_exceeded
// kPermissionDenied: 403 forbidden     kInternal, kDataLoss: 500 internal
// others: 503 unavailable
HttpResponse create_error_response(const absl::Status& error);

// Answers one request, on the protocol thread. Copyable; the first response
// counts. If the last copy is destroyed without one, the answer is 503.
class Responder {
 public:
  explicit Responder(std::function<void(HttpResponse)> deliver,
                     RequestControl client = {});

  // For HistoryQuery::client.
  const std::shared_ptr<RequestControl>& get_client() const;

  void send_response(HttpResponse response) const;
  void send_json(const nlohmann::json& body, int status = 200) const;
  void send_error(const absl::Status& error) const;

  // Returns a responder that passes the status of its response to `listener`,
  // and then the response to this one.
  Responder add_status_listener(std::function<void(int)> listener) const;

  // Returns a callback that sends an error as the response and passes a result
  // to `on_success`.
  template <typename Result, typename Function>
  Callback<Result> on_result(Function on_success) const {
    return [responder = *this, on_success = std::move(on_success)](
               absl::StatusOr<Result> result) mutable {
      if (!result.ok()) return responder.send_error(result.status());
      on_success(*std::move(result));
    };
  }

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace twinwarp
