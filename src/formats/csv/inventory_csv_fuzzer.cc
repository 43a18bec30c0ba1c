#include <algorithm>

#include "base/check.h"
#include "formats/csv/inventory_csv.h"
#include "plant/definition/sensors.h"
#include "plant/file/plant_file.h"

namespace twinwarp {

// A table yields an error, or readings that are valid and ordered.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  static const auto definition = plant::parse_plant(R"({"format":1,"objects":[
      {"name":"in","type":"source","interval":"1m","next":["store"]},
      {"name":"store","type":"buffer","capacity":3,"next":["out"]},
      {"name":"out","type":"sink"}]})")
                                     .value();
  const auto rows = parse_inventory_csv({data, size});
  if (!rows.ok()) return 0;
  const auto inventory = plant::convert_inventory(
      *definition, *rows, 0, [](ObjectIndex) { return 3U; });
  if (!inventory.ok()) return 0;
  TWINWARP_CHECK(std::ranges::is_sorted(inventory->readings, ReadingOrder()));
  for (const Reading& reading : inventory->readings) {
    TWINWARP_CHECK(
        plant::validate_value(*definition, reading.sensor, reading.value).ok());
  }
  return 0;
}

}  // namespace twinwarp
