#include "formats/known_units.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

TEST(KnownUnitsTest, TellsUnitsFromErrorTexts) {
  for (const char* text :
       {"kA",   "mm",    "°C",   "degF",    "%",    "%RH", "l/min",
        "m³/h", "Nm3/h", "N·m",  "U/min",   "RPM",  "BAR", "kWh",
        "µm",   "m/s^2", "Stk.", "Celsius", "kΩ",   "daN", "daNm",
        "µOhm", "mPas",  "Nmm",  "bar(g)",  "Vol%", "ºC",  "min⁻¹"})
    EXPECT_TRUE(is_known_unit(text)) << text;
  for (const char* text : {"Bruch", "defekt", "NOK", "NG", "NC", "N.A.", "n.c.",
                           "Aus", "Off", "OL", "open", "E12", "panne", "KO"})
    EXPECT_FALSE(is_known_unit(text)) << text;
}

}  // namespace
}  // namespace twinwarp
