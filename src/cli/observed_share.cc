#include "cli/observed_share.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace twinwarp {

void print_unobserved_warning(const nlohmann::json& report) {
  const char* const scope = report.contains("object") ? "object" : "plant";
  const auto share = report.at(scope).find("observed_share");
  if (share == report.at(scope).end() || *share == 1) return;
  if (share->is_null()) {
    return fmt::print(stderr,
                      "warning: observed_share=null: the {} had no sensor for "
                      "jobs, stops or verdicts in this interval, so its KPIs "
                      "are modeled, not measured\n",
                      scope);
  }
  // Rounding to the nearest value could print 1.
  fmt::print(
      stderr,
      "warning: observed_share={:.3f}: the {} was not wholly observed in "
      "this interval; the unobserved time is modeled, not measured\n",
      std::floor(share->get<double>() * 1000) / 1000, scope);
}

}  // namespace twinwarp
