#include "formats/quality.h"

#include <gmock/gmock.h>

namespace twinwarp {
namespace {

std::string classify_quality(std::string_view text, std::string_view codes) {
  const absl::StatusOr<bool> is_good = parse_is_good_quality(
      text,
      codes.empty() ? QualityCodes() : QualityCodes::parse_text(codes).value());
  if (!is_good.ok()) return "error";
  return *is_good ? "good" : "bad";
}

TEST(QualityTest, MeansWhatTheConventionMeans) {
  // The text, and its meaning for no convention, OPC DA, OPC UA and "0,133".
  const std::array<std::string_view, 5> rows[] = {
      {"0", "error", "bad", "good", "good"},
      {"1", "error", "bad", "error", "bad"},
      {"24", "bad", "bad", "bad", "bad"},
      {"64", "bad", "bad", "bad", "bad"},
      {"88", "error", "bad", "error", "bad"},
      {"133", "error", "bad", "error", "good"},
      {"192.0", "good", "good", "good", "bad"},
      {"1.33E+02", "error", "bad", "error", "good"},
      {"192,00", "good", "good", "good", "bad"},
      {"\uFF11\uFF13\uFF13", "error", "bad", "error", "good"},
      {"0.5", "error", "error", "error", "bad"},
      {"0xC0", "good", "good", "good", "bad"},
      {"216", "good", "good", "good", "bad"},
      {"500", "bad", "bad", "bad", "bad"},
      {"0x40C0", "error", "good", "error", "bad"},
      {"0x00960000", "error", "bad", "good", "bad"},
      {"0x40900000", "bad", "bad", "bad", "bad"},
      {"2150694912", "bad", "bad", "bad", "bad"},
      {"-2144272384", "bad", "bad", "bad", "bad"},
      {"1.07E+09", "bad", "bad", "bad", "bad"},
      {"-2,15E+09", "bad", "bad", "bad", "bad"},
      {"GoodLocalOverride", "good", "good", "good", "good"},
      {"BAD_COMM_FAILURE", "bad", "bad", "bad", "bad"},
      {"Goods", "error", "error", "error", "bad"},
      {"running", "error", "error", "error", "bad"}};
  const std::string_view conventions[] = {"", "opc-da", "opc-ua", "0,133"};
  for (const auto& row : rows) {
    for (std::size_t index = 0; index < std::size(conventions); ++index) {
      EXPECT_EQ(classify_quality(row[0], conventions[index]), row[index + 1])
          << row[0] << " in " << conventions[index];
    }
  }
}

TEST(QualityTest, RejectsAMisspelledConvention) {
  EXPECT_FALSE(QualityCodes::parse_text("opc").ok());
  EXPECT_FALSE(QualityCodes::parse_text("").ok());
}

}  // namespace
}  // namespace twinwarp
