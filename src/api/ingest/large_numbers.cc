#include "api/ingest/large_numbers.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdlib>

#include "formats/parse_number.h"

namespace twinwarp {
namespace {

bool is_integer_spelling(std::string_view integer, double number) {
  std::string digits = fmt::to_string(number);
  digits.resize(digits.find('e'));
  std::erase(digits, '.');
  return digits == integer.substr(0, integer.find_last_not_of('0') + 1) ||
         fmt::format("{:.0f}", number) == integer;
}

std::string replace_number(const std::string& text) {
  static const RE2 kNumber(R"(-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?)");
  if (parse_exact_number<std::int64_t>(text) ||
      parse_exact_number<std::uint64_t>(text) || !RE2::FullMatch(text, kNumber))
    return text;
  if (const double number = std::strtod(text.c_str(), nullptr);
      std::isfinite(number)) {
    if (text.find_first_of(".eE") != std::string::npos) return text;
    if (is_integer_spelling(text, number)) return fmt::to_string(number);
  }
  return fmt::format(R"({{"{}":"{}"}})", kInexactNumberField, text);
}

}  // namespace

std::size_t find_literal_size(std::string_view text) {
  std::size_t size = 1;
  while (size < text.size() && text[size] != '"')
    size += text[size] == '\\' ? 2 : 1;
  return size + 1;
}

std::string replace_large_numbers(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    std::string_view token;
    if (text[0] == '-' || (text[0] >= '0' && text[0] <= '9')) {
      token = text.substr(0, text.find_first_not_of("0123456789+-.eE"));
      result += replace_number(std::string(token));
    } else {
      token = text.substr(0, text[0] == '"' ? find_literal_size(text) : 1);
      result += token;
    }
    text.remove_prefix(token.size());
  }
  return result;
}

}  // namespace twinwarp
