#include "formats/known_units.h"

#include <re2/re2.h>

#include <string>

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

}  // namespace twinwarp
