#include "formats/known_units.h"

#include <re2/re2.h>

#include <array>
#include <map>
#include <string>

#include "absl/strings/str_split.h"

namespace twinwarp {
namespace {

// Case matters, since "NG" and "NA" are no ng and nA.
constexpr const char* kSymbolPattern =
    R"((?:da|[pnu\x{B5}\x{3BC}mcdhkMG])?)"
    R"((?:[mgsAVWJNlLSHFTCKt\x{3A9}\x{2126}]|Hz|Pas?|[Oo]hms?|N[cm]m|)"
    R"([WAV]h|[NW]s|[Ncm]m|VA[rh]?|mol|lx|lm))";
constexpr const char* kNamePattern =
    R"((?i:(?:vol|gew|wt)?\.?-?%(?:rh|rf|lel)?|(?:bar|psi)\([ag]\)|)"
    R"((?:[\x{B0}\x{BA}]|deg(?:rees?)?)[cfk]?|grad|rad|celsius|)"
    R"(fahrenheit|kelvins?|percent|pct|prozent|pp[mb]|ph|r[hf]|db(?:a|m|\(a\))?|)"
    R"(k?amp(?:ere)?s?|k?volts?|k?watts?|[km]?ohms?|newtons?|joules?|hertz|lux|)"
    R"(k?v(?:ac|dc|ar?)?|ma|ka|[km]?wh?|k?hz|[kmh]?pa|[km]?j|kn|k?nm|k?gf?|)"
    R"(m?bar[ag]?|psi[ag]?|atm|m?torr|(?:mm|in)(?:hg|h2o|wc|ws)|)"
    R"([cmk]m|met(?:er|re)s?|microns?|mils?|in|inch(?:es)?|ft|feet|yd|)"
    R"(grams?|tons?|(?:ft|in)?lb[fs]?|oz|[mn]?l|lit(?:er|re)s?|gal|cc|ccm|)"
    R"([glc]p[mh]|s?cf[mh]|slm|sccm|rp[ms]|upm|u|rev|[fi]pm|mph|kph|[sbj]ph|)"
    R"([sb]pm|hp|btu|k?cal|cps?|cst|ntu|brix|m?sec(?:ond)?s?|sek|mins?|)"
    R"(minutes?|h|hrs?|hours?|std|d|days?|pcs?|pieces?|parts?|stk?|)"
    R"(st\x{FC}ck|units?|counts?|cycles?|[kmg]b|bytes?))";

// Each row has the units of one quantity. "|" joins those with equal scales.
constexpr auto kQuantities = std::to_array<const char*>(
    {"ma a ka", "mv v kv", "w kw Mw", "j kj wh kwh Mwh", "n dan kn lbf",
     "ncm nm knm", "pa hpa|mbar kpa bar Mpa psi", "c f k",
     "um|µm mm cm m in|inch ft", "ms s min h", "g kg t lb", "ml l m3|m³ gal",
     "ml/min l/h l/min|lpm l/s m3/h|m³/h gpm", "mm/s m/min m/s"});

// The indexes of each unit's quantity and scale.
using ScaleTable = std::map<std::string, std::pair<int, int>, std::less<>>;

ScaleTable create_scale_table() {
  ScaleTable table;
  int quantity = 0;
  int scale = 0;
  for (const char* row : kQuantities) {
    for (const auto names : absl::StrSplit(row, ' ')) {
      for (const auto name : absl::StrSplit(names, '|'))
        table[std::string(name)] = {quantity, scale};
      ++scale;
    }
    ++quantity;
  }
  return table;
}

}  // namespace

bool is_known_unit(std::string_view text) {
  static const std::string kFactor =
      std::string("(?:") + kSymbolPattern + "|" + kNamePattern +
      R"()(?:\^?-?[123]|\x{207B}?[\x{B9}\x{B2}\x{B3}])?)";
  static const RE2 kPattern(kFactor + R"((?:[/*.\-\x{B7}])" + kFactor +
                            R"()*\.?)");
  // "N/A" would be newtons for each ampere.
  static const RE2 kMissingValue(R"((?i)n[/.][acv]\.?)");
  const re2::StringPiece piece(text.data(), text.size());
  return RE2::FullMatch(piece, kPattern) &&
         !RE2::FullMatch(piece, kMissingValue);
}

bool have_different_scales(std::string_view first, std::string_view second) {
  static const ScaleTable kScales = create_scale_table();
  const auto left = kScales.find(first);
  const auto right = kScales.find(second);
  return left != kScales.end() && right != kScales.end() &&
         left->second.first == right->second.first &&
         left->second.second != right->second.second;
}

}  // namespace twinwarp
