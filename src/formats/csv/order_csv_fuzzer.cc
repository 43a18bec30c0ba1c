#include "base/check.h"
#include "formats/csv/order_csv.h"

namespace twinwarp {

// A table yields an error, or a list of objects.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  const auto orders = parse_order_csv({data, size});
  if (!orders.ok()) return 0;
  TWINWARP_CHECK(!orders->empty());
  for (const nlohmann::json& order : *orders) TWINWARP_CHECK(order.is_object());
  return 0;
}

}  // namespace twinwarp
