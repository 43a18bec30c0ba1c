#include "formats/line_protocol/line_protocol.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "formats/parse_number.h"

namespace twinwarp {
namespace {

// How far a line may extend past its first line break, inside quoted strings.
// The limit keeps the time for a body of unclosed strings linear.
constexpr std::size_t kMaxContinuationBytes = 256;
constexpr std::size_t kMaxLineBytes = 1 << 20;

class LineParser {
 public:
  explicit LineParser(std::string_view text) : rest_(text) {}

  absl::StatusOr<InfluxPoint> parse_point() {
    InfluxPoint point{
        .series = {.measurement = read_token(/*ends_at_equals_sign=*/false)}};
    if (point.series.measurement.empty()) return create_error("a measurement");
    while (skip_character(',')) {
      std::string key = read_token(/*ends_at_equals_sign=*/true);
      if (key.empty() || !skip_character('=')) {
        return create_error("a tag such as key=value");
      }
      point.series.tags.emplace_back(std::move(key),
                                     read_token(/*ends_at_equals_sign=*/true));
    }
    std::ranges::sort(point.series.tags);
    if (!skip_spaces()) return create_error("a space and fields");
    TWINWARP_RETURN_IF_ERROR(parse_fields(point));
    if (skip_spaces() && !is_at_line_end()) {
      const std::string_view text =
          rest_.substr(0, rest_.find_first_of(" \r\n"));
      point.timestamp = parse_exact_number<std::int64_t>(text);
      if (!point.timestamp) return create_error("an integer timestamp");
      rest_.remove_prefix(text.size());
      skip_spaces();
    }
    if (!is_at_line_end()) return create_error("the end of the line");
    return point;
  }

  const char* get_position() const { return rest_.data(); }

 private:
  absl::Status parse_fields(InfluxPoint& point) {
    do {
      std::string key = read_token(/*ends_at_equals_sign=*/true);
      if (key.empty() || !skip_character('=')) {
        return create_error("a field such as key=1.5");
      }
      const bool is_string = skip_character('"');
      TWINWARP_ASSIGN_OR_RETURN(
          std::string text, is_string
                                ? read_string()
                                : read_token(/*ends_at_equals_sign=*/false));
      point.fields.push_back({std::move(key), std::move(text), is_string});
    } while (skip_character(','));
    return absl::OkStatus();
  }

  // Reads up to a comma, a space or, if `ends_at_equals_sign`, an equals sign
  // that no backslash escapes.
  std::string read_token(bool ends_at_equals_sign) {
    const auto is_delimiter = [=](char character) {
      return character == ',' || character == ' ' ||
             (character == '=' && ends_at_equals_sign);
    };
    std::string token;
    while (true) {
      const auto end = std::ranges::find_if(rest_, [&](char character) {
        return is_delimiter(character) || character == '\\' ||
               character == '\n' || character == '\r';
      });
      token.append(rest_.data(), end - rest_.begin());
      rest_.remove_prefix(end - rest_.begin());
      if (!rest_.starts_with('\\')) return token;
      if (rest_.size() > 1 && is_delimiter(rest_[1])) rest_.remove_prefix(1);
      token += rest_[0];
      rest_.remove_prefix(1);
    }
  }

  absl::StatusOr<std::string> read_string() {
    std::string text;
    for (std::size_t index = 0; index < rest_.size(); ++index) {
      if (rest_[index] == '"') {
        rest_.remove_prefix(index + 1);
        return text;
      }
      const std::string_view pair = rest_.substr(index, 2);
      if (pair == R"(\")" || pair == R"(\\)") ++index;
      text += rest_[index];
    }
    return create_error("a closing quotation mark");
  }

  bool is_at_line_end() const {
    return rest_.empty() || rest_[0] == '\n' || rest_[0] == '\r';
  }

  bool skip_character(char character) {
    if (!rest_.starts_with(character)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  bool skip_spaces() {
    const std::size_t count =
        std::min(rest_.find_first_not_of(' '), rest_.size());
    rest_.remove_prefix(count);
    return count > 0;
  }

  absl::Status create_error(std::string_view expected) const {
    return absl::InvalidArgumentError(
        fmt::format("expected {} at \"{:.60}\"", expected,
                    rest_.substr(0, rest_.find_first_of("\r\n"))));
  }

  std::string_view rest_;
};

// Returns the size of `text` through its first line break.
std::size_t find_line_size(std::string_view text) {
  return std::min(text.find('\n'), text.size() - 1) + 1;
}

}  // namespace

absl::StatusOr<std::optional<InfluxPoint>> consume_point(
    std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r"), text.size()));
  const std::string_view start = text;
  const std::size_t line_size = find_line_size(start);
  text.remove_prefix(line_size);
  if (start.empty() || start[0] == '\n' || start[0] == '#') return std::nullopt;
  if (line_size > kMaxLineBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "the line has {} bytes; the limit is {}", line_size, kMaxLineBytes));
  }
  LineParser parser(start.substr(0, line_size + kMaxContinuationBytes));
  TWINWARP_ASSIGN_OR_RETURN(InfluxPoint point, parser.parse_point());
  const std::string_view rest =
      start.substr(parser.get_position() - start.data());
  if (!rest.empty() && rest != "\r" && !rest.starts_with('\n') &&
      !rest.starts_with("\r\n")) {
    return absl::InvalidArgumentError(
        "expected a line feed at the end of the line");
  }
  text = rest.substr(find_line_size(rest));
  return point;
}

}  // namespace twinwarp
