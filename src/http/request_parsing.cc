#include "http/request_parsing.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/url/pct_string_view.hpp>
#include <charconv>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "http/limits.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxQuotedBytes = 80;

// Checks the size of a document before it is built, which takes up to 50 times
// the memory of its text. Copying and printing it recurse.
class JsonSizeChecker : public nlohmann::json::json_sax_t {
 public:
  const absl::Status& get_status() const { return status_; }

  bool null() override { return add_value(); }
  bool boolean(bool /*value*/) override { return add_value(); }
  bool number_integer(number_integer_t /*value*/) override {
    return add_value();
  }
  bool number_unsigned(number_unsigned_t /*value*/) override {
    return add_value();
  }
  bool number_float(number_float_t /*value*/,
                    const string_t& /*text*/) override {
    return add_value();
  }
  bool string(string_t& /*value*/) override { return add_value(); }
  bool binary(binary_t& /*value*/) override { return add_value(); }
  bool key(string_t& /*name*/) override { return true; }
  bool start_object(std::size_t size) override { return start_array(size); }
  bool end_object() override { return end_array(); }
  bool start_array(std::size_t /*size*/) override {
    if (++depth_ > kMaxJsonDepth) status_ = create_depth_error();
    return add_value();
  }
  bool end_array() override {
    --depth_;
    return true;
  }
  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const nlohmann::json::exception& error) override {
    const std::string_view message = error.what();
    // The message starts with an identifier in brackets.
    status_ = absl::InvalidArgumentError(
        fmt::format("body is not valid JSON: {:.300}",
                    message.substr(message.find(']') + 2)));
    return false;
  }

 private:
  bool add_value() {
    if (++value_count_ > kMaxJsonValueCount) {
      status_ = absl::InvalidArgumentError(fmt::format(
          "body exceeds the limit of {} JSON values", kMaxJsonValueCount));
    }
    return status_.ok();
  }

  int depth_ = 0;
  std::size_t value_count_ = 0;
  absl::Status status_;
};

// Requires: `text` has only valid percent escapes.
std::string decode_query_text(const std::string& text) {
  return boost::urls::pct_string_view(text).decode(
      boost::urls::encoding_opts(/*space_as_plus=*/true));
}

}  // namespace

std::string quote_text(std::string_view text) {
  std::string quoted = serialize_json(text.substr(0, kMaxQuotedBytes));
  if (text.size() > kMaxQuotedBytes) {
    quoted += fmt::format("... ({} bytes)", text.size());
  }
  return quoted;
}

absl::Status create_depth_error() {
  return absl::InvalidArgumentError(fmt::format(
      "body is nested deeper than the limit of {} levels", kMaxJsonDepth));
}

absl::Status parse_target(std::string_view target, HttpRequest& request) {
  if (!boost::urls::make_pct_string_view(target)) {
    return absl::InvalidArgumentError(fmt::format(
        "URL {} has an invalid percent escape", quote_text(target)));
  }
  request.path = target.substr(0, target.find('?'));
  if (request.path.size() == target.size()) return absl::OkStatus();
  const std::string query(target.substr(request.path.size() + 1));
  for (const auto field : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(field, absl::MaxSplits('=', 1));
    const std::string name = decode_query_text(parts.first);
    if (!request.query.emplace(name, decode_query_text(parts.second)).second) {
      return absl::InvalidArgumentError(
          fmt::format("query parameter {} is repeated", quote_text(name)));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<nlohmann::json> parse_json_object(std::string_view body) {
  JsonSizeChecker checker;
  if (!nlohmann::json::sax_parse(body, &checker)) return checker.get_status();
  auto document = nlohmann::json::parse(body);
  if (document.is_object()) return document;
  return absl::InvalidArgumentError(
      fmt::format("body={} must be a JSON object", quote_text(body)));
}

absl::Status check_known_fields(
    const nlohmann::json& object,
    std::initializer_list<std::string_view> known_fields) {
  for (const auto& field : object.items()) {
    if (std::find(known_fields.begin(), known_fields.end(), field.key()) ==
        known_fields.end()) {
      return absl::InvalidArgumentError(
          fmt::format("unknown field {}; expected one of: {}",
                      quote_text(field.key()), fmt::join(known_fields, ", ")));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Time> parse_json_time(const nlohmann::json& value,
                                     std::string_view field) {
  return add_field_name(
      parse_time(value.is_string() ? value.get<std::string>() : value.dump()),
      field);
}

absl::StatusOr<std::optional<Time>> parse_time_parameter(
    const HttpRequest& request, std::string_view name) {
  const auto parameter = request.find_query(name);
  if (!parameter) return std::nullopt;
  // An offset such as "+01:00" that was not percent-encoded has lost its sign.
  std::string text(*parameter);
  constexpr std::size_t kOffsetSize = 6;
  if (text.size() > kOffsetSize && text[text.size() - kOffsetSize] == ' ') {
    text[text.size() - kOffsetSize] = '+';
  }
  return add_field_name(parse_time(text), name);
}

absl::StatusOr<std::optional<Duration>> parse_duration_parameter(
    const HttpRequest& request, std::string_view name) {
  const auto text = request.find_query(name);
  if (!text) return std::nullopt;
  return add_field_name(parse_duration(*text), name);
}

absl::StatusOr<std::optional<std::uint64_t>> parse_integer_parameter(
    const HttpRequest& request, std::string_view name, std::uint64_t minimum,
    std::uint64_t maximum) {
  const auto text = request.find_query(name);
  if (!text) return std::nullopt;
  std::uint64_t value = 0;
  const char* const end = text->data() + text->size();
  const auto parsed = std::from_chars(text->data(), end, value);
  if (parsed.ec != std::errc() || parsed.ptr != end || value < minimum ||
      value > maximum) {
    return absl::InvalidArgumentError(
        fmt::format("{}={} must be an integer from {} to {}", name,
                    quote_text(*text), minimum, maximum));
  }
  return value;
}

absl::StatusOr<bool> parse_boolean_parameter(const HttpRequest& request,
                                             std::string_view name,
                                             bool default_value) {
  const auto text = request.find_query(name);
  if (!text) return default_value;
  if (*text == "true" || *text == "false") return *text == "true";
  return absl::InvalidArgumentError(
      fmt::format("{}={} must be true or false", name, quote_text(*text)));
}

// A coding with a quality value counts as absent, which is always allowed.
bool accepts_zstd(const HttpRequest& request) {
  const std::string codings(
      request.find_header("accept-encoding").value_or(""));
  const std::vector<std::string> names = absl::StrSplit(codings, ',');
  return std::ranges::any_of(names, [](const std::string& name) {
    return absl::StripAsciiWhitespace(name) == "zstd";
  });
}

}  // namespace twinwarp
