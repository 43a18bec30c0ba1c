#include "formats/quality.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "formats/parse_number.h"
#include "formats/series/field_names.h"

namespace twinwarp {
namespace {

using Convention = QualityCodes::Convention;

constexpr auto kGoodNames = std::to_array<std::string_view>(
    {"true", "ok", "valid", "gut", "online", "connected"});
// "NOK" is missing because it more often describes a part than a measurement.
constexpr auto kBadNames =
    std::to_array<std::string_view>({"false", "invalid", "schlecht", "offline",
                                     "disconnected", "error", "unavailable"});
constexpr auto kBadPrefixes = std::to_array<std::string_view>(
    {"bad", "uncertain", "stale", "questionable", "doubtful"});

// The two highest bits of an OPC UA status are 0 if it is good.
constexpr std::uint32_t kOpcUaSeverityMask = 0xC0000000;
constexpr std::uint32_t kOpcUaBadCode = 0x80000000;
// The low 16 bits of an OPC UA status are 0 unless this bit is set.
constexpr std::uint32_t kOpcUaInfoFlag = 0x400;
constexpr std::uint32_t kSparkplugStaleCode = 500;

// Accepts a decimal point or comma, an exponent and full-width digits.
std::optional<double> parse_decimal_code(std::string_view text) {
  if (const auto number = parse_exact_number<double>(text)) return number;
  return parse_exact_number<double>(
      absl::StrReplaceAll(std::string(text), {{",", "."},
                                              {"\uFF10", "0"},
                                              {"\uFF11", "1"},
                                              {"\uFF12", "2"},
                                              {"\uFF13", "3"},
                                              {"\uFF14", "4"},
                                              {"\uFF15", "5"},
                                              {"\uFF16", "6"},
                                              {"\uFF17", "7"},
                                              {"\uFF18", "8"},
                                              {"\uFF19", "9"}}));
}

std::optional<double> parse_hexadecimal_code(std::string_view digits) {
  std::uint32_t code = 0;
  const char* const end = digits.data() + digits.size();
  const auto result = std::from_chars(digits.data(), end, code, 16);
  if (result.ec != std::errc() || result.ptr != end) return std::nullopt;
  return code;
}

// A spreadsheet rounds an uncertain or bad OPC UA status, as in 1.07E+09. That
// changes all of its bits, but no good status has ten digits.
bool is_rounded_opc_ua_status(std::string_view text, double number) {
  return text.find_first_of("Ee") != std::string_view::npos &&
         std::abs(number) >= 1e9 && std::abs(number) <= UINT32_MAX;
}

// Returns the plain decimal or "0x" notation of an OPC UA status that has
// another one.
std::optional<std::string> normalize_opc_ua_status(std::string_view text) {
  constexpr std::size_t kMinStatusSize = 8;
  if (text.size() < kMinStatusSize || text.find_first_of("-0123456789") != 0)
    return std::nullopt;
  static const RE2 kGrouped(R"(-?[1-4](?:[,.'\p{Zs}]\d{3}){3})");
  static const RE2 kGroupSeparator(R"([^-\d])");
  static const RE2 kIec61131(R"((?i)16#([\dA-F]{4})_?([\dA-F]{4}))");
  // Uncertain or bad. Read as a decimal number, none of these is a status.
  static const RE2 kWithoutPrefix(R"((?i)[48][0-2][\dA-F]{2}0000)");
  static const RE2 kWithName(R"((?i)(0x[\dA-F]{8}|-?\d{10})[ :(\[]+[A-Z].*)");
  std::string code(text);
  if (RE2::FullMatch(code, kGrouped)) {
    RE2::GlobalReplace(&code, kGroupSeparator, "");
    return code;
  }
  if (RE2::FullMatch(code, kWithoutPrefix)) return "0x" + code;
  if (std::string high, low; RE2::FullMatch(code, kIec61131, &high, &low))
    return "0x" + high + low;
  if (std::string number; RE2::FullMatch(code, kWithName, &number))
    return number;
  return std::nullopt;
}

// Accepts a whole decimal number, also a signed one, and hexadecimal.
std::optional<std::uint32_t> parse_code(std::string_view text) {
  const std::optional<std::string> status = normalize_opc_ua_status(text);
  if (status) text = *status;
  const bool is_hexadecimal = text.starts_with("0x") || text.starts_with("0X");
  const std::optional<double> number =
      is_hexadecimal ? parse_hexadecimal_code(text.substr(2))
                     : parse_decimal_code(text);
  if (!number) return std::nullopt;
  const double code = *number;
  if (!is_hexadecimal && is_rounded_opc_ua_status(text, code))
    return kOpcUaBadCode;
  // Smaller negative numbers are no status of any convention.
  const bool is_in_range =
      code >= 0 ? code <= UINT32_MAX : code >= INT32_MIN && code < INT16_MIN;
  if (!is_in_range || code != std::trunc(code)) return std::nullopt;
  return static_cast<std::uint32_t>(static_cast<std::int64_t>(code));
}

bool is_good_opc_da_code(std::uint32_t code) {
  return code >= 0xC0 && code <= 0xDF;
}

// Returns nothing for a code such as 0, 1 or 100, which is good in one
// convention and bad in another.
std::optional<bool> interpret_unambiguous_code(std::uint32_t code) {
  if (is_good_opc_da_code(code)) return true;
  const bool is_opc_da_bad = code >= 4 && code <= 32 && code % 4 == 0;
  // The other uncertain codes, up to 91, are also usual percentages.
  const bool is_opc_da_uncertain = code == 0x40;
  if (is_opc_da_bad || is_opc_da_uncertain || code == kSparkplugStaleCode ||
      (code & kOpcUaSeverityMask) != 0) {
    return false;
  }
  return std::nullopt;
}

bool is_opc_ua_code(std::uint32_t code) {
  return (code & 0xFFFF) == 0 || (code & kOpcUaInfoFlag) != 0;
}

std::optional<bool> interpret_code(std::uint32_t code, Convention convention) {
  // The high byte of an OPC DA quality belongs to the vendor.
  if (convention == Convention::kOpcDa) {
    return (code & kOpcUaSeverityMask) == 0 && is_good_opc_da_code(code & 0xFF);
  }
  if ((convention == Convention::kOpcUa ||
       convention == Convention::kNamesOrOpcUa) &&
      is_opc_ua_code(code)) {
    return (code & kOpcUaSeverityMask) == 0;
  }
  return interpret_unambiguous_code(code);
}

// Telegraf prints an OPC UA status as "DESCRIPTION StatusNAME (0xCODE)".
std::optional<bool> parse_opc_ua_description(std::string_view text) {
  if (text.find("StatusGood") != std::string_view::npos) return true;
  if (text.find("StatusBad") != std::string_view::npos ||
      text.find("StatusUncertain") != std::string_view::npos) {
    return false;
  }
  // Python's and Java's libraries print "StatusCode(NAME)", "StatusCodes.NAME"
  // or "StatusCode{name=NAME, ...}", or the code in place of the name.
  static const RE2 kPrinted(
      R"((?i)StatusCodes?[^\w-]+(?:\w+ ?[=:]\W*?)?(-?\w+))");
  if (std::string status;
      RE2::PartialMatch({text.data(), text.size()}, kPrinted, &status)) {
    const auto code = parse_code(status);
    return code ? interpret_code(*code, Convention::kOpcUa)
                : parse_quality_name(status);
  }
  const std::size_t open = text.rfind("(0x");
  if (open == std::string_view::npos || !text.ends_with(')')) {
    return std::nullopt;
  }
  const auto code = parse_code(text.substr(open + 1, text.size() - open - 2));
  return code ? interpret_code(*code, Convention::kOpcUa) : std::nullopt;
}

std::optional<bool> parse_quality_text(std::string_view text) {
  if (const auto is_good = parse_quality_name(text)) return is_good;
  const std::string name = canonicalize_name(text);
  if (contains_name(kGoodNames, name)) return true;
  if (contains_name(kBadNames, name)) return false;
  return parse_opc_ua_description(text);
}

}  // namespace

absl::StatusOr<QualityCodes> QualityCodes::parse_text(std::string_view text) {
  const std::string name = canonicalize_name(text);
  if (name == "opcda") return QualityCodes{Convention::kOpcDa};
  if (name == "opcua") return QualityCodes{Convention::kOpcUa};
  QualityCodes codes{Convention::kList,
                     absl::StrSplit(name, ',', absl::SkipEmpty())};
  if (codes.good_values.empty() || name.starts_with("opc")) {
    return absl::InvalidArgumentError(
        fmt::format("quality codes \"{:.60}\" must be opc-da, opc-ua or a list "
                    "of the good values, such as 0,133",
                    text));
  }
  return codes;
}

bool QualityCodes::is_quality(std::string_view text) const {
  if (convention == Convention::kNamesOrOpcUa) {
    if (const auto code = parse_code(text)) return is_opc_ua_code(*code);
    static const RE2 kBadName(R"(\b(Bad|Uncertain)([A-Z_]|\b))");
    if (RE2::PartialMatch({text.data(), text.size()}, kBadName)) return true;
  } else if (convention != Convention::kNames) {
    return true;
  }
  return parse_quality_name(text) || parse_opc_ua_description(text);
}

std::optional<bool> parse_quality_name(std::string_view text) {
  // "Good_LocalOverride" and "GoodClamped" are qualities; "Goods" is not.
  const std::string name = canonicalize_name(text);
  const auto has_prefix = [&](std::string_view prefix) {
    return name.starts_with(prefix) &&
           (text.size() <= prefix.size() || text[prefix.size()] < 'a' ||
            text[prefix.size()] > 'z');
  };
  if (has_prefix("good")) return true;
  if (std::ranges::any_of(kBadPrefixes, has_prefix)) return false;
  return std::nullopt;
}

Convention infer_quality_convention(std::string_view text) {
  const std::uint32_t code = parse_code(text).value_or(0);
  if (is_good_opc_da_code(code)) return Convention::kOpcDa;
  return (code & kOpcUaSeverityMask) != 0 ? Convention::kOpcUa
                                          : Convention::kUnknown;
}

absl::StatusOr<bool> parse_is_good_quality(std::string_view text,
                                           const QualityCodes& codes) {
  if (text.empty() || !codes.is_quality(text)) return true;
  const std::optional<std::uint32_t> code = parse_code(text);
  if (codes.convention == Convention::kList) {
    const std::string name = canonicalize_name(text);
    return std::ranges::any_of(codes.good_values,
                               [&](const std::string& good_value) {
                                 return code ? parse_code(good_value) == code
                                             : good_value == name;
                               }) ||
           parse_quality_name(text).value_or(false);
  }
  const std::optional<bool> is_good =
      code ? interpret_code(*code, codes.convention) : parse_quality_text(text);
  const bool is_likely_percentage = codes.convention == Convention::kUnknown &&
                                    codes.may_be_percentage &&
                                    codes.is_beside_oee && code && *code <= 100;
  if (is_good && !is_likely_percentage) return *is_good;
  // The uncertain codes of OPC DA.
  if (!codes.may_be_percentage && code && *code > 0x40 && *code <= 0x5B) {
    return false;
  }
  return absl::InvalidArgumentError(fmt::format(
      "quality=\"{:.60}\" has no certain meaning; set the quality codes to "
      "opc-da, opc-ua or the good values (--quality-codes), or ignore the "
      "field if it is no quality",
      text));
}

}  // namespace twinwarp
